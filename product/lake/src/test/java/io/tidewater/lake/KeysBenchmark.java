package io.tidewater.lake;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Lake.Version;
import io.tidewater.core.port.TableChange;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures a commit to a table with a primary key, on one thread and without a network. Its arguments are the table's rows, and its keys:
 * {@code counted} numbers, {@code scattered} numbers, or UUIDs as {@code text}. Of the changes, 85% update and 5% delete keys that follow Zipf's law and lie all over the table. The
 * rest are new keys. A tenth of the table is superseded beforehand.
 */
final class KeysBenchmark {

    private static final int FILE_ROWS = 250_000;
    private static final int WARM_UPS = 3;
    private static final int RUNS = 3;

    private final long tableRows;
    private final String keys;
    private final TestTable table;
    private final SplittableRandom random = new SplittableRandom(1);
    private long nextId;

    private KeysBenchmark(long tableRows, String keys) {
        this.tableRows = tableRows;
        this.keys = keys;
        this.table = TestTable.keyed(
                "id " + (keys.equals("text") ? "string" : "long")
                        + ", version long, day int, amount double, message string",
                new PrimaryKey.ByName(List.of("id"), null, false),
                List.of());
    }

    public static void main(String[] args) {
        // Tables grow as they are measured, so the compiler warms up on others.
        for (int run = 0; run < 30; run++) {
            var small = new KeysBenchmark(10_000, args[1]);
            small.fill();
            small.measure(3_000);
        }
        var benchmark = new KeysBenchmark(Long.parseLong(args[0]), args[1]);
        System.out.printf("one commit of all the rows: %.0f ms%n", benchmark.fill());
        System.out.println(
                "changes | pass ms | commit ms, worst | after a takeover, worst | its reads | objects | their kB");
        for (int changes : List.of(3_000, 300_000)) {
            System.out.println(benchmark.measure(changes));
        }
    }

    /** Returns the milliseconds of the first commit. */
    private double fill() {
        // Room for all the keys, which a node would have on its disk.
        table.cacheBytes = 4L << 30;
        table.changeOwner();
        var merges = new ArrayList<Merge>();
        while (nextId < tableRows) {
            merges.add(table.merge(0, 1, rows((int) Math.min(FILE_ROWS, tableRows - nextId), () -> nextId++, 0)));
        }
        long began = cpuNanos();
        table.commit(merges.toArray(Merge[]::new));
        double millis = (cpuNanos() - began) / 1e6;
        table.commit(LongStream.iterate(tableRows / 10, left -> left > 0, left -> left - FILE_ROWS)
                .mapToObj(left ->
                        table.merge(0, 1, rows((int) Math.min(FILE_ROWS, left), () -> random.nextLong(tableRows), 0)))
                .toArray(Merge[]::new));
        return millis;
    }

    /** Rounds of maintenance run between a small table's commits, and are not timed. A large table keeps its many files. */
    private String measure(int changes) {
        var pass = new ArrayList<Double>();
        var warm = new ArrayList<Double>();
        var cold = new ArrayList<Double>();
        List<Lake.Upload> uploads = List.of();
        int reads = 0;
        double objects = 0;
        for (int run = -WARM_UPS; run < 2 * RUNS; run++) {
            List<Block> logged = List.of(table.logged(rows(changes, this::changedId, 5)));
            if (run >= RUNS) {
                table.changeOwner();
            }
            table.store.forgetReads();
            long began = cpuNanos();
            Merge merge = table.mergeOf(logged);
            long merged = cpuNanos();
            Version version = Futures.await(table.begin(new TableChange.Append(List.of(merge))));
            long ended = cpuNanos();
            reads = table.store.reads.size();
            uploads = version.uploads();
            table.publish(version);
            if (run >= 0) {
                objects += (uploads.size() + 1.0) / (2 * RUNS);
                pass.add((merged - began) / 1e6);
                (run < RUNS ? warm : cold).add((ended - merged) / 1e6);
            }
            if (tableRows <= 4 * FILE_ROWS) {
                table.maintain();
            }
        }
        Stream.of(pass, warm, cold).forEach(Collections::sort);
        return String.format(
                "%d | %.1f | %.1f, %.1f | %.1f, %.1f | %d | %.1f | %d",
                changes,
                pass.get(RUNS),
                warm.get(RUNS / 2),
                warm.getLast(),
                cold.get(RUNS / 2),
                cold.getLast(),
                reads,
                objects,
                uploads.stream().mapToLong(upload -> upload.body().size()).sum() / 1000);
    }

    private long changedId() {
        long rank = (long) Math.exp(random.nextDouble() * Math.log((double) tableRows)) - 1;
        return random.nextInt(10) == 0 ? nextId++ : rank * 982_451_653L % tableRows;
    }

    /** A large table has short rows, so that it fits in memory. */
    private RowBatch rows(int count, LongSupplier ids, int percentDeleted) {
        var rows = RowBatch.builder(table.schema(), count);
        for (int i = 0; i < count; i++) {
            long id = ids.getAsLong();
            var own = new SplittableRandom(id);
            Object key = switch (keys) {
                case "counted" -> id;
                case "scattered" -> own.nextLong();
                default -> new UUID(own.nextLong(), own.nextLong()).toString();
            };
            if (random.nextInt(100) < percentDeleted) {
                rows.addRow(key, null, null, null, null, true);
            } else {
                String message = tableRows > 4 * FILE_ROWS
                        ? null
                        : random.longs(7).mapToObj(Long::toHexString).collect(Collectors.joining(" "));
                rows.addRow(key, nextId, (int) (id % 365), random.nextInt(10_000) / 100.0, message, null);
            }
        }
        return rows.build();
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
