package io.tidewater.core.log;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.shard.state.ShardState;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Times what the log does for one append: encoding, applying on the owner, and decoding and applying on a standby and in a replay.
 * The caches are emptied between steps, as a node's other work would empty them. The arguments are the level, the count of streams,
 * the appends in an object and the bytes in a batch: {@code 5 10000 1250 2700} is a node's share of the main load.
 */
public final class LogBenchmark {
    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final int ROUNDS = 4;
    private static final int OBJECTS = 120;

    private final com.sun.management.ThreadMXBean threads =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Random random = new Random(1);
    private final long[] otherWork = new long[8 << 20];
    private final List<LogRecord.Open> streams = new ArrayList<>();
    private final Snapshot start;
    private final int level;
    private final int appends;
    private final int batchBytes;

    private static final class Cost {
        long nanos;
        long bytes;
    }

    private LogBenchmark(int level, int count, int appends, int batchBytes) {
        this.level = level;
        this.appends = appends;
        this.batchBytes = batchBytes;
        var state = new ShardState(Snapshot.empty(SHARD));
        state.apply(new LogObject(SHARD.name(), 1, 1, 0, List.of(new LogRecord.Claim("a", "run"))));
        List<Schema> schemas = List.of(Schema.parse("id long"));
        for (int i = 0; i < count; i++) {
            String id = new UUID(random.nextLong(), random.nextLong()).toString();
            var table = new TableDefinition(TableName.parse("bench.events_" + i), id, 1, schemas, List.of());
            streams.add(new LogRecord.Open(new TabletRef(table.name(), id, 0), "job-" + i, "writer", 0));
            state.apply(next(
                    state,
                    List.of(
                            new LogRecord.Create(table, new BaseTable("v0", null, null, false), i),
                            streams.getLast())));
        }
        start = state.snapshot();
    }

    public static void main(String[] arguments) {
        int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        var benchmark = new LogBenchmark(numbers[0], numbers[1], numbers[2], numbers[3]);
        System.out.println("ns (and bytes allocated) for an append: encoding, owner, standby, replay; bytes stored");
        for (int round = 0; round < ROUNDS; round++) {
            benchmark.round();
        }
    }

    private void round() {
        var owner = new ShardState(start);
        var standby = new ShardState(start);
        var offsets = new long[streams.size()];
        var stored = new ArrayList<byte[]>();
        List<Cost> costs = List.of(new Cost(), new Cost(), new Cost(), new Cost());
        for (int i = 0; i < OBJECTS; i++) {
            LogObject object = next(owner, batches(offsets));
            LogObject.Encoded encoded = time(
                    costs.get(0),
                    () -> level >= 5
                            ? object.encodeFlat(Levels.NEWEST)
                            : new LogObject.Encoded(object, object.encode()));
            time(costs.get(1), () -> owner.apply(encoded.object()));
            time(costs.get(2), () -> standby.apply(LogObject.decode(object.key(), encoded.bytes())));
            stored.add(encoded.bytes());
        }
        var replayed = new ShardState(start);
        time(costs.get(3), () -> {
            stored.forEach(bytes -> replayed.apply(LogObject.decode(replayed.keyAt(replayed.position() + 1), bytes)));
            return replayed;
        });
        long all = (long) OBJECTS * appends;
        if (owner.rowsAdded() != all || standby.rowsAdded() != all || replayed.rowsAdded() != all) {
            throw new IllegalStateException("some batches were not stored");
        }
        costs.forEach(cost -> System.out.printf("%6d (%5d)", cost.nanos / all, cost.bytes / all));
        System.out.printf(
                "%7d%n", stored.stream().mapToLong(bytes -> bytes.length).sum() / all);
    }

    private List<LogRecord> batches(long[] offsets) {
        var records = new ArrayList<LogRecord>();
        for (int i = 0; i < appends; i++) {
            int number = random.nextInt(offsets.length);
            LogRecord.Open open = streams.get(number);
            var rows = new byte[batchBytes];
            random.nextBytes(rows);
            var digest = new SavedDigest(random.nextLong(), random.nextLong(), random.nextLong());
            records.add(new LogRecord.Append(
                    open.tablet(), open.stream(), 1, offsets[number]++, 0, 0, null, 1, rows, digest));
        }
        return records;
    }

    private static LogObject next(ShardState state, List<LogRecord> records) {
        return new LogObject(SHARD.name(), state.position() + 1, state.epoch(), 1, records);
    }

    private <T> T time(Cost cost, Supplier<T> step) {
        Arrays.fill(otherWork, cost.nanos);
        long bytes = threads.getCurrentThreadAllocatedBytes();
        long nanos = threads.getCurrentThreadCpuTime();
        T result = step.get();
        cost.nanos += threads.getCurrentThreadCpuTime() - nanos;
        cost.bytes += threads.getCurrentThreadAllocatedBytes() - bytes;
        return result;
    }
}
