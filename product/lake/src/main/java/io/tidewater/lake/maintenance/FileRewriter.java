package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Sorting;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.keys.StandingRows;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.merge.PartitionSorter;
import io.tidewater.lake.merge.RowSorter;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.object.RawBytes;
import io.tidewater.lake.object.SortMarks;
import io.tidewater.lake.scan.OpenFile;
import io.tidewater.lake.stamp.Stamps;
import io.tidewater.parquet.RowGroupReader;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * The one way by which rows go from some data files of a partition into others: many small files to join them, or one to
 * give it the current schema or order. It reads a row group at a time and stores what it has made as it goes, so memory is bounded
 * however large the files are and however much added columns swell them. Each row keeps its stamp (rule R13). In a table
 * with a primary key it copies only the rows that stand (rule K5). One call must end before the next begins.
 */
final class FileRewriter {
    /** Less than this goes up with the round's other objects. */
    private static final long HELD_BYTES = 16 << 20;

    /** @param standing absent if every row stands */
    private record Rows(Stamps stamps, @Nullable BitSet standing) {}

    private final TableDefinition table;
    private final StandingRows standing;
    private final DataFileEncoder encoder;
    private final Sink sink;
    private final Executor executor;

    FileRewriter(TableDefinition table, StandingRows standing, DataFileEncoder encoder, Sink sink, Executor executor) {
        this.table = table;
        this.standing = standing;
        this.encoder = encoder;
        this.sink = sink;
        this.executor = executor;
    }

    /** Whether files that fail so would fail again. */
    static boolean isUnfit(Throwable failure) {
        ErrorCode code = TidewaterException.from(failure).code();
        return code == ErrorCode.CORRUPT || code == ErrorCode.LIMIT_EXCEEDED;
    }

    /** To be called on the executor. If it fails, the encoder has none of these files' rows. */
    CompletableFuture<Void> rewrite(List<OpenFile> files) {
        return rewrite(files, null, null);
    }

    /** The same for only some rows of one file. */
    CompletableFuture<Void> rewrite(OpenFile file, BitSet rows) {
        return rewrite(List.of(file), rows, null);
    }

    /** The same for a file without a partition, whose rows go into the partitions of this spec. */
    CompletableFuture<Void> partition(OpenFile file, PartitionSpec spec) {
        return rewrite(List.of(file), null, spec);
    }

    private CompletableFuture<Void> rewrite(List<OpenFile> files, @Nullable BitSet only, @Nullable PartitionSpec spec) {
        return LakeStore.inTurns(files, this::rowsOf)
                .thenComposeAsync(
                        each -> {
                            Stamps stamps = Stamps.concat(
                                    each.stream().map(Rows::stamps).toList());
                            BitSet rows = chosenAmong(each, only);
                            FileSchemas.Shape shape = shapeOf(files);
                            return copy(
                                    files,
                                    shape.filled(),
                                    new ChosenRows(rows),
                                    targetFor(files, shape, rows == null ? stamps : stamps.select(rows), spec));
                        },
                        executor);
    }

    private CompletableFuture<Rows> rowsOf(OpenFile file) {
        return file.fetchStamps()
                .thenApplyAsync(Supplier::get, executor)
                .thenCompose(stamps ->
                        standing.toCopy(file.file(), stamps).thenApply(rows -> new Rows(stamps, rows.orElse(null))));
    }

    /** Counts the files' rows through, one file after another. Null stands for all of them. */
    private static @Nullable BitSet chosenAmong(List<Rows> files, @Nullable BitSet only) {
        if (files.getFirst().standing == null) {
            return only;
        }
        var chosen = new BitSet();
        int first = 0;
        for (Rows file : files) {
            int offset = first;
            Objects.requireNonNull(file.standing).stream().forEach(row -> chosen.set(offset + row));
            first += Math.toIntExact(file.stamps.rows());
        }
        if (only != null) {
            chosen.and(only);
        }
        return chosen;
    }

