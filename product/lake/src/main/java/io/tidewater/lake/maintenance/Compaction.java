package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.core.runtime.Iterators;
import io.tidewater.lake.iceberg.FileSchemas;
import io.tidewater.lake.maintenance.Policy.Plan;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.parquet.ParquetReader;
import io.tidewater.lake.scan.OpenFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/** One round's work on data files: it joins small ones, and writes again those that stock readers misread. Used once. */
final class Compaction {
    /**
     * @param stored the keys of added files that were stored on the way
     * @param wasted those of files that were stored and are not added
     * @param unfit outdated files that cannot be written again, being damaged
     * @param more whether files are left to join that the round had no room for
     */
    record Result(
            List<DataFile> removed,
            Encoded added,
            List<String> stored,
            List<String> wasted,
            List<DataFile> unfit,
            boolean more) {}

    private final LakeStore store;
    private final TableDefinition table;
    private final Plan plan;
    private final List<DataFile> renewed;
    private final List<DataFile> outdated;
    private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
    private final List<DataFile> removed = new ArrayList<>();
    private final List<DataFile> unfit = new ArrayList<>();

    Compaction(LakeStore store, TableDefinition table, List<DataFile> files) {
        this.store = store;
        this.table = table;
        this.plan = Policy.plan(files);
        int needed = FileSchemas.oldestThatServes(table);
        this.outdated = files.stream()
                .filter(file -> FileSchemas.idIn(file.location()) < needed)
                .toList();
        this.renewed = Policy.filesToRenew(outdated, plan);
    }

    /** A damaged file that would only be renewed is left out, so that it does not stop the table's maintenance. */
    CompletableFuture<?> fetch() {
        return LakeStore.inTurns(
                Stream.concat(plan.inputs().stream(), renewed.stream().filter(Policy::isReadWhole))
                        .toList(),
                file -> store.fetch(keyOf(file))
                        .thenApply(bytes -> contents.put(file.location(), bytes) == null)
                        .exceptionally(failure -> {
                            TidewaterException cause = TidewaterException.from(failure);
                            if (cause.code() != ErrorCode.CORRUPT || !renewed.contains(file)) {
                                throw cause;
                            }
                            return false;
                        }));
    }

    /** Takes seconds, once the files are fetched. It is called on the executor, and completes there. */
    CompletableFuture<Result> run(DataFileEncoder encoder, Sink sink, Executor executor) {
        var widths = new Widths(file ->
                table.schemaId() == 0 ? 0 : FileSchemas.widthOf(open(file).storedSchema()));
        var uploads = new EarlyUploads(encoder, sink);
        CompletableFuture<Void> joined = Futures.done();
        for (List<DataFile> planned : plan.groups()) {
            for (List<DataFile> group : widths.divide(planned)) {
                joined =
                        joined.thenCompose(_ -> uploads.storeHeld()).thenRunAsync(() -> join(group, encoder), executor);
            }
        }
        return joined.thenCompose(_ -> {
            boolean more = plan.more() && !removed.isEmpty();
            return renewTheRest(new Renewal(table, encoder, uploads, executor), executor)
                    .thenApply(_ -> {
                        contents.clear();
                        return new Result(removed, encoder.finish(), encoder.taken(), encoder.wasted(), unfit, more);
                    });
        });
    }

    private CompletableFuture<Void> renewTheRest(Renewal renewal, Executor executor) {
        var chosen = new HashSet<>(renewed);
        chosen.addAll(plan.inputs());
        removed.forEach(chosen::remove);
        CompletableFuture<Void> done = Futures.done();
        for (DataFile file : outdated.stream().filter(chosen::contains).toList()) {
            done = done.thenCompose(_ -> renew(file, renewal, executor));
        }
        return done;
    }

    private void join(List<DataFile> files, DataFileEncoder encoder) {
        FileSchemas.Shape shape = table.schemaId() == 0
                ? new FileSchemas.Shape(table.schema(), table.schema())
                : FileSchemas.shapeOf(
                        table,
                        files.stream()
                                .map(file -> open(file).storedSchema())
                                .distinct()
                                .toList());
        DataFileEncoder.Output output = encoder.begin(Policy.partitionOf(files.getFirst()), shape);
        try {
            output.write(
                    Iterators.flatMap(files.iterator(), file -> open(file).batches(shape.filled(), bytesOf(file))));
            output.end();
            removed.addAll(files);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
            output.abandon();
        }
    }

    private CompletableFuture<Void> renew(DataFile file, Renewal renewal, Executor executor) {
        byte[] whole = contents.remove(file.location());
        if (whole == null && Policy.isReadWhole(file)) {
            unfit.add(file);
            return Futures.done();
        }
        return (whole == null
                        ? OpenFile.withFooter(store, file)
                        : CompletableFuture.completedFuture(new OpenFile(store, keyOf(file), file, whole)))
                .thenComposeAsync(renewal::renew, executor)
                .whenCompleteAsync((_, failure) -> (failure == null ? removed : unfit).add(file), executor)
                .exceptionally(failure -> {
                    if (!Renewal.isUnfit(failure)) {
                        throw TidewaterException.from(failure);
                    }
                    return null;
                });
    }

    private ParquetReader open(DataFile file) {
        return ParquetReader.ofDataFile(keyOf(file), file.recordCount(), bytesOf(file));
    }

    private byte[] bytesOf(DataFile file) {
        return Objects.requireNonNull(contents.get(file.location()));
    }

    private String keyOf(DataFile file) {
        return store.keyOf(file.location());
    }
}
