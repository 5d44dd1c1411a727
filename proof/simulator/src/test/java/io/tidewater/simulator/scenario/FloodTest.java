package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writers that never join their batches, as older clients do not, offer a node far more than it can pack. */
class FloodTest {
    private static final int MEMORY_BYTES = 1 << 20;
    private static final int ROWS = 400;
    private static final int BATCH_BYTES = 12 * ROWS;

    private final World world = new World(1, null);
    private final Cluster cluster = new Cluster(
            world,
            Story.hasty()
                    .shards(1)
                    .memoryBytes(MEMORY_BYTES)
                    .mergeBytes(1 << 30)
                    .mergeAge(Duration.ofHours(1))
                    .build(),
            new SimulatedStore(world, 1));
    private final Machine node = cluster.addMachine();
    private int clients;

    private <T> T await(CompletableFuture<T> outcome) {
        return new Ending(cluster).await("a call", outcome);
    }

    private final class Writer {
        final Client client = new Client(cluster, "job-" + clients++);
        final TableDefinition table;
        final String stream;
        final long token;
        int sent;
        int stored;
        int overtaken;

        Writer(String table) {
            this(await(new Client(cluster, "maker-" + clients++).createTable(TableName.parse(table), 1)), "job");
        }

        Writer(TableDefinition table, String stream) {
            this.table = table;
            this.stream = stream;
            var open = new Call.OpenStream(table.name(), table.id(), 0, stream, "writer", 0);
            this.token = await(client.router().call(open)).stream().token();
        }

        Call.Append next() {
            long offset = (long) ROWS * sent++;
            byte[] rows = BatchCodec.encode(Rows.batch(table.schema(), offset, ROWS));
            return new Call.Append(
                    table.name(), table.id(), 0, stream, token, offset, sent, 0, null, RowFormat.NATIVE, rows);
        }

        void send(int batches) {
            for (int i = 0; i < batches; i++) {
                client.router().call(next()).whenComplete((_, thrown) -> {
                    stored += thrown == null ? 1 : 0;
                    overtaken +=
                            thrown != null && TidewaterException.from(thrown).code() == ErrorCode.OFFSET_GAP ? 1 : 0;
                });
            }
        }
    }

    /** The store takes packs for a moment only, once a second. */
    private void packSlowly(int seconds, Runnable eachSecond) {
        for (int second = 0; second < seconds; second++) {
            var packs = cluster.store().when(uploading(".pack"), Fate.HELD);
            world.runFor(Duration.ofMillis(500));
            eachSecond.run();
            packs.lift();
        }
    }

    private void packSlowly(int seconds) {
        packSlowly(seconds, () -> world.runFor(Duration.ofMillis(500)));
    }

    private List<Writer> writersOf(String prefix, int tables) {
        return IntStream.range(0, tables).mapToObj(i -> new Writer(prefix + i)).toList();
    }

    private static int storedBy(List<Writer> writers) {
        return writers.stream().mapToInt(writer -> writer.stored).sum();
    }

    @Test
    void whileScansHoldAllTheSpareMemoryRowsKeepToTheirSurePartAndAreAllStored() {
        node.kill();
        cluster.setHeap(64L * MEMORY_BYTES);
        node.start();
        node.memoryFor(MemoryUse.SCANS).add(64L * MEMORY_BYTES);
        List<Writer> flood = writersOf("shop.flood", 20);
        flood.forEach(writer -> writer.send(40));

        packSlowly(1, () -> world.runFor(Duration.ofSeconds(5)));
        assertThat(node.memoryFor(MemoryUse.ROWS).heldBytes()).isBetween(MEMORY_BYTES / 8L, MEMORY_BYTES / 2L);
        world.runFor(Duration.ofSeconds(30));

        assertThat(storedBy(flood)).isEqualTo(800);
        assertThat(List.of(MemoryUse.ROWS, MemoryUse.PACKING))
                .allMatch(use -> node.memoryFor(use).heldBytes() == 0);
    }

