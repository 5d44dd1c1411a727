package io.tidewater.core.lease;

import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.pack.CheckedRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads packed rows for passes. */
public interface PackReads {
    /** A hint that these ranges will soon be fetched. */
    void begin(List<PackRange> ranges);

    /** The ranges in order, whether or not they were begun. */
    CompletableFuture<List<CheckedRange>> fetch(List<PackRange> ranges);
}
