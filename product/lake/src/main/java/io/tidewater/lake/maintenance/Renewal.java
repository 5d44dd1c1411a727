package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.lake.iceberg.FileSchemas;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.parquet.ParquetReader;
import io.tidewater.lake.parquet.RowGroupReader;
import io.tidewater.lake.scan.OpenFile;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Writes outdated files again, one after another. It reads a row group at a time and stores what it has made as it goes,
 * so memory is bounded however large a file is.
 */
final class Renewal {
    /** Less than this goes up with the round's other objects. */
    private static final long HELD_BYTES = 16 << 20;

    private final TableDefinition table;
    private final DataFileEncoder encoder;
    private final Sink sink;
    private final Executor executor;

    Renewal(TableDefinition table, DataFileEncoder encoder, Sink sink, Executor executor) {
        this.table = table;
        this.encoder = encoder;
        this.sink = sink;
        this.executor = executor;
    }

    /** Whether a file that fails so would fail again. */
    static boolean isUnfit(Throwable failure) {
        ErrorCode code = TidewaterException.from(failure).code();
        return code == ErrorCode.CORRUPT || code == ErrorCode.LIMIT_EXCEEDED;
    }

    /** To be called on the executor. If it fails, the encoder has none of the file's rows. */
    CompletableFuture<Void> renew(OpenFile file) {
        ParquetReader reader = file.parseFooter();
        FileSchemas.Shape shape = FileSchemas.shapeOf(table, List.of(reader.storedSchema()));
        DataFileEncoder.Output output = encoder.begin(Policy.partitionOf(file.file()), shape);
        return storeHeld()
                .thenComposeAsync(_ -> copy(file, reader.rowGroups(shape.filled()), output), executor)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        output.abandon();
                    }
                });
    }

    private CompletableFuture<Void> copy(
            OpenFile file, Iterator<RowGroupReader> groups, DataFileEncoder.Output output) {
        if (!groups.hasNext()) {
            output.end();
            return Futures.done();
        }
        return file.fetch(groups.next(), Runnable::run)
                .thenComposeAsync(
                        batches -> {
                            output.write(batches.get());
                            return storeHeld();
                        },
                        executor)
                .thenComposeAsync(_ -> copy(file, groups, output), executor);
    }

    /** A failed upload must fail the round whatever its code, since it may be of an earlier file's rows. */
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