    private RewriteTarget targetFor(
            List<OpenFile> files, FileSchemas.Shape shape, Stamps stamps, @Nullable PartitionSpec spec) {
        Sorting sorting = table.rules().sorting();
        if (spec != null) {
            return new RewriteTarget.Partitioned(
                    new PartitionSorter(spec, sorting, shape.filled(), stamps),
                    label -> encoder.beginPart(label, shape, stamps, sorting.id()));
        }
        DataFileEncoder.Output output =
                encoder.begin(Policy.partitionOf(files.getFirst().file()), shape, stamps, sorting.id());
        boolean inOrder = sorting.id() == 0
                || (files.size() == 1
                        && !SortMarks.lacksOrderOf(table, files.getFirst().key()));
        return inOrder
                ? new RewriteTarget.Straight(output)
                : new RewriteTarget.Sorted(new RowSorter(sorting, shape.filled(), stamps), output);
    }

    private CompletableFuture<Void> copy(List<OpenFile> files, Schema filled, ChosenRows chosen, RewriteTarget target) {
        CompletableFuture<Void> added = storeHeld();
        for (OpenFile file : files) {
            added = added.thenComposeAsync(
                    _ -> addRows(file, file.parseFooter().rowGroups(filled), chosen, target), executor);
        }
        return added.thenComposeAsync(_ -> write(target.drain()), executor)
                .thenRunAsync(target::end, executor)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        target.abandon();
                    }
                });
    }

    private FileSchemas.Shape shapeOf(List<OpenFile> files) {
        return table.schemaId() == 0
                ? FileSchemas.Shape.full(table.schema())
                : FileSchemas.shapeOf(
                        table,
                        files.stream()
                                .map(file -> file.parseFooter().storedSchema())
                                .distinct()
                                .toList());
    }

    private CompletableFuture<Void> addRows(
            OpenFile file, Iterator<RowGroupReader> groups, ChosenRows chosen, RewriteTarget target) {
        if (!groups.hasNext()) {
            return Futures.done();
        }
        RowGroupReader group = groups.next();
        ChosenRows own = chosen.next(group.rowCount());
        CompletableFuture<Void> written = own.areNone()
                        || (own.areAll() && mayCopyFrom(file) && target.tryCopy(group, file.tail()))
                ? Futures.done()
                : file.fetch(group, Runnable::run)
                        .thenAcceptAsync(batches -> target.take(Iterators.map(batches.get(), own::among)), executor);
        return written.thenCompose(_ -> target.isFull() ? write(target.drain()) : storeHeld())
                .thenCompose(_ -> sink.giveWay())
                .thenComposeAsync(_ -> addRows(file, groups, chosen, target), executor);
    }

    private CompletableFuture<Void> write(Iterator<Long> steps) {
        for (long bytes = 0; bytes < HELD_BYTES; bytes += steps.next()) {
            if (!steps.hasNext()) {
                return Futures.done();
            }
        }
        return storeHeld().thenCompose(_ -> sink.giveWay()).thenComposeAsync(_ -> write(steps), executor);
    }

    /** Only a file that was read whole has had its checksum checked, and earlier releases wrote footers that mislead readers. */
    private static boolean mayCopyFrom(OpenFile file) {
        return file.tail().length == file.file().fileSizeInBytes()
                && FileSchemas.idIn(file.key()) != FileSchemas.UNNAMED
                && RawBytes.in(file.key()) == 0;
    }

    /** A failed upload must fail the round whatever its code, since it may be of an earlier call's rows. */
    private CompletableFuture<Void> storeHeld() {
        return encoder.heldBytes() < HELD_BYTES
                ? Futures.done()
                : sink.store(encoder.take()).exceptionally(failure -> {
                    TidewaterException cause = TidewaterException.from(failure);
                    throw isUnfit(cause)
                            ? new TidewaterException(ErrorCode.UNAVAILABLE, String.valueOf(cause.getMessage()), cause)
                            : cause;
                });
    }
}
