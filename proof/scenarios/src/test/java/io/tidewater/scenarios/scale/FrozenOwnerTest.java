package io.tidewater.scenarios.scale;

import static io.tidewater.api.time.Futures.await;
import static io.tidewater.scenarios.rig.Patience.join;
import static io.tidewater.scenarios.rig.Patience.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.Tidewater;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.cluster.Member;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.repair.loss.StoredCluster;
import io.tidewater.scenarios.rig.Rig;
import io.tidewater.scenarios.rig.StoreGate.Request;
import io.tidewater.scenarios.rig.StoreGate.Write;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An owner that sleeps through its own succession, and wakes believing that its commit is next in the log. */
class FrozenOwnerTest {
    private static final TableName TABLE = TableName.parse("frozen.rows");
    private static final int ROWS = Size.pick(10, 10_000);

    /** Enough for maintenance to compact the files that the frozen owner's version builds on. */
    private static final int FURTHER_MERGES = Size.pick(20, 100);

    /** An ended epoch's last sweep comes after 24 retentions. */
    private static final Map<String, String> QUICK_CLEAN_UP = Map.of(
            "retention", Size.pick("300ms", "2s"),
            "pack-retention", "300ms",
            "pack-interval", "300ms",
            "sweep-interval", "300ms",
            "merge-age", "10000d",
            "shards", "4",
            "shards-per-node", "0");

    @TempDir
    Path dir;

    private final HttpTransport direct =
            new HttpTransport(HttpOptions.defaults().withHeader("Tidewater-Routing", "direct"));
    private Rig rig;

    @BeforeEach
    void start() {
        rig = new Rig(Size.cluster(dir, QUICK_CLEAN_UP)).gated().start();
        rig.gate().record();
    }

    @AfterEach
    void stop() {
        direct.close();
        rig.close();
    }

    @Test
    void frozenWithItsCommitOnTheWire() {
        freezeAndWakeAt(FrozenOwnerTest::commitsAMerge, false);
    }

    @Test
    void frozenWithItsFilesOnTheWire() {
        freezeAndWakeAt(request -> request.puts(".parquet"), false);
    }

    /** Its peers' pings would tell it of the new claim before the store did, so here only the log can. */
    @Test
    void wokenWithNobodyToTellIt() {
        freezeAndWakeAt(FrozenOwnerTest::commitsAMerge, true);
    }

    private static boolean commitsAMerge(Request request) {
        return putsLogObject(request, "/log/")
                && logObjectIn(request).records().stream().anyMatch(LogRecord.Merged.class::isInstance);
    }

    private void freezeAndWakeAt(Predicate<Request> step, boolean unaware) {
        Tidewater client = rig.client();
        var feed = new Feed(client, TABLE.toString(), 1);
        feed.append(ROWS);
        client.checkpoint(feed.table());
        client.stream(feed.table(), "late").close();
        StreamState stream = client.listStreams(feed.table()).stream()
                .filter(state -> state.name().equals("late"))
                .findFirst()
                .orElseThrow();
        String tableId = client.describeTable(feed.table()).id();
        feed.append(ROWS);

        // From the chosen step on, no write of the owner reaches the store until it wakes.
        ShardState before = state();
        Member owner = nodeAt(before.claim().address());
        var reached = new AtomicBoolean();
        var heldPosition = new AtomicLong();
        rig.gate().hold(request -> {
            boolean fromOwner = request.sender().equals(owner.name());
            reached.compareAndSet(false, fromOwner && step.test(request));
            // A log write that has just passed ends only with its reads of the log, and the next is sent only after it.
            // If what it reads has been trimmed, it lists the snapshots too.
            boolean held = fromOwner && reached.get() && !request.gets(Keys.logOf(before.shard())) && !request.lists();
            if (held && putsLogObject(request, Keys.logOf(before.shard()))) {
                heldPosition.accumulateAndGet(logObjectIn(request).position(), Math::max);
            }
            return held;
        });
        var checkpoint = client.async().checkpoints().checkpoint(TABLE);
        until("the owner is about to commit", reached::get);
        var append = new Call.Append(
                TABLE, tableId, 0, stream.name(), stream.token(), 0, 1, 0, null, RowFormat.JSONL, lateRow());
        var lateAppends = new ArrayList<>(List.of(send(owner, append)));
        until(
                "its next log write is on the wire",
                () -> heldPosition.get() > before.position()
                        && await(rig.store()
                                        .list(
                                                Keys.logOf(before.shard()),
                                                before.folder().logAfter(heldPosition.get() - 1),
                                                1))
                                .isEmpty());
        List<Member> strangers = rig.cluster().nodes().stream()
                .filter(node -> unaware && !node.equals(owner))
                .toList();
        // A new process has no connection to the frozen one, so none of its pings waits in that one's sockets.
        strangers.forEach(Member::kill);
        owner.pause();
        strangers.forEach(Member::start);
        lateAppends.add(send(owner, append));

        join(checkpoint);
        feed.assertBaseTableHolds(feed.acknowledged());
        // With the stream reopened, not even a shard that has come back to the woken node may take those appends.
        client.stream(feed.table(), stream.name()).close();
        for (int merge = 0; merge < FURTHER_MERGES; merge++) {
            feed.append(ROWS);
            client.checkpoint(feed.table());
        }
        feed.append(ROWS);
        awaitCleanUpOf(before);
        List<Long> published = state().named(TABLE, 0).home().published();

        strangers.forEach(Member::kill);
        List<Write> writesBeforeWaking = rig.gate().writes();
        rig.gate().hold(request -> unaware && request.gets(Keys.NODES));
        owner.resume();
        until("the woken node finds that it has lost its claim", () -> Rig.counter(owner, "claims_lost") > 0);
        rig.gate().open();
        strangers.forEach(Member::start);
        lateAppends.forEach(reply -> assertThat(join(reply)).isInstanceOf(Reply.Failure.class));
        rig.cluster().awaitSettled();

        long claim = state().snapshot().fences().get(before.snapshot().fences().size());
        Map<Boolean, List<Write>> byStaleness = rig.gate().writes().stream()
                .filter(write -> putsLogObject(write.request(), Keys.logOf(before.shard()))
                        && logObjectIn(write.request()).epoch() == before.epoch())
                .collect(partitioningBy(write -> logObjectIn(write.request()).position() >= claim));
        Size.report("the woken owner tried %d log writes", byStaleness.get(true).size());
        // A write that was in flight beyond the successor's link may be stored, but is no part of the log.
        ShardState after = state();
        assertThat(byStaleness.get(true))
                .filteredOn(write -> write.request()
                        .path()
                        .endsWith(after.keyAt(logObjectIn(write.request()).position())))
                .isNotEmpty()
                .noneMatch(Write::succeeded);
        assertOnlyRepeats(byStaleness.get(false), writesBeforeWaking);
        assertThat(state().named(TABLE, 0).home().published()).isEqualTo(published);
        feed.assertEachRowAppearsOnce();
        client.checkpoint(feed.table());
        feed.assertBaseTableHolds(feed.acknowledged());
        assertThat(rig.killAndVerify().baseRows()).isEqualTo(feed.acknowledged());
    }

