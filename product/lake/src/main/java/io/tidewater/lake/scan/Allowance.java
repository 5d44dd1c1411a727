package io.tidewater.lake.scan;

import java.util.concurrent.CompletableFuture;

/** The memory that one scan may use, in bytes, for as long as it has a reader. */
public interface Allowance {
    /** Blocks until there is room. */
    void take(long bytes);

    /** Takes the bytes only if there is room now, and nobody waits for it. */
    boolean tryTake(long bytes);

    void give(long bytes);

    /** Blocks for a read, or throws once the scan's reader has left. */
    <T> T await(CompletableFuture<T> read);
}
