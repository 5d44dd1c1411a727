package io.tidewater.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.InheritedPacks;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.format.snapshot.UploadEpoch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardStateTest {
    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final TableName NAME = TableName.parse("web.clicks");
    private static final TabletRef CLICKS = new TabletRef(NAME, "id-1", 0);
    private static final TableDefinition TABLE =
            new TableDefinition(NAME, "id-1", 1, List.of(Schema.parse("id long")), List.of());
    private static final String PACK = Keys.upload(Keys.uploadsOf(SHARD, 1), 1) + "rows.pack";

    private ShardState state = new ShardState(Snapshot.empty(SHARD));

    ShardStateTest() {
        log(new LogRecord.Claim("a", "run-1"));
        log(new LogRecord.Create(TABLE, base("v0"), 0));
        log(new LogRecord.Open(CLICKS, "s", "writer-1", 0));
    }

    @Test
    void aRepeatedBatchIsAcknowledgedAgainAndStoredOnce() {
        assertThat(log(append(1, 0, 10))).isEqualTo(Outcome.DONE);
        assertThat(log(append(1, 0, 10))).as("it has no digest").isEqualTo(new Outcome.Done(true));
        assertThat(rows().unmerged()).extracting(Generation::rows).containsExactly(10L);
    }

    @Test
    void aGapAnOverlapAndAnOldTokenAreRefusedAndMoveNothing() {
        log(append(1, 0, 10));
        assertRefused(append(1, 11, 5), ErrorCode.OFFSET_GAP);
        assertRefused(append(1, 8, 5), ErrorCode.OFFSET_OVERLAP);
        assertThat(log(new LogRecord.Open(CLICKS, "s", "writer-2", 0)))
                .isEqualTo(new Outcome.Opened(new StreamState("s", 2, 10, null, 0)));
        assertRefused(append(1, 0, 10), ErrorCode.STREAM_FENCED);
        assertThat(rows().unmerged()).extracting(Generation::rows).containsExactly(10L);
    }

    @Test
    void aPostIsStoredOnceUntilItsKeyIsForgotten() {
        assertThat(log(post("late", 7, 2000))).isEqualTo(Outcome.DONE);
        assertThat(log(post("soon", 7, 1000))).isEqualTo(Outcome.DONE);
        log(new LogRecord.ForgetKeys(CLICKS, 999));
        assertThat(log(post("soon", 7, 5000))).isEqualTo(Outcome.DONE);
        assertRefused(post("soon", 8, 5000), ErrorCode.KEY_REUSED);
        assertThat(logged()).hasSize(2);

        log(new LogRecord.ForgetKeys(CLICKS, 1000));
        assertThat(log(post("soon", 8, 5000))).isEqualTo(Outcome.DONE);
        assertRefused(post("late", 8, 5000), ErrorCode.KEY_REUSED);
        assertThat(logged()).hasSize(3);
    }

    @Test
    void keysPastTheQuotaAreRefusedAndTakeNoRoomFromStreams() {
        log(new LogRecord.Quota(1024L));
        for (int key = 0; key < 8; key++) {
            assertThat(log(post("k" + key, 7, 1000))).isEqualTo(Outcome.DONE);
        }
        assertRefused(post("k8", 7, 1000), ErrorCode.TOO_MANY_KEYS);
        assertThat(log(post("k0", 7, 1000))).isEqualTo(Outcome.DONE);
        assertThat(log(new LogRecord.Open(CLICKS, "other", "w", 0))).isInstanceOf(Outcome.Opened.class);
        assertThat(logged()).hasSize(8);
    }

    @Test
    void aFullTabletRefusesNewKeysForgetsNoneAndGivesItsMemoryBack() {
        long before = state.stateBytes();
        applyAsItIs(post("first", 7, 1000));
        List<SavedKey> rest = IntStream.range(1, Limits.MAX_KEYS_PER_TABLET)
                .mapToObj(key -> new SavedKey(0, key, 1000, 0, 0))
                .toList();
        applyAsItIs(new LogRecord.Adopted(CLICKS, List.of(), List.of(), rest, null));

        assertThat(applyAsItIs(post("new", 7, 1000))).hasFieldOrPropertyWithValue("code", ErrorCode.TOO_MANY_KEYS);
        assertThat(applyAsItIs(post("first", 7, 1000))).isEqualTo(Outcome.DONE);
        assertThat(logged()).hasSize(1);
        applyAsItIs(new LogRecord.ForgetKeys(CLICKS, 1000));
        assertThat(state.stateBytes()).isEqualTo(before);
    }

    @Test
    void afterALossNoPostIsAnsweredFromKeysThatMayBeWrong() {
        log(post("before", 7, 1000));
        state = new ShardState(state.snapshot().withoutRows());
        assertThat(new Reconciler(List.of(state), Set.of(SHARD), 0).holed()).containsExactly(NAME);
        assertRefused(post("before", 7, 1000), ErrorCode.KEY_REUSED);
        assertThat(log(post("after", 7, 1000))).isEqualTo(Outcome.DONE);

        state.find(CLICKS).streams().stopAll(0, 1);
        state = new ShardState(state.snapshot());
        assertRefused(post("unknown", 7, 1000), ErrorCode.STREAM_FENCED);
    }

    /** One object, so that nothing is read back from a snapshot between the records. */
    @Test
    void whatATabletRemembersOfItsLastAppendDoesNotOutliveAnOpenADeleteOrASeal() {
        List<LogRecord> records = List.of(
                append(1, 0, 10),
                new LogRecord.Open(CLICKS, "s", "writer-2", 0),
                append(1, 10, 1),
                append(2, 10, 2),
                new LogRecord.Seal(CLICKS),
                append(2, 12, 3),
                new LogRecord.Delete(CLICKS, "s", 2),
                append(2, 15, 4));

        List<Outcome> outcomes =
                state.apply(new LogObject(SHARD.name(), state.position() + 1, state.epoch(), 0, records));

        assertThat(outcomes)
                .filteredOn(Outcome.Refused.class::isInstance)
                .extracting(outcome -> ((Outcome.Refused) outcome).code())
                .containsExactly(ErrorCode.STREAM_FENCED, ErrorCode.NO_SUCH_STREAM);
        assertThat(rows().unmerged()).extracting(Generation::rows).containsExactly(12L, 3L);
    }

    @Test
    void aLateRepeatOfAnEmptyBatchDoesNotMoveTheCursorBack() {
        var first = new LogRecord.Append(CLICKS, "s", 1, 0, 1, 0, "first", 0, new byte[0], null);
        log(first);
        log(new LogRecord.Append(CLICKS, "s", 1, 0, 2, 0, "second", 0, new byte[0], null));
        log(first);
        assertThat(state.find(CLICKS).streams().states())
                .extracting(StreamState::cursor)
                .containsExactly("second");
    }

    @Test
    void anOvertakenEmptyBatchStillSavesItsCursorUnlessALaterOneIsSaved() {
        var overtaken = new LogRecord.Append(CLICKS, "s", 1, 0, 1, 0, "overtaken", 0, new byte[0], null);
        log(append(1, 0, 2));
        assertThat(log(overtaken)).isEqualTo(Outcome.DONE);
        assertThat(state.find(CLICKS).streams().states()).containsExactly(new StreamState("s", 1, 2, "overtaken", 0));

        log(new LogRecord.Append(CLICKS, "s", 1, 2, 0, 0, "later", 1, new byte[1], null));
        log(overtaken);
        assertThat(state.find(CLICKS).streams().states()).containsExactly(new StreamState("s", 1, 3, "later", 0));
    }

    @Test
    void aBusyShardGivesBackEveryBatchAsItWasLogged() {
        var random = new Random(1);
        var records = new ArrayList<LogRecord>();
        var batches = new ArrayList<ByteBuffer>();
        // Enough to fill a slab, in batches both smaller and larger than a slab takes.
        for (int offset = 0; offset < 40; offset++) {
            byte[] batch = new byte[offset % 10 == 9 ? 1_100_000 : 300_000 + offset];
            random.nextBytes(batch);
            batch[0] = 1; // its count of rows
            records.add(new LogRecord.Append(CLICKS, "s", 1, offset, 0, 0, null, 1, batch, null));
            batches.add(ByteBuffer.wrap(batch));
        }
        state.apply(new LogObject(SHARD.name(), state.position() + 1, state.epoch(), 0, records));
        assertThat(logged()).isEqualTo(batches);

        log(new LogRecord.Seal(CLICKS));
        assertThat(logged()).as("after a snapshot").isEqualTo(batches);
    }

    @Test
    void aLateCopyOfAnOpenFencesNobodyEvenAfterTheStreamWasDeleted() {
        var late = new LogRecord.Open(CLICKS, "s", "writer-1", 0);
        log(new LogRecord.Open(CLICKS, "s", "writer-2", 0));
        assertRefused(late, ErrorCode.STREAM_FENCED);
        assertThat(log(append(2, 0, 10))).isEqualTo(Outcome.DONE);

        log(new LogRecord.Delete(CLICKS, "s", 2));
        assertRefused(new LogRecord.Open(CLICKS, "s", "writer-2", 0), ErrorCode.STREAM_FENCED);
        assertThat(state.find(CLICKS).streams().states()).isEmpty();
    }

    @Test
    void aFormat1LogReplaysAsItsOwnerAppliedIt() {
        log(new LogRecord.Open(CLICKS, "s", "writer-2", 0, false));
        log(new LogRecord.Open(CLICKS, "s", "writer-1", 0, false));
        assertThat(log(append(3, 0, 10))).isEqualTo(Outcome.DONE);
    }

    @Test
    void aQuotaStopsGrowthButNotRowsRepeatsOrReopening() {
        var longCursor = new LogRecord.Append(CLICKS, "s", 1, 0, 0, 0, "c".repeat(2000), 1, new byte[1], null);
        log(longCursor);
        log(new LogRecord.Quota(1024L));

        assertRefused(new LogRecord.Open(CLICKS, "new", "writer", 0), ErrorCode.LIMIT_EXCEEDED);
        assertRefused(
                new LogRecord.Append(CLICKS, "s", 1, 1, 0, 0, "c".repeat(4000), 1, new byte[1], null),
                ErrorCode.LIMIT_EXCEEDED);
        assertThat(log(longCursor)).isEqualTo(new Outcome.Done(true));
        assertThat(log(new LogRecord.Append(CLICKS, "s", 1, 1, 0, 0, "d".repeat(2001), 1, new byte[1], null)))
                .isEqualTo(Outcome.DONE);
        assertThat(log(new LogRecord.Open(CLICKS, "s", "writer-2", 0))).isInstanceOf(Outcome.Opened.class);

        log(new LogRecord.Delete(CLICKS, "s", 2));
        assertThat(log(new LogRecord.Open(CLICKS, "new", "writer", 0))).isInstanceOf(Outcome.Opened.class);
    }

    @Test
    void onlyTheNewestTombstonesAreKept() {
        List<LogRecord> drops = IntStream.range(0, 10_001)
                .<LogRecord>mapToObj(i -> new LogRecord.Remove(NAME, "old-" + i, 0, List.of()))
                .toList();
        state.apply(new LogObject(SHARD.name(), state.position() + 1, state.epoch(), 0, drops));
        assertThat(state.hasTombstone("old-0")).isFalse();
        assertThat(state.hasTombstone("old-1")).isTrue();
    }

    @Test
    void aZombieCannotTakeBackItsSuccessorsStream() {
        log(new LogRecord.Open(CLICKS, "s", "successor", 7));
        assertRefused(new LogRecord.Open(CLICKS, "s", "zombie", 6), ErrorCode.STREAM_FENCED);
    }

    @Test
    void sealsThatComeTogetherShareAGeneration() {
        log(append(1, 0, 10));
        assertThat(List.of(log(new LogRecord.Seal(CLICKS)), log(new LogRecord.Seal(CLICKS))))
                .containsOnly(new Outcome.Sealed("id-1", 1, 1));
    }

    @Test
    void aMergeCommitsOnceAndOnlyWithAllItsRows() {
        log(append(1, 0, 10));
        assertRefused(merged(10, 1), ErrorCode.INTERNAL);
        log(new LogRecord.Seal(CLICKS));
        assertRefused(merged(9, 2), ErrorCode.INTERNAL);
        assertThat(log(merged(10, 3))).isEqualTo(Outcome.DONE);
        assertRefused(merged(10, 4), ErrorCode.INTERNAL);

        UploadEpoch uploads = state.ledger().epochs().getFirst();
        assertThat(LongStream.range(0, 6).filter(uploads::isUncommitted)).containsExactly(1L, 2L, 4L, 5L);
    }

    @Test
    void aVersionIsPublishedOnlyOnItsParentAndOnlyForACommittedMerge() {
        log(append(1, 0, 10));
        log(new LogRecord.Seal(CLICKS));
        assertRefused(published("v0", "v1"), ErrorCode.INTERNAL);
        log(merged(10, 1));
        assertRefused(published("other", "v1"), ErrorCode.INTERNAL);
        assertThat(log(published("v0", "v1"))).isEqualTo(Outcome.DONE);
        assertRefused(published("v1", "v2"), ErrorCode.INTERNAL);
        assertThat(rows().retiredThrough()).isEqualTo(1);
        assertThat(state.garbage().files()).containsExactly("v0");
    }

    @Test
    void aPackTakesOnlyTheRowsThatItWasMadeFromAndIsGarbageOnceTheyMerge() {
        log(append(1, 0, 10));
        LogRecord.Packed pack = packSoFar();
        log(append(1, 10, 5));
        log(pack);
        assertThat(rows().unmerged().getFirst().logged()).hasSize(1);
        assertThat(state.packReferences().loggedBytes()).isEqualTo(5);
        assertThat(state.garbage().packs()).isEmpty();

        log(new LogRecord.Seal(CLICKS));
        log(merged(15, 2));
        assertThat(state.garbage().packs()).containsExactly(PACK);
        assertThat(state.packReferences().unmergedBytes()).isZero();
    }

    @Test
    void neitherChildOfASplitDiscardsASharedPack() {
        log(append(1, 0, 10));
        log(packSoFar());
        log(new LogRecord.Split());
        List<ShardState> children = SHARD.children().stream()
                .map(child -> new ShardState(state.snapshot().childState(child)))
                .toList();
        assertThat(children).extracting(child -> child.tablets().size()).containsExactlyInAnyOrder(0, 1);
        assertThat(children)
                .allSatisfy(child -> assertThat(child.garbage().packs()).isEmpty());
        assertThat(children.getFirst().inheritedPacks())
                .singleElement()
                .extracting(InheritedPacks::packs)
                .isEqualTo(List.of(PACK));
    }

    @Test
    void aDroppedTablesIdIsNeverUsedAgain() {
        log(new LogRecord.Drop(CLICKS));
        assertRefused(append(1, 0, 10), ErrorCode.NO_SUCH_TABLE);
        log(new LogRecord.Remove(NAME, "id-1", 0, List.of("v0")));
        assertRefused(new LogRecord.Create(TABLE, base("again"), 1), ErrorCode.NO_SUCH_TABLE);
        log(new LogRecord.Install(TABLE, 1, 0));
        assertThat(state.tablets()).isEmpty();
    }

    /** Each record goes through its stored form, and each state through a snapshot, which must change nothing. */
    private Outcome log(LogRecord record) {
        long position = state.position() + 1;
        long epoch = state.epoch() + (record instanceof LogRecord.Claim ? 1 : 0);
        byte[] stored = new LogObject(SHARD.name(), position, epoch, 0, List.of(record)).encode();
        Outcome outcome =
                state.apply(LogObject.decode(Keys.log(SHARD, position), stored)).getFirst();
        byte[] snapshot = state.snapshot().encode();
        long stateBytes = state.stateBytes();
        state = new ShardState(Snapshot.decode(Keys.snapshot(SHARD, position), snapshot));
        assertThat(state.stateBytes()).isEqualTo(stateBytes);
        assertThat(state.snapshot().encode()).isEqualTo(snapshot);
        return outcome;
    }

    private Outcome applyAsItIs(LogRecord record) {
        return state.apply(new LogObject(SHARD.name(), state.position() + 1, state.epoch(), 0, List.of(record)))
                .getFirst();
    }

    private void assertRefused(LogRecord record, ErrorCode code) {
        assertThat(log(record))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        failure -> assertThat(failure.code()).isEqualTo(code));
    }

    private Generations rows() {
        return state.find(CLICKS).generations();
    }

    private List<ByteBuffer> logged() {
        return rows().unmerged().stream()
                .flatMap(generation -> generation.logged().stream())
                .map(Generation.LoggedRows::batch)
                .toList();
    }

    private LogRecord.Packed packSoFar() {
        return new LogRecord.Packed(
                PACK, 1, 100, state.position(), List.of(), List.of(new LogRecord.PackEntry(CLICKS, 1, 0, 100)));
    }

    private static LogRecord.Append append(long token, long offset, int rows) {
        return new LogRecord.Append(CLICKS, "s", token, offset, 0, 0, null, rows, new byte[rows], null);
    }

    private static LogRecord.Append post(String name, long digest, long untilMillis) {
        return new LogRecord.Append(CLICKS, "", 0, 0, 0, 0, null, 1, new byte[] {1}, new SavedDigest(digest, 0, 0))
                .asPost(name, untilMillis);
    }

    private static LogRecord.Merged merged(long rows, long upload) {
        return new LogRecord.Merged(
                CLICKS, new Merge(0, 1, 1, List.of(new DataFile("file", rows, 1, new byte[0]))), upload);
    }

    private static LogRecord.Published published(String parent, String next) {
        return new LogRecord.Published(
                CLICKS, parent, base(next), List.of(new LogRecord.Span(0, 1, 1)), null, List.of(parent), List.of());
    }

    private static BaseTable base(String key) {
        return new BaseTable(key, null, null, false);
    }
}
