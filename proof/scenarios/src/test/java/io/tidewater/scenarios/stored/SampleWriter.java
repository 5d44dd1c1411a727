package io.tidewater.scenarios.stored;

import static io.tidewater.api.time.Futures.await;
import static io.tidewater.scenarios.rig.Patience.until;
import static io.tidewater.scenarios.stored.Sample.COMPACTED;
import static io.tidewater.scenarios.stored.Sample.CONFLICTS;
import static io.tidewater.scenarios.stored.Sample.EMPTY;
import static io.tidewater.scenarios.stored.Sample.HASHED;
import static io.tidewater.scenarios.stored.Sample.SPREAD;
import static io.tidewater.scenarios.stored.Sample.TYPES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.cluster.Member;
import io.tidewater.core.format.snapshot.InheritedPacks;
import io.tidewater.repair.loss.StoredCluster;
import io.tidewater.scenarios.rig.Rig;
import io.tidewater.scenarios.rig.StoreGate;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Takes one real node through a short life that leaves {@link Sample}'s rows in every state that a bucket has. */
final class SampleWriter implements AutoCloseable {
    /** A node that opens the bucket calls the address that it finds there, and nothing can listen at this one. */
    private static final String NOWHERE = "http://127.0.0.1:0";

    private static final Map<String, String> SETTINGS = Map.of(
            "store", Sample.STORE,
            "advertise", NOWHERE,
            "shards", "2",
            "shards-per-node", "0",
            "gather", "5ms",
            "merge-age", "10000d",
            "pack-interval", "300ms",
            "pack-retention", "300ms",
            "sweep-interval", "300ms");

    private final Rig rig;
    private final Member node;
    private final Tidewater client;
    private final Map<String, Long> written = new HashMap<>();
    private Predicate<StoreGate.Request> lost = _ -> false;

    SampleWriter(Path dir) {
        rig = new Rig(Rig.brief(dir).withNodes(1).withNodeSettings(SETTINGS)).gated();
        node = rig.cluster().node(0);
        client = Tidewater.builder(node.url())
                .wrapTransport(wire -> (_, calls) -> wire.send(node.url(), calls))
                .build();
    }

    Rig rig() {
        return rig;
    }

    /** Returns with the node killed. */
    void write() {
        rig.start();
        writeHistory();
        restartWith(Map.of("retention", "2s"));
        settleASplit();
        losePuts("/snapshots/");
        writeConflicts();
        restartWith(Map.of());
        writeUntrimmedLog();
        writeUnfinishedWork();
        interruptASplit();
        node.kill();
    }

    private void restartWith(Map<String, String> settings) {
        node.kill();
        settings.forEach(node::set);
        node.start();
        rig.cluster().awaitSettled();
    }

    /** Versions, compaction, a drop, trash, one split that is settled and one whose packs are still in use. */
    private void writeHistory() {
        splitHomeOf(TYPES);
        client.createTable(EMPTY, "id long not null");
        client.createTable(COMPACTED, "id long not null");
        for (int commit = 0; commit < 18; commit++) {
            append(COMPACTED, "loader", 1);
            client.checkpoint(COMPACTED);
        }
        until("maintenance has run", () -> rig.counter("rewrites") > 0);
        createAndDrop("sample.dropped");

        client.createTable(SPREAD, Schema.parse("id long not null, region string"), 2, List.of("region"));
        appendToBothTablets(SPREAD);
        client.checkpoint(SPREAD);
        client.createTable(
                HASHED,
                Schema.parse("id long not null, sent timestamptz, name string"),
                2,
                List.of("bucket(2, id)", "day(sent)", "truncate(3, name)"));

        client.createTable(TYPES, Sample.TYPES_COLUMNS);
        for (int commit = 0; commit < 2; commit++) {
            append(TYPES, "loader", 3);
            client.checkpoint(TYPES);
        }
        appendAndPack(TYPES);
        splitHomeOf(TYPES);
    }

    private void settleASplit() {
        String parent = splitHomeOf(COMPACTED);
        until("the split is settled", () -> {
            var inheritedPacks = new ArrayList<InheritedPacks>();
            new StoredCluster(rig.store()).forEachState(manifest -> inheritedPacks.addAll(manifest.inheritedPacks()));
            return inheritedPacks.stream()
                    .noneMatch(inherited -> inherited.ancestor().name().equals(parent));
        });
    }

    /** Records that a replay must pass over, and cursors that arrive out of order. */
    private void writeConflicts() {
        String id = client.createTable(CONFLICTS, "id long not null").id();
        TableName table = TableName.parse(CONFLICTS);
        appendAndPack(CONFLICTS);
        appendAndPack(CONFLICTS);
        StreamState old = call(new Call.OpenStream(table, id, 0, "loader", "old", 0)).stream();
        call(batch(id, old, 0, 9, 0, "so long that CBOR writes it in parts ".repeat(200)));
        StreamState open = call(new Call.OpenStream(table, id, 0, "loader", "new", 0)).stream();
        call(new Call.OpenStream(table, id, 0, "loader", "new", 0));
        call(batch(id, open, 0, 2, 0, Sample.cursor("loader", open.nextOffset())));
        call(batch(id, open, 0, 1, 0, "overtaken"));
        refused(batch(id, open, -5, 3, 1, "repeated"), ErrorCode.COMMIT_FORGOTTEN);
        refused(batch(id, open, -1, 3, 1, "different"), ErrorCode.OFFSET_OVERLAP);
        refused(batch(id, open, -1, 4, 2, "overlapping"), ErrorCode.OFFSET_OVERLAP);
        refused(batch(id, open, 1, 5, 1, "early"), ErrorCode.OFFSET_GAP);
        refused(batch(id, old, 0, 10, 1, "fenced"), ErrorCode.STREAM_FENCED);
        refused(new Call.DeleteStream(table, id, 0, "loader", old.token()), ErrorCode.STREAM_FENCED);
    }

