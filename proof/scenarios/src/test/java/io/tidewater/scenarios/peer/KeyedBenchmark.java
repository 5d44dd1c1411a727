package io.tidewater.scenarios.peer;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.client.scan.Scan;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures tables with a primary key on a running cluster. Every run checks its
 * tables against a plain array. The arguments are the directory of a {@code tidewater dev}, and then one of these:
 *
 * <ul>
 *   <li>{@code burst TABLES}: each table has 10,000 rows and takes 3,000 changes, and then all are checkpointed at once. Bursts of tables
 *       with and without a key take turns.
 *   <li>{@code receipt ROWS}, and {@code text} for keys of 36 characters: how long 300,000 changes to one table take, until their receipt.
 *       Before each of the last three rounds it kills the table's owner, and waits for the takeover.
 *   <li>{@code steady ROWS SECONDS}: one table takes 50,000 changes a second.
 * </ul>
 */
public final class KeyedBenchmark {

    private static final Schema COLUMNS = Schema.parse("id long, n long, message string");
    private static final Schema WITH_TEXT = Schema.parse("id long, n long, message string, name string");
    private static final int BATCH_ROWS = 50_000;

    private final Tidewater tidewater;
    private final Path directory;
    private final List<String> urls;
    private final boolean text;
    private final String namespace = "keyed_" + System.currentTimeMillis();

    private KeyedBenchmark(Tidewater tidewater, Path directory, List<String> urls, boolean text) {
        this.tidewater = tidewater;
        this.directory = directory;
        this.urls = urls;
        this.text = text;
    }

    public static void main(String[] arguments) throws InterruptedException, IOException {
        Path directory = Path.of(arguments[0]);
        String urls =
                Files.readString(directory.resolve("env")).replaceFirst("(?s).*TIDEWATER_URL='?([^'\\s]+).*", "$1");
        try (var tidewater = Tidewater.connect(urls)) {
            var benchmark = new KeyedBenchmark(
                    tidewater,
                    directory,
                    List.of(urls.split(",")),
                    List.of(arguments).contains("text"));
            int size = Integer.parseInt(arguments[2]);
            switch (arguments[1]) {
                case "burst" -> benchmark.burst(size);
                case "receipt" -> benchmark.receipt(size);
                default -> benchmark.steady(size, Integer.parseInt(arguments[3]));
            }
        }
    }

    private void burst(int tables) throws InterruptedException {
        List<Table> plain =
                each(IntStream.range(0, tables).boxed().toList(), i -> new Table("plain" + i, false, 10_000));
        List<Table> keyed =
                each(IntStream.range(0, tables).boxed().toList(), i -> new Table("keyed" + i, true, 10_000));
        for (int round = 0; round < 14; round++) {
            List<Table> some = round % 2 == 0 ? plain : keyed;
            each(some, table -> table.change(3_000));
            // Lets the rounds of maintenance end that the last burst has made due.
            Thread.sleep(tables);
            long began = System.nanoTime();
            List<Long> millis = tidewater
                    .await(Futures.all(some.stream()
                            .map(table -> tidewater
                                    .async()
                                    .checkpoints()
                                    .checkpoint(TableName.parse(table.name))
                                    .thenApply(_ -> millisSince(began)))
                            .toList()))
                    .stream()
                    .sorted()
                    .toList();
            System.out.printf(
                    "%s: p50 %d ms, p99 %d ms%n",
                    round % 2 == 0 ? "plain" : "keyed", millis.get(tables / 2), millis.get(tables * 99 / 100));
        }
        each(keyed.subList(0, Math.min(tables, 100)), Table::check);
    }

    private void receipt(int rows) throws IOException, InterruptedException {
        var table = new Table("large", true, rows);
        for (int round = 0; round < 8; round++) {
            List<RowBatch> batches = Stream.generate(() -> table.changes(BATCH_ROWS))
                    .limit(300_000 / BATCH_ROWS)
                    .toList();
            if (round >= 5) {
                killOwnerOf(table);
            }
            long began = System.nanoTime();
            batches.forEach(table.writer::append);
            table.writer.flush();
            long stored = millisSince(began);
            tidewater.checkpoint(table.name);
            System.out.printf("acknowledged after %d ms, receipt after %d ms%n", stored, millisSince(began));
        }
        table.check();
    }

