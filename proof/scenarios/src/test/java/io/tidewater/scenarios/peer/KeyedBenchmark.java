package io.tidewater.scenarios.peer;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.client.scan.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures tables with a primary key on a running cluster, whose nodes must allow them ({@code KeyedTables.SWITCH}). Every run checks its
 * tables against a plain array. The arguments are the cluster's URL, and then one of these:
 *
 * <ul>
 *   <li>{@code burst TABLES}: each table has 10,000 rows and takes 3,000 changes, and then all are checkpointed at once. Bursts of tables
 *       with and without a key take turns.
 *   <li>{@code receipt ROWS}: how long 300,000 changes to one table take, until their receipt.
 *   <li>{@code steady ROWS SECONDS}: one table takes 50,000 changes a second.
 * </ul>
 */
public final class KeyedBenchmark {

    private static final Schema COLUMNS = Schema.parse("id long, n long, message string");
    private static final PrimaryKey.ByName KEY = new PrimaryKey.ByName(List.of("id"), null, false);
    private static final int BATCH_ROWS = 50_000;

    private final Tidewater tidewater;
    private final String namespace = "keyed_" + System.currentTimeMillis();

    private KeyedBenchmark(Tidewater tidewater) {
        this.tidewater = tidewater;
    }

    public static void main(String[] arguments) throws InterruptedException {
        try (var tidewater = Tidewater.connect(arguments[0])) {
            var benchmark = new KeyedBenchmark(tidewater);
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

    private void receipt(int rows) {
        var table = new Table("large", true, rows);
        for (int round = 0; round < 8; round++) {
            List<RowBatch> batches = Stream.generate(() -> table.changes(BATCH_ROWS))
                    .limit(300_000 / BATCH_ROWS)
                    .toList();
            long began = System.nanoTime();
            batches.forEach(table.writer::append);
            table.writer.flush();
            long stored = millisSince(began);
            tidewater.checkpoint(table.name);
            System.out.printf("acknowledged after %d ms, receipt after %d ms%n", stored, millisSince(began));
        }
        table.check();
    }

    private void steady(int rows, int seconds) throws InterruptedException {
        var table = new Table("steady", true, rows);
        long began = System.nanoTime();
        for (int second = 1; second <= seconds; second++) {
            table.change(BATCH_ROWS);
            Thread.sleep(Math.max(0, 1000L * second - millisSince(began)));
            if (second % Math.max(10, seconds / 10) == 0) {
                long asked = System.nanoTime();
                Receipt receipt = tidewater.checkpoint(table.name);
                Reply.Stats stats = tidewater.tableStats(table.name);
                System.out.printf(
                        "%d changes after %d ms; checkpoint %d ms; %s; %s%n",
                        (long) second * BATCH_ROWS, millisSince(began), millisSince(asked), receipt.position(), stats);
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
                tidewater.await(tidewater.async().tables().create(TableName.parse(name), COLUMNS, List.of(), KEY));
            } else {
                tidewater.createTable(name, KEY.complete(COLUMNS), 1, List.of());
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
                rows.addRow(
                        (long) id, (long) expected[id], deletes ? null : Long.toHexString(random.nextLong()), deletes);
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
