package io.tidewater.scenarios.peer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Reads whole tables straight from the store with unmodified Iceberg. Each scan gives the sum of the first column. */
final class StockScans implements AutoCloseable {
    private final S3FileIO io;

    /** Twice the cores, so that they stay busy while some threads wait for the store. */
    private final ExecutorService threads =
            Executors.newFixedThreadPool(2 * Runtime.getRuntime().availableProcessors());

    StockScans(String endpoint) {
        io = new S3FileIO(() -> S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("stock", "unused")))
                .forcePathStyle(true)
                .build());
    }

    String describe(String metadataLocation) {
        List<DataFile> files = filesOf(open(metadataLocation));
        return "%,d rows in %d files of %,d MB in all"
                .formatted(
                        files.stream().mapToLong(DataFile::recordCount).sum(),
                        files.size(),
                        files.stream().mapToLong(DataFile::fileSizeInBytes).sum() / 1_000_000);
    }

    /** Iceberg's Java reader as it comes, which takes one file at a time. */
    long scan(String metadataLocation) {
        return sum(
                IcebergGenerics.read(open(metadataLocation)).reuseContainers().build());
    }

    /** A file to each thread, as an engine would have it. The rows come in no order. */
    long scanInParallel(String metadataLocation) {
        Table table = open(metadataLocation);
        List<CompletableFuture<Long>> sums = filesOf(table).stream()
                .map(file -> CompletableFuture.supplyAsync(() -> scan(file, table.schema()), threads))
                .toList();
        return sums.stream().mapToLong(CompletableFuture::join).sum();
    }

    private long scan(DataFile file, Schema schema) {
        return sum(Parquet.read(io.newInputFile(file))
                .project(schema)
                .createReaderFunc(stored -> GenericParquetReaders.buildReader(schema, stored))
                .reuseContainers()
                .build());
    }

    private Table open(String metadataLocation) {
        return new BaseTable(new StaticTableOperations(metadataLocation, io), "stock", _ -> {});
    }

    private static List<DataFile> filesOf(Table table) {
        var files = new ArrayList<DataFile>();
        drain(table.newScan().planFiles(), task -> files.add(task.file()));
        return files;
    }

    private static long sum(CloseableIterable<Record> rows) {
        var sum = new LongAdder();
        drain(rows, row -> sum.add(row.get(0, Long.class)));
        return sum.sum();
    }

    private static <T> void drain(CloseableIterable<T> items, Consumer<T> action) {
        try (items) {
            items.forEach(action);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        threads.close();
        io.close();
    }
}
