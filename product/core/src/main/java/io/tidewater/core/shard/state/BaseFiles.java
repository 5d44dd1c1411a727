package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.TableFolders;
import io.tidewater.store.MissingObjectException;
import io.tidewater.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Looks for the objects that only a base table names, of which a torn copy may lack any one.
 *
 * @param keysOf reads which objects of a version are to be looked for
 */
public record BaseFiles(ObjectStore store, Function<BaseTable, CompletableFuture<List<String>>> keysOf) {
    /** One that is gone, if any is. Other damage is left to `verify`, and to whoever reads the table. */
    public CompletableFuture<Optional<String>> lackOf(BaseTable base) {
        if (base.manifestListKey() == null) {
            return Futures.completed(Optional.empty());
        }
        return keysOf.apply(base).thenCompose(this::lackAmong).exceptionally(failure -> {
            TidewaterException cause = TidewaterException.from(failure);
            if (cause.code() != ErrorCode.CORRUPT) {
                throw cause;
            }
            return MissingObjectException.keyBehind(cause);
        });
    }

    /** The same among these keys. A table's folders are listed. Format 1 mixed all tables' files, so those are looked for one by one. */
    public CompletableFuture<Optional<String>> lackAmong(List<String> keys) {
        return Futures.all(keys.stream()
                        .filter(key -> key.startsWith(TableFolders.ALL)
                                && store.buckets().numberOf(key).isPresent())
                        .map(key -> key.substring(0, key.lastIndexOf('/') + 1))
                        .distinct()
                        .map(store::list)
                        .toList())
                .thenCompose(folders -> {
                    Set<String> seen = new HashSet<>();
                    folders.forEach(seen::addAll);
                    CompletableFuture<Optional<String>> lack = Futures.completed(Optional.empty());
                    for (String key : keys) {
                        if (seen.add(key)) {
                            lack = lack.thenCompose(found ->
                                    found.isPresent() ? Futures.completed(found) : ReferencedObjects.lack(store, key));
                        }
                    }
                    return lack;
                });
    }
}
