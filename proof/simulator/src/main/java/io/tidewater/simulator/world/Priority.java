package io.tidewater.simulator.world;

/** The priorities of a real node's threads, with the weights that Linux gives to a niceness of 0, 5 and 10. */
public enum Priority {
    NORMAL(1024),
    BELOW_APPENDS(335),
    BELOW_PASSES(110);

    final int weight;

    Priority(int weight) {
        this.weight = weight;
    }
}
