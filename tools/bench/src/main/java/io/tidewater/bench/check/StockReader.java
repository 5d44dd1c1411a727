package io.tidewater.bench.check;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.plan.Keys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DeleteSchemaUtil;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.metrics.MetricsReporter;
import org.apache.iceberg.parquet.Parquet;

/**
 * Reads the row ids of a receipt's snapshot with Iceberg's own planner and Parquet reader, and none of Tidewater's.
 * Data files never change, so one without deletes is read once for all snapshots. Thread-safe.
 */
final class StockReader {
    private static final MetricsReporter SILENT = _ -> {};

    /** A very busy table has thousands. */
    private static final int FILES_AT_ONCE = 16;

    private final FileIO io;
    private final Map<String, RowIds> files = new ConcurrentHashMap<>();

    /** @param objects gives the bytes at a location */
    StockReader(Function<String, byte[]> objects) {
        this.io = new ReadOnlyIo(objects);
    }

    RowIds read(Receipt receipt) {
        var operations = new StaticTableOperations(receipt.metadataLocation(), io);
        Table table = new BaseTable(operations, receipt.table().toString(), SILENT);
        Schema idsOnly = table.schema().select("row_id");
        var ids = new RowIds.Builder();
        if (receipt.snapshotId() == null) {
            return ids.build();
        }
        try (CloseableIterable<FileScanTask> tasks =
                table.newScan().useSnapshot(receipt.snapshotId()).planFiles()) {
            var planned = new ArrayList<FileScanTask>();
            tasks.forEach(planned::add);
            if (table.schema().findField(Keys.COLUMN) == null
                    && planned.stream().anyMatch(task -> !task.deletes().isEmpty())) {
                throw new IllegalStateException("a table without a primary key has delete files");
            }
            planned.stream()
                    .gather(Gatherers.mapConcurrent(
                            FILES_AT_ONCE,
                            task -> task.deletes().isEmpty()
                                    ? files.computeIfAbsent(task.file().location(), _ -> readFile(task, idsOnly))
                                    : readFile(task, idsOnly)))
                    .forEach(ids::addAll);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ids.build();
    }

    private RowIds readFile(FileScanTask task, Schema idsOnly) {
        String location = task.file().location();
        var deleted = new BitSet();
        for (DeleteFile deletes : task.deletes()) {
            forEachRow(deletes.location(), DeleteSchemaUtil.pathPosSchema(), row -> {
                if (location.equals(row.get(0, String.class))) {
                    deleted.set(Math.toIntExact(row.get(1, Long.class)));
                }
            });
        }
        var ids = new RowIds.Builder();
        var position = new AtomicInteger();
        forEachRow(location, idsOnly, row -> {
            if (!deleted.get(position.getAndIncrement())) {
                ids.add(row.get(0, Long.class));
            }
        });
        return ids.build();
    }

    private void forEachRow(String location, Schema columns, Consumer<Record> take) {
        try (CloseableIterable<Record> rows = Parquet.read(io.newInputFile(location))
                .project(columns)
                .createReaderFunc(stored -> GenericParquetReaders.buildReader(columns, stored))
                .reuseContainers()
                .build()) {
            rows.forEach(take);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record ReadOnlyIo(Function<String, byte[]> objects) implements FileIO {
        @Override
        public InputFile newInputFile(String location) {
            return new InMemoryInputFile(location, objects.apply(location));
        }

        @Override
        public OutputFile newOutputFile(String location) {
            throw new UnsupportedOperationException("the checks only read");
        }

        @Override
        public void deleteFile(String location) {
            throw new UnsupportedOperationException("the checks only read");
        }
    }
}
