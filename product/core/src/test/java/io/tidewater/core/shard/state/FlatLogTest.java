package io.tidewater.core.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.FlatRecords;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A flat object is only another encoding of its records, so it must do exactly what they do. */
class FlatLogTest {
    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final TabletRef CLICKS = new TabletRef(TableName.parse("web.clicks"), "id-1", 0);

    /** The first two have one hash code. */
    private static final List<String> STREAMS = List.of("Aa", "BB", "", "größe 😀");

    private final Random random = new Random(1);
    private final ShardState plain = claimed();
    private final ShardState flat = claimed();
    private int drawn;

    @Test
    void randomRecordsGiveTheSameOutcomesAndStateInEitherEncoding() {
        var seen = new HashSet<Object>();
        for (int round = 0; round < 3000; round++) {
            List<LogRecord> records = Stream.generate(this::anyRecord)
                    .limit(1 + random.nextInt(12))
                    .toList();
            for (Outcome outcome : logBothWays(records)) {
                seen.add(outcome instanceof Outcome.Refused refused ? refused.code() : outcome);
            }
        }
        assertThat(plain.rowsAdded()).isGreaterThan(1000);
        assertThat(seen)
                .contains(
                        ErrorCode.NO_SUCH_TABLE,
                        ErrorCode.NO_SUCH_STREAM,
                        ErrorCode.STREAM_FENCED,
                        ErrorCode.OFFSET_GAP,
                        ErrorCode.OFFSET_OVERLAP);
    }

    @Test
    void aNameThatPassesToAnotherTableWithinOneObjectIsLookedUpAgain() {
        var byName = new TabletRef(CLICKS.table(), null, 0);
        var next = new TabletRef(CLICKS.table(), "id-2", 0);
        logBothWays(List.of(create(CLICKS), open(CLICKS, "s"), batch(CLICKS, "s", 0), batch(byName, "s", 1)));

        List<Outcome> outcomes = logBothWays(List.of(
                batch(CLICKS, "s", 2),
                batch(byName, "s", 3),
                remove(CLICKS),
                create(next),
                open(next, "s"),
                batch(CLICKS, "s", 4),
                batch(byName, "s", 0)));

        assertThat(outcomes.get(5)).hasFieldOrPropertyWithValue("code", ErrorCode.NO_SUCH_TABLE);
        assertThat(flat.find(next).streams().stateOf("s").orElseThrow().nextOffset())
                .isEqualTo(1);
    }

    @Test
    void streamsWhoseLabelsHaveOneChecksumStayApart() {
        List<String> names = twoNamesWithOneChecksum();
        logBothWays(List.of(create(CLICKS), open(CLICKS, names.get(0)), open(CLICKS, names.get(1))));

        logBothWays(List.of(batch(CLICKS, names.get(0), 0)));
        assertThat(logBothWays(List.of(batch(CLICKS, names.get(1), 0).withToken(2))))
                .containsExactly(Outcome.DONE);
    }

    @Test
    void rowsThatRepeatNothingAreCompressedOnlyForAFullLink() {
        byte[] digits = new byte[200_000];
        IntStream.range(0, digits.length).forEach(at -> digits[at] = (byte) ('0' + random.nextInt(10)));
        LogObject object = nextWith(
                List.of(new LogRecord.Append(CLICKS, "s", 1, 0, 0, 0, null, 1, digits, new SavedDigest(1, 2, 3))));
        LogObject.Encoded small = object.encodeFlat(Levels.NEWEST, true);

        assertThat(object.encodeFlat(Levels.NEWEST, false).bytes()).hasSizeGreaterThan(digits.length);
        assertThat(small.bytes()).hasSizeLessThan(digits.length * 6 / 10);
        assertThat(small.object().encode()).isEqualTo(object.encode());
        assertThat(LogObject.decode(object.key(), small.bytes()).encode()).isEqualTo(object.encode());
    }

