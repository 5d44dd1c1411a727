package io.tidewater.scenarios.peer;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.bench.Bench;
import io.tidewater.bench.BenchOptions;
import io.tidewater.blob.BlobAdmin;
import io.tidewater.blob.Profile;
import io.tidewater.client.Tidewater;
import io.tidewater.client.scan.Scan;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.Directories;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Times whole scans through the Java client against Iceberg's own reader, on one node's tables. Everything shares the
 * cores of this process. journal/decisions/lake/large-scans.md has the command and the figures.
 */
final class ScanBenchmark {
    private static final int ROUNDS = 4;

    /** Maintenance leaves files of this many rows alone, so those that a burst copied stay as they are. */
    private static final Map<String, String> SETTINGS = Map.of("merge-size", "64MiB");

    private ScanBenchmark() {}

    /** Takes the workload that fills the tables, and a seed. */
    public static void main(String[] args) throws IOException {
        Path dir = Files.createTempDirectory("scan-benchmark");
        var options = ClusterOptions.in(dir.resolve("cluster")).withNodes(1).withNodeSettings(SETTINGS);
        try (LocalCluster cluster = new LocalCluster(options).start();
                Tidewater client = Tidewater.connect(cluster.node(0).url());
                var stock = new StockScans(cluster.blob().url())) {
            var report = Bench.run(
                    BenchOptions.builder(Path.of(args[0]))
                            .seed(Long.parseLong(args[1]))
                            .url(cluster.node(0).url())
                            .stores(bucket ->
                                    CloudStore.open(bucket, cluster.blob().url(), "bench", "unused"))
                            .keep(dir.resolve("load"))
                            .build(),
                    _ -> {});
            if (!report.passed()) {
                throw new IllegalStateException(report.summary());
            }
            new BlobAdmin(URI.create(cluster.blob().url()), null).setProfile(Profile.S3);
            client.listTables().stream()
                    .map(Object::toString)
                    .filter(table -> !table.contains("crowd"))
                    .forEach(table -> compare(client, stock, table));
        } finally {
            Directories.delete(dir);
        }
    }

    private static void compare(Tidewater client, StockScans stock, String table) {
        String version = client.checkpoint(table).metadataLocation();
        System.out.println(table + ": " + stock.describe(version));
        var readers = new LinkedHashMap<String, LongSupplier>();
        readers.put("batches", () -> scan(client, table, false));
        readers.put("stock", () -> stock.scan(version));
        readers.put("values", () -> scan(client, table, true));
        readers.put("stock in parallel", () -> stock.scanInParallel(version));
        long expected = scan(client, table, false);
        for (int round = 0; round < ROUNDS; round++) {
            readers.forEach((name, reader) -> {
                long start = System.nanoTime();
                if (reader.getAsLong() != expected) {
                    throw new IllegalStateException(name + " read other rows");
                }
                System.out.printf("  %s %d", name, (System.nanoTime() - start) / 1_000_000);
            });
            System.out.println();
        }
    }

    /** Gives the sum of the row ids. With {@code asObjects} it makes an object of every value, as the stock reader does. */
    private static long scan(Tidewater client, String table, boolean asObjects) {
        long sum = 0;
        try (Scan scan = client.scan(table)) {
            int columns = asObjects ? scan.schema().size() : 1;
            var values = new Object[columns];
            for (RowBatch batch : scan) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    for (int column = 0; column < columns; column++) {
                        values[column] = batch.get(row, column);
                    }
                    sum += (Long) values[0];
                }
            }
        }
        return sum;
    }
}
