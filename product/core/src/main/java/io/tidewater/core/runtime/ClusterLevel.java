package io.tidewater.core.runtime;

import io.tidewater.core.format.Levels;
import java.util.concurrent.atomic.AtomicInteger;

/** The level that a node knows its cluster to have reached. It may lag, since writing at a lower level is always safe. Thread-safe. */
public final class ClusterLevel {
    private final int newest;
    private final AtomicInteger current = new AtomicInteger(Levels.FIRST);

    /** @param newest the last level that the node's release knows */
    public ClusterLevel(int newest) {
        this.newest = newest;
    }

    public int newest() {
        return newest;
    }

    /** What is written must be encoded for this. It never falls. */
    public int current() {
        return current.get();
    }

    /** Only for a level that the store has shown. Gives whether it is news. */
    public boolean learn(int level) {
        return current.getAndAccumulate(level, Math::max) < level;
    }
}