    @Test
    void anObjectNamesEachStreamOnceAndIsCompressedIfThatPays() {
        List<LogRecord> records = IntStream.range(0, 1000)
                .<LogRecord>mapToObj(offset -> new LogRecord.Append(
                        CLICKS, "s" + offset % 2, 1, offset, 0, 0, null, 1, new byte[1000], new SavedDigest(1, 2, 3)))
                .toList();
        LogObject object = nextWith(records);
        byte[] stored = object.encodeFlat(Levels.NEWEST).bytes();

        var read = (FlatRecords) LogObject.decode(object.key(), stored).records();
        assertThat(read.labels()).isEqualTo(2);
        assertThat(stored).hasSizeLessThan(500_000);
        assertThat(object.with(read).encode()).isEqualTo(object.encode());
    }

    @Test
    void theLayoutIsTheOneThatTheFormatsPageDescribes() {
        var batch = new LogRecord.Append(CLICKS, "s", 1, 2, 3, 4, "é", 5, new byte[] {6, 7}, new SavedDigest(8, 9, 10));
        LogObject object = nextWith(List.of(batch, new LogRecord.Seal(CLICKS)));
        var body = ByteBuffer.allocate(119).order(ByteOrder.LITTLE_ENDIAN);
        body.putInt(1).putInt(1).putInt(4).put("é".getBytes(UTF_8)).put(new byte[] {6, 7});
        body.putInt(0).putInt(5).putLong(1).putLong(2).putLong(3);
        body.putLong(8).putLong(9).putLong(10).putInt(4).putInt(2).putInt(2);
        body.putInt(1).putInt(27).putInt(0).putInt(10).putInt(4).put("web.clicksid-1s".getBytes(UTF_8));

        Envelope.WithBody<LogObject> stored = Envelope.FLAT_LOG.readWithBody(
                object.key(), object.encodeFlat(Levels.NEWEST).bytes(), LogObject.class);

        assertThat(stored.body()).isEqualTo(body.flip());
        assertThat(stored.value()).isEqualTo(object.with(List.of(new LogRecord.Seal(CLICKS))));
    }

    @Test
    void onlyAnObjectWithAStreamsBatchNeedsLevelFive() {
        LogObject seal = nextWith(List.of(new LogRecord.Seal(CLICKS)));
        LogObject rows = nextWith(List.of(batch(CLICKS, "s", 0)));

        assertThat(seal.encodeFlat(Levels.NEWEST).bytes()).isEqualTo(seal.encode());
        assertThat(Envelope.versionAt(
                        ByteBuffer.wrap(rows.encodeFlat(Levels.NEWEST).bytes())))
                .isEqualTo(5);
        assertThatThrownBy(() -> rows.encodeFlat(4)).hasMessageContaining("needs level 5");
    }

    @Test
    void aKeptBatchDoesNotHoldOnToItsObject() {
        logBothWays(List.of(create(CLICKS), open(CLICKS, "s"), batch(CLICKS, "s", 0), batch(CLICKS, "s", 0)));

        ByteBuffer kept = flat.find(CLICKS)
                .generations()
                .unmerged()
                .getFirst()
                .logged()
                .getFirst()
                .batch();
        assertThat(kept.arrayOffset()).isZero();
        assertThat(kept.array()).hasSize(kept.remaining());
    }

    private List<Outcome> logBothWays(List<LogRecord> records) {
        LogObject object = nextWith(records);
        LogObject.Encoded encoded = object.encodeFlat(Levels.NEWEST);
        LogObject read = LogObject.decode(object.key(), encoded.bytes());
        assertThat(read.encode()).as("what was read").isEqualTo(object.encode());
        assertThat(encoded.object().encode()).as("what its writer applies").isEqualTo(object.encode());

        List<Outcome> outcomes = flat.apply(read);
        assertThat(outcomes).isEqualTo(plain.apply(object));
        assertThat(flat.snapshot().encode()).isEqualTo(plain.snapshot().encode());
        assertThat(unsavedPartsOf(flat)).isEqualTo(unsavedPartsOf(plain));
        return outcomes;
    }

    private static List<Object> unsavedPartsOf(ShardState state) {
        return List.of(
                state.stateBytes(),
                state.loggedBytes(),
                state.rowsAdded(),
                state.rowlessFrom(),
                state.lastChanged().toString(),
                state.lastGrown().toString());
    }

