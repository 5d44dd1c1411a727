package io.tidewater.core.shard.publish;

import io.tidewater.core.shard.state.Tablet;

/** The calls that wait for tablets to be published further. {@link Demands} keeps them. */
public interface PublishWaiters {
    /** Wakes the tablet's waiters whose conditions now hold. */
    void changed(Tablet tablet);
}
