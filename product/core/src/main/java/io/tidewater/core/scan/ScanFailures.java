package io.tidewater.core.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.port.Lake;
import io.tidewater.store.MissingObjectException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tells a scan that outlived its objects, and need only be run again, from a table that has lost one. */
public final class ScanFailures {
    private ScanFailures() {}

    /** What to tell the reader. A missing object is damage only if a plan made after it was missed still names it. */
    public static CompletableFuture<TidewaterException> explain(
            Throwable thrown, Supplier<CompletableFuture<ScanPlan>> planAgain, Lake lake) {
        var failure = TidewaterException.from(thrown);
        Optional<String> missing = MissingObjectException.keyBehind(failure);
        if (missing.isEmpty()) {
            return Futures.completed(failure);
        }
        return planAgain
                .get()
                .thenCompose(plan -> names(plan, missing.get(), lake))
                .thenApply(named -> named
                        ? failure
                        : new TidewaterException(
                                ErrorCode.UNAVAILABLE,
                                "the scan took so long that its rows have moved to other objects: run it again",
                                failure));
    }

    private static CompletableFuture<Boolean> names(ScanPlan plan, String key, Lake lake) {
        if (plan.merged().stream().anyMatch(file -> file.key().equals(key))
                || GenerationReader.rangesOf(plan.generations()).stream()
                        .anyMatch(range -> range.key().equals(key))) {
            return Futures.completed(true);
        }
        return lake.keysOf(plan.table().base())
                .handle((keys, unread) -> unread == null
                        ? keys.contains(key)
                        : MissingObjectException.keyBehind(unread).equals(Optional.of(key)));
    }
}
