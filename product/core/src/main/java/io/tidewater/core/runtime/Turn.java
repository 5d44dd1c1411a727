package io.tidewater.core.runtime;

/** How much of one stream's backlog is let into a node at a time. */
public final class Turn {
    /** Beside this many bytes of rows, the reads and writes of a round trip cost little. A larger batch goes alone. */
    public static final int BYTES = 256 << 10;

    /** So that a flood of tiny appends counts too. */
    private static final int APPEND_BYTES = 1 << 10;

    private Turn() {}

    /** How much of a turn an append takes. */
    public static long costOf(int rowBytes) {
        return (long) rowBytes + APPEND_BYTES;
    }
}