    /** A late copy may land in the trimmed log, but only with the bytes that the successor replayed from there. */
    private static void assertOnlyRepeats(List<Write> writes, List<Write> earlier) {
        for (Write write : writes.stream().filter(Write::succeeded).toList()) {
            assertThat(earlier)
                    .as(write.request().path())
                    .anyMatch(stored -> stored.succeeded()
                            && stored.request().path().equals(write.request().path())
                            && Arrays.equals(
                                    stored.request().body(), write.request().body()));
        }
    }

    /** Until the old epoch has been swept, and no orphan of it is left, the trash is empty, and the log is trimmed past the takeover. */
    private void awaitCleanUpOf(ShardState old) {
        String uploads = Keys.uploadsOf(old.shard(), old.epoch());
        until(
                "the old epoch's orphans are gone",
                () -> state().ledger().epochs().stream()
                        .filter(epoch -> epoch.uploads().equals(uploads))
                        .allMatch(epoch -> epoch.swept()
                                && await(rig.store().list(Keys.UPLOADS)).stream()
                                        .flatMap(key -> UploadKey.of(key).stream())
                                        .noneMatch(key -> key.uploadsOfEpoch().equals(uploads)
                                                && epoch.isUncommitted(key.number()))));
        until("the trash is empty", () -> await(rig.store().list(Keys.TRASH)).isEmpty());
        long claim = state().snapshot().fences().getLast();
        until(
                "the log is trimmed",
                () -> await(rig.store().find(state().keyAt(claim + 1))).isEmpty());
    }

    private ShardState state() {
        var homes = new ArrayList<ShardState>();
        new StoredCluster(rig.store()).forEachState(homes::add);
        homes.removeIf(shardState -> !shardState.shard().contains(HashSpace.positionOf(TABLE, 0)));
        return homes.getFirst();
    }

    private Member nodeAt(String address) {
        return rig.cluster().nodes().stream()
                .filter(node -> node.address().equals(address))
                .findFirst()
                .orElseThrow();
    }

    private CompletableFuture<Reply> send(Member node, Call<?> call) {
        return direct.send(node.url(), List.of(call)).thenApply(List::getFirst).exceptionally(Reply.Failure::of);
    }

    private static byte[] lateRow() {
        return "{\"id\": -1}\n".getBytes(UTF_8);
    }

    /** A node whose writes get no answer sends a trial of zeros to position 0, which is no part of the log. */
    private static boolean putsLogObject(Request request, String folder) {
        return request.puts(folder) && !request.path().matches(".*/log/0+");
    }

    private static LogObject logObjectIn(Request request) {
        return Envelope.FLAT_LOG.isKindOf(request.body())
                ? Envelope.FLAT_LOG
                        .readWithBody(request.path(), request.body(), LogObject.class)
                        .value()
                : Envelope.LOG.read(request.path(), request.body(), LogObject.class);
    }
}
