package io.tidewater.core.shard.context;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.runtime.UsageMeter;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.UploadLedger;
import io.tidewater.store.Buckets;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gives each of an epoch's uploads its number, and knows which of them may yet be committed. Runs on the loop. */
public final class Uploads {
    /** A number, and what the keys of its objects start with. */
    public record UploadId(long number, String keyPrefix) {}

    /** Long, since files in two buckets keep some readers from a table, and shorter than a failing pass takes. */
    private static final Duration LOST = Duration.ofSeconds(20);

    private final String uploadsOfEpoch;
    private final UploadLedger ledger;
    private final ShardState state;
    private final ObjectStore store;
    private final UsageMeter usage;
    private final Set<Long> active = new HashSet<>();
    private final Map<Long, UploadId> open = new TreeMap<>();
    private long next;

    public Uploads(ShardState state, ObjectStore store, UsageMeter usage) {
        this.usage = usage;
        this.uploadsOfEpoch = Keys.uploadsOf(state.shard(), state.epoch());
        this.ledger = state.ledger();
        this.state = state;
        this.store = store;
    }

    /**
     * Runs work that uploads objects and commits them. Its future must complete on the loop, and not before every record
     * that names the upload id has been applied or the log has closed.
     */
    public <T> CompletableFuture<T> withUploadId(Function<UploadId, CompletableFuture<T>> work) {
        return withUploadId(state.folder().uploads(state.epoch()), work);
    }

    /** The same for a table's files. The table has a tablet here, or the work first logs that it is being created. */
    public <T> CompletableFuture<T> withUploadId(TableDefinition table, Function<UploadId, CompletableFuture<T>> work) {
        return withUploadId(TableFolders.uploadsIn(folderOf(table), uploadsOfEpoch), work);
    }

    /** The bucket that the table's new files go to. */
    public int bucketOf(TableDefinition table) {
        return store.buckets().numberOf(folderOf(table)).orElseThrow();
    }

    /** A table does not move into an added bucket that is lost. One that is known to be there already waits for it. */
    private String folderOf(TableDefinition table) {
        var folders = TableFolders.of(table);
        usage.noteFolders(folders.stem(), table.name().namespace());
        Buckets buckets = store.buckets();
        String current = folders.current(buckets);
        if (buckets.inUse() == buckets.first()) {
            return current;
        }
        Tablet home = state.named(table.name(), 0);
        return home != null && home.home().base().metadataKey().startsWith(current)
                ? current
                : folders.lastThatWorks(
                        buckets, bucket -> store.silences().get(bucket).compareTo(LOST) < 0);
    }

    private <T> CompletableFuture<T> withUploadId(String uploads, Function<UploadId, CompletableFuture<T>> work) {
        var uploadId = new UploadId(next, Keys.upload(uploads, next++));
        open.put(uploadId.number(), uploadId);
        active.add(uploadId.number());
        return Futures.completed(uploadId).thenCompose(work).whenComplete((_, _) -> {
            active.remove(uploadId.number());
            if (ledger.isSettled(uploadId.number())) {
                open.remove(uploadId.number());
            }
        });
    }

    /** The upload ids that were given out, are not in the ledger, and can no longer be committed. */
    public List<UploadId> abandoned() {
        open.keySet().removeIf(ledger::isSettled);
        return open.values().stream()
                .filter(uploadId -> !active.contains(uploadId.number()))
                .toList();
    }
}
