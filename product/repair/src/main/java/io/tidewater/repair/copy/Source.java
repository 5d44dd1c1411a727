package io.tidewater.repair.copy;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.LogEnd;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.format.record.StagedBatch;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Where tables are copied from: a cluster's buckets, whether or not its nodes run, or a backup. */
public interface Source {
    Provenance provenance();

    /** Gives each table to the sink, and again for as long as it asks for a later state. */
    CompletableFuture<Void> copyTo(Sink sink);

    /**
     * After {@link #copyTo}. A job's output may hold results of rows that came after its input was read, so the sink is given a later
     * state of each such input, if the source can have one.
     *
     * @param cursors to which the sink adds each table
     * @param forget makes the sink give up whatever it has under these names
     */
    default CompletableFuture<Void> catchUpWithJobs(Cursors cursors, Consumer<Set<TableName>> forget, Sink sink) {
        return Futures.done();
    }

    /** A later state of the whole source, which would explain why objects of this one are missing. */
    default CompletableFuture<Optional<Source>> successor() {
        return Futures.completed(Optional.empty());
    }

    /** Just the table of this name that was dropped {@code nth} last, from 1, if the source still has it. */
    default CompletableFuture<Optional<Source>> dropped(TableName name, int nth) {
        return Futures.completed(Optional.empty());
    }

    /** The state in which the copying first found each shard, if the source has shards. Every table is copied as it was then, or later. */
    default List<LogEnd> firstStates() {
        return List.of();
    }

    /** Whether every shard has lost the end of its log. Each has the namespaces' rules, so one whole log is enough. */
    default boolean mayLackNamespaceRules() {
        return false;
    }

    /** Whether it holds no more than it did for this finished restore. */
    CompletableFuture<Boolean> isAsItWasFor(Runs.Run restore);

    /** Where tables go. Any thread may call it. */
    interface Sink {
        /** Ends once it has copied each table, or has been told by {@link Batch#isLost} that it will come again. */
        CompletableFuture<Void> copy(Batch batch);

        /** Namespaces' rules, of which it may be given several copies and revisions. */
        void keep(Collection<SavedNamespace> namespaces);

        /** For a loss that is not of one table's objects. It may throw, to end the copying. */
        void lose(Loss loss);
    }

    /** Some tables, and the objects that they name. A missing object fails as {@code CORRUPT}. Thread-safe. */
    interface Batch {
        List<TableImage> tables();

        CompletableFuture<byte[]> fetch(String key);

        /** A staged batch's list of files. It has its checksum inside, and not in its name. */
        default CompletableFuture<List<DataFile>> fetchFiles(StagedBatch staged, Workshop shop) {
            String key = staged.listKey();
            return shop.transfer(
                    0,
                    () -> Unreadable.ifDamaged(
                            key, fetch(key).thenApplyAsync(bytes -> FileList.decode(key, bytes), shop.background())));
        }

        CompletableFuture<byte[]> fetchRange(String key, long offset, int length);

        int sizeOfPack(String key);

        /** Every key in the table's folders. */
        CompletableFuture<List<String>> listFolders(TableDefinition table);

        /** Whether the table has lost this object. If not, a later state of it follows, and this one is to be left. */
        boolean isLost(TableName table, String key);

        /** An object of a base table, which has passed its checksum. It fails as {@link Unreadable}. */
        default CompletableFuture<byte[]> fetchChecked(String key, Workshop shop) {
            return Unreadable.ifDamaged(
                    key,
                    fetch(key)
                            .thenApplyAsync(
                                    bytes -> {
                                        shop.bases().check(key, bytes);
                                        return bytes;
                                    },
                                    shop.background()));
        }
    }
}
