package io.tidewater.core.shard.state;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.store.MissingObjectException;
import io.tidewater.store.ObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The uploads that a shard's state names, and without which a table cannot be read. A torn copy lacks the newest of them. */
public final class ReferencedObjects {
    private ReferencedObjects() {}

    public static Stream<String> of(Tablet tablet) {
        return Stream.concat(filesOf(tablet), packsOf(tablet));
    }

    public static Stream<String> packsOf(Tablet tablet) {
        return tablet.isDropped()
                ? Stream.empty()
                : tablet.generations().unmergedWithoutRows().stream()
                        .flatMap(generation -> generation.packed().stream())
                        .map(Generation.PackRange::key);
    }

    /** Only a home names any. Elsewhere a merge may be published already, and its files replaced. */
    public static Stream<String> filesOf(Tablet tablet) {
        if (tablet.isDropped() || !tablet.isHome()) {
            return Stream.empty();
        }
        BaseTable base = tablet.home().base();
        Stream<String> merged = tablet.generations().merges().stream()
                .flatMap(merge -> merge.files().stream())
                .map(DataFile::key);
        return Stream.of(Stream.of(base.metadataKey()), Stream.ofNullable(base.manifestListKey()), merged)
                .flatMap(keys -> keys);
    }

    /** The object that is gone, if this one cannot be read for that reason: itself, or the record of its bucket. */
    public static CompletableFuture<Optional<String>> lack(ObjectStore store, String key) {
        if (store.buckets().numberOf(key).isEmpty()) {
            return AddedBucket.learnAll(store)
                    .thenCompose(_ -> store.buckets().numberOf(key).isEmpty()
                            ? Futures.completed(Optional.of(
                                    AddedBucket.keyOf(store.buckets().known())))
                            : lack(store, key));
        }
        return store.getRange(key, 0, 1)
                .thenApply(_ -> Optional.<String>empty())
                .exceptionallyCompose(failure -> TidewaterException.from(failure) instanceof MissingObjectException
                        ? Futures.completed(Optional.of(key))
                        : Futures.failed(failure));
    }
}