    /** Rows that must never be read, so many rows from the stream's end. */
    private static Call.Append batch(
            String tableId, StreamState stream, int fromEnd, int sequence, int rows, String cursor) {
        return new Call.Append(
                TableName.parse(CONFLICTS),
                tableId,
                0,
                stream.name(),
                stream.token(),
                stream.nextOffset() + fromEnd,
                sequence,
                0,
                cursor,
                RowFormat.JSONL,
                "{\"id\": -1}\n".repeat(rows).getBytes(UTF_8));
    }

    private void refused(Call.Routed<?> call, ErrorCode code) {
        assertThatThrownBy(() -> call(call))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    /** With no more snapshots, the log keeps its records of each kind. */
    private void writeUntrimmedLog() {
        client.addColumn(TYPES, "added", Type.parse("string"));
        client.widenColumn(TYPES, "widened", Type.parse("long"));
        appendAndPack(TYPES);
        client.stream(EMPTY, "deleted").close();
        client.deleteStream(EMPTY, "deleted");
        appendALargeBatchAndDrop("sample.large");
        createAndDrop("sample.dropped");
        appendToBothTablets(SPREAD);
        client.checkpoint(SPREAD);
    }

    /** A sealed generation, a merge that is not published, an orphan, and rows that are only in the log. */
    private void writeUnfinishedWork() {
        losePuts(".metadata.json");
        for (String table : List.of(SPREAD, HASHED)) {
            appendToBothTablets(table);
            client.seal(table);
            client.compact(table);
            until(
                    "the second tablet has merged",
                    () -> tablet(table, 1).generations().isEmpty());
        }
        losePuts(".pack");
        appendToBothTablets(SPREAD);
        appendToBothTablets(HASHED);
        append(TYPES, "second", 3);
    }

    /** One child's first snapshot holds a merge and logged rows, and the other child has none. */
    private void interruptASplit() {
        Route parent = homeOf(CONFLICTS);
        String saved = "shards/" + parent.shard() + "a/snapshots/";
        rig.gate().hold(lost.and(request -> !request.puts(saved)));
        client.async().router().call(new Call.SplitShard(parent.start(), parent.shard()));
        until("one child has a snapshot", () -> !await(rig.store().list(saved)).isEmpty());
    }

    private void losePuts(String part) {
        lost = lost.or(request -> request.puts(part));
        rig.gate().hold(lost);
    }

    private void createAndDrop(String table) {
        client.createTable(table, Schema.parse("id long not null"), 2, List.of());
        append(table, "loader", 1);
        client.checkpoint(table);
        client.dropTable(table);
    }

    private void appendALargeBatchAndDrop(String table) {
        client.createTable(table, "note string");
        try (TableWriter writer = client.stream(table, "large")) {
            writer.append(List.of(Map.of("note", "x".repeat(2 << 20))));
        }
        client.dropTable(table);
    }

    private void appendAndPack(String table) {
        append(table, "loader", 3);
        var read = new Call.ReadTablet(TableName.parse(table), null, 0, true);
        until(
                "the rows are in a pack",
                () -> call(read).generations().getLast().logged().isEmpty());
    }

    private void appendToBothTablets(String table) {
        for (int tablet : List.of(0, 1)) {
            String stream = IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "job-" + i)
                    .filter(name -> HashSpace.tabletOf(name, 2) == tablet)
                    .findFirst()
                    .orElseThrow();
            append(table, stream, 2);
        }
    }

    private void append(String table, String stream, long rows) {
        long end = written.merge(table, rows, Long::sum);
        try (TableWriter writer = client.stream(table, stream)) {
            writer.append(
                    LongStream.range(end - rows, end)
                            .mapToObj(id -> Sample.row(table, id))
                            .toList(),
                    Sample.cursor(stream, writer.nextOffset() + rows));
        }
    }

    /** Gives the name of the shard that split. */
    private String splitHomeOf(String table) {
        Route parent = homeOf(table);
        call(new Call.SplitShard(parent.start(), parent.shard()));
        rig.cluster().awaitSettled();
        return parent.shard();
    }

    private Route homeOf(String table) {
        long position = HashSpace.positionOf(TableName.parse(table), 0);
        return client.status().routes().stream()
                .filter(route -> route.start() <= position && position < route.end())
                .findFirst()
                .orElseThrow();
    }

    private Reply.TabletView tablet(String table, int index) {
        return call(new Call.ReadTablet(
                TableName.parse(table), client.describeTable(table).id(), index, false));
    }

    private <R extends Reply> R call(Call.Routed<R> call) {
        return client.await(client.async().router().call(call));
    }

    @Override
    public void close() {
        client.close();
        rig.close();
    }
}