    @Test
    void everyBatchIsReadOnceAndTheRestWaitInTheClients() {
        List<Writer> flood = writersOf("shop.flood", 20);
        int[] read = {0};
        cluster.network().observe(new Network.Observer() {
            @Override
            public void answered(Host node, long arrivedAtStep, Call<?> call, Reply reply) {
                read[0] += call instanceof Call.Append ? 1 : 0;
            }
        });
        flood.forEach(writer -> writer.send(40));
        flood.getFirst().send(400);

        packSlowly(1, () -> world.runFor(Duration.ofSeconds(5)));
        assertThat(read[0] * BATCH_BYTES).isBetween(MEMORY_BYTES / 4, MEMORY_BYTES);
        world.runFor(Duration.ofSeconds(30));
        assertThat(storedBy(flood)).isEqualTo(1200);

        assertThat(read[0]).isEqualTo(1200);
        assertThat(node.count(Count.APPENDS_REFUSED)).isZero();
    }

    @Test
    void aQuietTableFindsRoomWhileTheFloodWaits() {
        List<Writer> flood = writersOf("shop.flood", 40);
        var quiet = new Writer("shop.quiet");
        flood.forEach(writer -> writer.send(150));
        packSlowly(3);

        for (int batch = 1; batch <= 3; batch++) {
            packSlowly(3);
            packSlowly(1, () -> {
                quiet.send(1);
                world.runFor(Duration.ofMillis(500));
                assertThat(quiet.stored).isEqualTo(quiet.sent);
            });
        }

        assertThat(flood).allMatch(writer -> writer.stored < writer.sent);
    }

    @Test
    void aNamespaceGainsLittleByFloodingManyTables() {
        List<Writer> many = writersOf("many.t", 40);
        List<Writer> few = writersOf("few.t", 5);
        many.forEach(writer -> writer.send(250));
        few.forEach(writer -> writer.send(1000));
        packSlowly(10);
        int manyBefore = storedBy(many);
        int fewBefore = storedBy(few);

        packSlowly(20);

        assertThat(many).as("no writer has run dry").allMatch(writer -> writer.stored < writer.sent);
        assertThat(few).allMatch(writer -> writer.stored < writer.sent);
        assertThat((storedBy(many) - manyBefore) / (double) (storedBy(few) - fewBefore))
                .isBetween(0.5, 3.0);
    }

    @Test
    void aStreamDoesNotWaitForTheBacklogOfAnotherOfItsTable() {
        var backfill = new Writer("shop.both");
        var live = new Writer(backfill.table, "live");
        backfill.send(1000);
        packSlowly(3);

        live.send(1);
        packSlowly(3);

        assertThat(live.stored).isOne();
        assertThat(backfill.stored).isLessThan(backfill.sent);
    }

    @Test
    void aPlainRequestWaitsForRoomAndIsToldWhyOnlyIfNoneComes() {
        var writer = new Writer("shop.plain");
        var packs = cluster.store().when(uploading(".pack"), Fate.HELD);
        List<CompletableFuture<Reply>> replies = IntStream.range(0, MEMORY_BYTES / BATCH_BYTES)
                .mapToObj(_ -> {
                    world.runFor(Duration.ofMillis(20));
                    return cluster.network().ask(writer.client.host(), node.address(), writer.next());
                })
                .toList();
        world.runFor(Duration.ofSeconds(5));
        assertThat(replies.getLast()).isNotDone();

        assertThat(await(replies.getLast())).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.BUSY);
            assertThat(failure.message()).contains("packed");
        });
        packs.lift();
    }

    @Test
    void whatWaitsAtAShardThatIsSplitGoesOnToItsChildren() {
        List<Writer> flood = writersOf("shop.flood", 10);
        flood.forEach(writer -> writer.send(50));
        packSlowly(1, () -> await(flood.getFirst().client.router().call(new Call.SplitShard(0, "000"))));

        world.runFor(Duration.ofSeconds(10));

        assertThat(flood).allMatch(writer -> writer.stored + writer.overtaken == writer.sent);
    }
}
