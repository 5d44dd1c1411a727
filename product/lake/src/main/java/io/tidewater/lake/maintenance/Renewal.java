package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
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
    private final TableDefinition table;
    private final DataFileEncoder encoder;
    private final EarlyUploads uploads;
    private final Executor executor;

    Renewal(TableDefinition table, DataFileEncoder encoder, EarlyUploads uploads, Executor executor) {
        this.table = table;
        this.encoder = encoder;
        this.uploads = uploads;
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
        return uploads.storeHeld()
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
                            return uploads.storeHeld();
                        },
                        executor)
                .thenComposeAsync(_ -> copy(file, groups, output), executor);
    }
}
