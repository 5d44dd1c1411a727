package io.tidewater.lake.scan;

/** The memory that one scan may use, in bytes. */
public interface Allowance {
    /** Blocks until there is room. */
    void take(long bytes);

    /** Takes the bytes only if there is room now, and nobody waits for it. */
    boolean tryTake(long bytes);

    void give(long bytes);
}
