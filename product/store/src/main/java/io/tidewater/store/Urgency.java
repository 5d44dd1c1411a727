package io.tidewater.store;

import java.time.Duration;

/** An upload's standing while the store's rate limit makes a queue. It lets others pass only for a while, so none starves. */
public enum Urgency {
    /** Somebody waits, and more rounds of uploads must follow this one. */
    FIRST(Duration.ZERO),
    /** Somebody waits. */
    SOON(Duration.ofSeconds(2)),
    LATER(Duration.ofSeconds(4));

    final Duration slack;

    Urgency(Duration slack) {
        this.slack = slack;
    }
}
