package io.tidewater.core.lease;

import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.pack.FetchedRanges;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Reads packed rows for passes. */
public interface PackReads {
    /** A hint that these ranges will soon be fetched. */
    void begin(List<PackRange> ranges);

    /** Fetches the ranges, whether or not they were begun, and gives them to {@code work} in a slice of the {@code worker}. */
    <T> CompletableFuture<T> fetchFor(
            List<PackRange> ranges, Executor worker, Function<FetchedRanges, CompletableFuture<T>> work);
}