    private void killOwnerOf(Table table) throws IOException, InterruptedException {
        while (tidewater.status().nodes().size() < urls.size()) {
            Thread.sleep(500);
        }
        // The last node to have died gets its shards back meanwhile.
        Thread.sleep(30_000);
        var ask = new Call.ReadTablet(TableName.parse(table.name), null, 0, false);
        int owner = urls.indexOf(
                tidewater.await(tidewater.async().router().call(ask)).owner());
        long pid = Long.parseLong(
                Files.readString(directory.resolve("node-" + owner + ".pid")).strip());
        ProcessHandle process = ProcessHandle.of(pid).orElseThrow();
        long began = System.nanoTime();
        process.destroyForcibly();
        process.onExit().join();
        tidewater.describeTable(table.name);
        System.out.printf("after a takeover of %d ms: ", millisSince(began));
    }

    /** Of the rows in the table's data files, as its snapshot counts them. Deleted keys count too. */
    private long hiddenPercent(Table table) throws IOException {
        String path = "/iceberg/v1/namespaces/" + table.name.replace(".", "/tables/") + "?snapshots=refs";
        try (InputStream loaded = URI.create(urls.getFirst() + path).toURL().openStream()) {
            JsonNode summary = Wire.JSON.readTree(loaded).at("/metadata/snapshots/0/summary");
            return 100
                    * summary.path("total-position-deletes").asLong()
                    / summary.path("total-records").asLong();
        }
    }

    private void steady(int rows, int seconds) throws InterruptedException, IOException {
        var table = new Table("steady", true, rows);
        long began = System.nanoTime();
        for (int second = 1; second <= seconds; second++) {
            table.change(BATCH_ROWS);
            Thread.sleep(Math.max(0, 1000L * second - millisSince(began)));
            if (second % Math.max(10, seconds / 30) == 0) {
                long asked = System.nanoTime();
                tidewater.checkpoint(table.name);
                System.out.printf(
                        "%d changes after %d ms; checkpoint %d ms; %d%% hidden; %d files%n",
                        (long) second * BATCH_ROWS,
                        millisSince(began),
                        millisSince(asked),
                        hiddenPercent(table),
                        tidewater.tableStats(table.name).files());
            }
        }
        table.check();
    }

    /** A table, and for each id the {@code n} of its last row, or 0 if that deleted it. */
    private final class Table {
        final String name;
        final TableWriter writer;
        private final SplittableRandom random = new SplittableRandom(1);
        private final int[] expected;
        private int last;

        Table(String own, boolean keyed, int rows) {
            name = namespace + "." + own;
            if (keyed) {
                tidewater.createTable(name, text ? WITH_TEXT : COLUMNS, List.of(), PrimaryKey.of(text ? "name" : "id"));
            } else {
                tidewater.createTable(name, PrimaryKey.of("id").complete(COLUMNS), 1, List.of());
            }
            writer = tidewater.stream(name, "feed");
            expected = new int[rows];
            for (int from = 0; from < rows; from += BATCH_ROWS) {
                writer.append(rowsFor(IntStream.range(from, Math.min(rows, from + BATCH_ROWS)), 0));
            }
            writer.flush();
            tidewater.checkpoint(name);
        }

        long change(int count) {
            writer.append(changes(count));
            return writer.flush();
        }

        /** Every key is as likely as any other, which leaves the fewest files untouched. */
        RowBatch changes(int count) {
            return rowsFor(random.ints(count, 0, expected.length), 5);
        }

        private RowBatch rowsFor(IntStream ids, int percentDeleted) {
            var rows = RowBatch.builder(writer.schema());
            ids.forEach(id -> {
                boolean deletes = random.nextInt(100) < percentDeleted;
                expected[id] = deletes ? 0 : ++last;
                String message = deletes ? null : Long.toHexString(random.nextLong());
                if (text) {
                    var scattered = new SplittableRandom(id);
                    String key = new UUID(scattered.nextLong(), scattered.nextLong()).toString();
                    rows.addRow((long) id, (long) expected[id], message, key, deletes);
                } else {
                    rows.addRow((long) id, (long) expected[id], message, deletes);
                }
            });
            return rows.build();
        }

        boolean check() {
            int[] found = new int[expected.length];
            try (Scan scan = tidewater.scan(name, ScanRequest.all().withColumns(List.of("id", "n")))) {
                scan.forEach(rows -> {
                    for (int row = 0; row < rows.rowCount(); row++) {
                        found[(int) ((Column.Longs) rows.column(0)).values()[row]] +=
                                (int) ((Column.Longs) rows.column(1)).values()[row];
                    }
                });
            }
            if (!Arrays.equals(found, expected)) {
                throw new AssertionError(name + " has a wrong row for id " + Arrays.mismatch(found, expected));
            }
            return true;
        }
    }

    private static <A, B> List<B> each(List<A> items, Function<A, B> work) {
        return items.stream().gather(Gatherers.mapConcurrent(200, work)).toList();
    }

    private static long millisSince(long nanos) {
        return (System.nanoTime() - nanos) / 1_000_000;
    }
}
