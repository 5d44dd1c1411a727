package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.merge.DataFileEncoder;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one way by which rows go from some data files of a partition into others: many small files to join them, or one to
 * give it the current schema or order. It reads a row group at a time and stores what it has made as it goes, so memory is bounded
 * however large the files are and however much added columns swell them. Each row keeps its stamp (rule R13). One call
 * must end before the next begins.
 */
final class FileRewriter {
    /** Less than this goes up with the round's other objects. */
    private static final long HELD_BYTES = 16 << 20;

    private final TableDefinition table;
    private final DataFileEncoder encoder;
    private final Sink sink;
    private final Executor executor;

    FileRewriter(TableDefinition table, DataFileEncoder encoder, Sink sink, Executor executor) {
        this.table = table;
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
        return LakeStore.inTurns(files, OpenFile::fetchStamps)
                .thenComposeAsync(
                        stamps -> rewrite(
                                files,
                                Stamps.concat(stamps.stream().map(Supplier::get).toList()),
                                ChosenRows.all()),
                        executor);
    }

    /** The same for only some rows of one file. */
    CompletableFuture<Void> rewrite(OpenFile file, BitSet rows) {
        return file.fetchStamps()
                .thenComposeAsync(
                        stamps -> rewrite(List.of(file), stamps.get().select(rows), new ChosenRows(rows)), executor);
    }

    private CompletableFuture<Void> rewrite(List<OpenFile> files, Stamps stamps, ChosenRows chosen) {
        FileSchemas.Shape shape = shapeOf(files);
        DataFileEncoder.Output output = encoder.begin(
                Policy.partitionOf(files.getFirst().file()),
                shape,
                stamps,
                table.rules().sorting().id());
        Schema filled = shape.filled();
        boolean inOrder = table.rules().sorting().id() == 0
                || (files.size() == 1
                        && !SortMarks.lacksOrderOf(table, files.getFirst().key()));
        RowSorter sorter = inOrder ? null : new RowSorter(table.rules().sorting(), filled, stamps);
        CompletableFuture<Void> added = storeHeld();
        for (OpenFile file : files) {
            added = added.thenComposeAsync(
                    _ -> addRows(file, file.parseFooter().rowGroups(filled), chosen, sorter, output), executor);
        }
        if (sorter != null) {
            added = added.thenComposeAsync(_ -> write(sorter.drain(), output), executor);
        }
        return added.thenRunAsync(output::end, executor).whenComplete((_, failure) -> {
            if (failure != null) {
                output.abandon();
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
            OpenFile file,
            Iterator<RowGroupReader> groups,
            ChosenRows chosen,
            @Nullable RowSorter sorter,
            DataFileEncoder.Output output) {
        if (!groups.hasNext()) {
            return Futures.done();
        }
        RowGroupReader group = groups.next();
        ChosenRows own = chosen.next(group.rowCount());
        Consumer<Iterator<RowBatch>> taker = sorter == null ? output::write : sorter::add;
        CompletableFuture<Void> written = own.areNone()
                        || (sorter == null && own.areAll() && mayCopyFrom(file) && output.tryCopy(group, file.tail()))
                ? Futures.done()
                : file.fetch(group, Runnable::run)
                        .thenAcceptAsync(batches -> taker.accept(Iterators.map(batches.get(), own::among)), executor);
        return written.thenCompose(_ -> sorter != null && sorter.isFull() ? write(sorter.drain(), output) : storeHeld())
                .thenCompose(_ -> sink.giveWay())
                .thenComposeAsync(_ -> addRows(file, groups, chosen, sorter, output), executor);
    }

    private CompletableFuture<Void> write(Iterator<RowSorter.Sorted> sorted, DataFileEncoder.Output output) {
        for (long bytes = 0; bytes < HELD_BYTES; ) {
            if (!sorted.hasNext()) {
                return Futures.done();
            }
            RowSorter.Sorted next = sorted.next();
            output.write(next);
            bytes += next.rows().sizeBytes();
        }
        return storeHeld().thenCompose(_ -> sink.giveWay()).thenComposeAsync(_ -> write(sorted, output), executor);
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