    private LogObject nextWith(List<LogRecord> records) {
        return new LogObject(SHARD.name(), plain.position() + 1, plain.epoch(), 1000 * plain.position(), records);
    }

    private LogRecord anyRecord() {
        var name = TableName.parse("web.t" + random.nextInt(6));
        Tablet tablet = plain.named(name, 0);
        String id = tablet == null ? "id-" + drawn++ : tablet.definition().id();
        var ref = new TabletRef(name, id, 0);
        String stream = STREAMS.get(random.nextInt(STREAMS.size()));
        StreamState state = (tablet == null ? Stream.<StreamState>empty() : tablet.streams().stateOf(stream).stream())
                .findAny()
                .orElse(new StreamState(stream, 1, 0, null, 0));
        int dice = random.nextInt(100);
        return switch (dice) {
            case 0 -> remove(ref);
            case 1 -> new LogRecord.Drop(ref);
            case 2, 3 -> new LogRecord.Delete(ref, stream, state.token());
            case 4, 5, 6, 7 -> new LogRecord.Seal(ref);
            case 8, 9, 10, 11, 12, 13, 14, 15, 16, 17 -> create(ref);
            case 18 -> batch(ref, stream, 0).asPost("key-" + drawn++, 1);
            case 19 -> new LogRecord.Quota(random.nextBoolean() ? null : 1000L);
            default ->
                dice < 32
                        ? open(ref, stream)
                        : anyBatch(random.nextInt(5) == 0 ? new TabletRef(name, null, 0) : ref, state);
        };
    }

    private LogRecord.Append anyBatch(TabletRef ref, StreamState stream) {
        int rows = random.nextInt(3);
        var bytes = new byte[rows + random.nextInt(5)];
        random.nextBytes(bytes);
        return new LogRecord.Append(
                ref,
                stream.name(),
                stream.token() + (random.nextInt(10) == 0 ? 1 : 0),
                Math.max(0, stream.nextOffset() + (random.nextInt(4) == 0 ? random.nextInt(-2, 3) : 0)),
                random.nextInt(4),
                random.nextInt(2),
                random.nextBoolean() ? null : "é".repeat(random.nextInt(4) * 100),
                rows,
                bytes,
                rows == 0 ? null : new SavedDigest(random.nextInt(2), random.nextLong(), random.nextLong()));
    }

    private List<String> twoNamesWithOneChecksum() {
        List<String> names = Stream.generate(() -> Long.toHexString(random.nextLong() | Long.MIN_VALUE))
                .limit(300_000)
                .toList();
        var read = (FlatRecords) nextWith(names.stream()
                        .<LogRecord>map(name -> batch(CLICKS, name, 0))
                        .toList())
                .encodeFlat(Levels.NEWEST)
                .object()
                .records();
        var byChecksum = new HashMap<Integer, String>();
        for (int i = 0; ; i++) {
            String other = byChecksum.put(read.hashOfLabel(i), names.get(i));
            if (other != null) {
                return List.of(other, names.get(i));
            }
        }
    }

    private static ShardState claimed() {
        var state = new ShardState(Snapshot.empty(SHARD));
        state.apply(new LogObject(SHARD.name(), 1, 1, 0, List.of(new LogRecord.Claim("a", "run-1"))));
        return state;
    }

    private static LogRecord create(TabletRef ref) {
        var table = new TableDefinition(ref.table(), ref.tableId(), 1, List.of(Schema.parse("id long")), List.of());
        return new LogRecord.Create(table, new BaseTable("v0", null, null, false), 0);
    }

    private static LogRecord remove(TabletRef ref) {
        return new LogRecord.Remove(ref.table(), ref.tableId(), 0, List.of());
    }

    private LogRecord open(TabletRef ref, String stream) {
        return new LogRecord.Open(ref, stream, "writer-" + drawn++, 0);
    }

    private static LogRecord.Append batch(TabletRef ref, String stream, long offset) {
        return new LogRecord.Append(
                ref, stream, 1, offset, 0, 0, null, 1, new byte[] {1}, new SavedDigest(offset, 0, 0));
    }
}
