package io.tidewater.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a home's log makes of transactions' records. The state passes through a snapshot after each. */
class TransactionsTest {
    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final TableName NAME = TableName.parse("web.visits");
    private static final TabletRef HOME = new TabletRef(NAME, "id", 0);

    private ShardState state = new ShardState(Snapshot.empty(SHARD));
    private long nowMillis;

    TransactionsTest() {
        log(new LogRecord.Create(
                new TableDefinition(NAME, "id", 1, List.of(Schema.parse("id long")), List.of()),
                new BaseTable("v0", null, null, false),
                0));
        hold(1);
    }

    @Test
    void aRepeatIsAcknowledgedAndAnotherCommitWithItsNumberIsNot() {
        assertThat(log(commit(1, 1, "a", 7))).isEqualTo(Outcome.DONE);
        assertThat(log(commit(1, 1, "a", 7))).isEqualTo(Outcome.DONE);

        assertRefused(commit(1, 1, "a", 8), ErrorCode.COMMIT_CONFLICT);
        assertRefused(commit(1, 1, "b", 7), ErrorCode.COMMIT_CONFLICT);
        assertRefused(commit(1, 1, "a", 0), ErrorCode.COMMIT_CONFLICT);
        assertRefused(commit(1, 3, "c", 7), ErrorCode.COMMIT_CONFLICT);
        assertThat(home().generations().unmerged()).extracting(Generation::rows).containsExactly(1L);
    }

    /** Such a commit's digest counts its rows only from level 4, so the two differ although the rows may not. */
    @Test
    void aRepeatOfACommitFromLevel3ThatEndsInNullsIsNotCalledAConflict() {
        assertThat(log(commit(1, 1, "a", new SavedDigest(7, 7, 0)))).isEqualTo(Outcome.DONE);

        assertRefused(commit(1, 1, "a", new SavedDigest(7 + (1L << Integer.SIZE), 7, 0)), ErrorCode.COMMIT_FORGOTTEN);
        assertThat(job().commits()).isOne();
    }

    @Test
    void aRestoreMovesNoNameBackAndTouchesNoneThatIsInUse() {
        assertThat(log(adoption("restored", 5, 2))).isEqualTo(Outcome.DONE);
        assertThat(log(adoption("restored", 7, 3))).isEqualTo(Outcome.DONE);

        assertRefused(adoption("restored", 5, 3), ErrorCode.STREAM_FENCED);
        assertRefused(adoption("restored", 8, 2), ErrorCode.STREAM_FENCED);
        assertRefused(adoption("job", 8, 4), ErrorCode.STREAM_FENCED);
        log(new LogRecord.Open(HOME, "restored", "writer", 0));
        assertRefused(adoption("restored", 8, 4), ErrorCode.STREAM_FENCED);

        assertThat(home().streams().states())
                .extracting(StreamState::nextOffset)
                .containsExactly(7L);
        assertThat(home().transactions().named("restored").commits()).isEqualTo(3);
    }

    @Test
    void aUsedHandleTakesNoOtherCommitThoughARivalHasCommittedSince() {
        log(commit(1, 1, "a", 7));
        hold(2);
        log(commit(2, 2, "b", 8));

        assertThat(log(commit(1, 1, "a", 7))).isEqualTo(Outcome.DONE);
        assertRefused(commit(1, 1, "a", 8), ErrorCode.COMMIT_CONFLICT);
        assertRefused(commit(1, 1, "b", 7), ErrorCode.COMMIT_CONFLICT);
    }

    @Test
    void aLateCopyOfACommitWithoutRowsDoesNotMoveTheCursorBack() {
        log(commit(1, 1, "a", 0));
        log(commit(1, 2, "b", 0));
        log(commit(1, 1, "a", 0));

        assertThat(job().state()).isEqualTo(new TransactionState("job", 1, 2, 0, "b"));
    }

    @Test
    void aHolderThatHasCommittedAgainIsNeverToldThatItsEarlierCommitFailed() {
        log(commit(1, 1, "a", 7));
        log(commit(1, 2, "b", 8));
        assertRefused(commit(1, 1, "a", 7), ErrorCode.COMMIT_FORGOTTEN);

        hold(2);

        assertRefused(commit(1, 1, "a", 7), ErrorCode.COMMIT_FORGOTTEN);
        assertThat(log(commit(1, 2, "b", 8))).isEqualTo(Outcome.DONE);
        assertRefused(commit(1, 3, "c", 9), ErrorCode.TRANSACTION_FENCED);
        assertThat(job().state()).isEqualTo(new TransactionState("job", 2, 2, 2, "b"));
    }

    @Test
    void aHolderThatIsForgottenIsNeverToldThatItsCommitFailed() {
        for (int token = 1; token <= 130; token++) {
            hold(token);
            log(commit(token, token, "a", 0));
        }
        assertRefused(commit(2, 2, "a", 0), ErrorCode.COMMIT_FORGOTTEN);
        assertThat(log(commit(3, 3, "a", 0))).isEqualTo(Outcome.DONE);
        assertRefused(commit(3, 4, "a", 0), ErrorCode.TRANSACTION_FENCED);

        nowMillis += Duration.ofHours(2).toMillis();
        log(commit(130, 131, "a", 0));

        assertThat(job().committers()).hasSize(8);
        assertRefused(commit(3, 3, "a", 0), ErrorCode.COMMIT_FORGOTTEN);
    }

    @Test
    void aSecondCopyOfABatchIsLeftToTheSweepForOrphans() {
        log(new LogRecord.Staged(HOME, batch(0, "first"), 1, 40));
        assertThat(log(new LogRecord.Staged(HOME, batch(0, "second"), 2, 40))).isEqualTo(Outcome.DONE);
        log(new LogRecord.Unstaged(HOME, batch(0, "second"), List.of("file")));

        assertThat(home().staged().batches()).containsExactly(batch(0, "first"));
        assertThat(state.garbage().files()).isEmpty();
    }

    @Test
    void aPartIsWholeOnlyWithExactlyItsBatches() {
        log(new LogRecord.Staged(HOME, batch(1, "second"), 1, 40));
        assertThat(home().staged().whole(new Part("part", 1), 1)).isEmpty();
        assertThat(home().staged().whole(new Part("part", 2), 1)).isEmpty();

        log(new LogRecord.Staged(HOME, batch(0, "first"), 2, 40));
        assertThat(home().staged().whole(new Part("part", 1), 1)).isEmpty();
        assertThat(home().staged().whole(new Part("part", 2), 1)).isPresent();
    }

    @Test
    void aCommittedBatchCannotBeUnstaged() {
        StagedBatch batch = batch(0, "list");
        log(new LogRecord.Staged(HOME, batch, 1, 40));
        log(new LogRecord.Published(
                HOME,
                "v0",
                SavedBase.of(new BaseTable("v1", null, null, false)),
                List.of(),
                null,
                List.of(),
                List.of(2L),
                new StagedCommit("job", 1, 1, "a", List.of(batch), null),
                null,
                null));

        log(new LogRecord.Unstaged(HOME, batch, List.of("file")));

        assertThat(job().rows()).isEqualTo(5);
        assertThat(state.garbage().files()).containsExactly("list");
    }

    @Test
    void aCommittedBatchIsNotStagedAgainWithinTheHour() {
        assertThat(isStagedAgainAfterManyCommitsAnd(Duration.ofMinutes(59))).isFalse();
    }

    @Test
    void aPartThatALateCopyStagesAgainDoesNotAnswerToItsName() {
        String id = Part.idFrom(new UUID(1, 2).toString());
        var first = new StagedBatch(id, 0, 0, "first", 5, 0, null, 1000L);
        Part name = new Part(id, 1).stamped(1000);
        log(new LogRecord.Staged(HOME, first, 1, 40));
        assertThat(home().staged().whole(name, 1)).contains(List.of(first));
        log(new LogRecord.Unstaged(HOME, first, List.of()));

        log(new LogRecord.Staged(HOME, new StagedBatch(id, 0, 0, "late", 5, 0, null, 1001L), 2, 40));

        assertThat(home().staged().isEmpty()).isFalse();
        assertThat(home().staged().whole(name, 1)).isEmpty();
    }

    private boolean isStagedAgainAfterManyCommitsAnd(Duration delay) {
        List<StagedBatch> batches = IntStream.range(0, 100)
                .mapToObj(n ->
                        new StagedBatch("part" + n, 0, 0, "list" + n, 5, 0, new StagedBatch.StagedDigest(0, n), null))
                .toList();
        for (int n = 0; n < batches.size(); n++) {
            log(new LogRecord.Staged(HOME, batches.get(n), n + 1, 40));
            var commit = new StagedCommit("job", 1, n + 1, null, List.of(batches.get(n)), null);
            var next = SavedBase.of(new BaseTable("v" + (n + 1), null, null, false));
            assertThat(log(new LogRecord.Published(
                            HOME, "v" + n, next, List.of(), null, List.of(), List.of(), commit, null, null)))
                    .isEqualTo(Outcome.DONE);
            nowMillis = delay.toMillis();
        }
        log(new LogRecord.Staged(HOME, batches.getFirst(), 101, 40));
        return !home().staged().isEmpty();
    }

    @Test
    void theQuotaStopsGrowthAndNotTheNextRunOfAJob() {
        log(new LogRecord.Staged(HOME, batch(0, "first"), 1, 40));
        log(new LogRecord.Quota(100L));

        assertRefused(new LogRecord.Hold(HOME, "another", 9, 0), ErrorCode.LIMIT_EXCEEDED);
        assertRefused(new LogRecord.Staged(HOME, batch(1, "second"), 2, 40), ErrorCode.LIMIT_EXCEEDED);
        hold(2);
        assertRefused(commit(2, 1, "x".repeat(1000), 7), ErrorCode.LIMIT_EXCEEDED);
        assertThat(log(commit(2, 1, "short", 7))).isEqualTo(Outcome.DONE);
    }

    @Test
    void anAcceptedLossFencesTheHolderAndForgetsTheParts() {
        log(commit(1, 1, "a", 7));
        log(new LogRecord.Staged(HOME, batch(0, "first"), 1, 40));

        var _ = new Reconciler(List.of(state), Set.of(SHARD), 0);

        assertThat(home().staged().isEmpty()).isTrue();
        assertRefused(commit(1, 2, "b", 7), ErrorCode.TRANSACTION_FENCED);
        hold(2);
        assertThat(job().state()).isEqualTo(new TransactionState("job", 2, 1, 1, "a"));
    }

    @Test
    void aNameWhoseRowsAreLostIsStoppedUntilItIsDeleted() {
        log(commit(1, 1, "a", 7));
        state = new ShardState(state.snapshot().withoutRows());

        var _ = new Reconciler(List.of(state), Set.of(SHARD), 0);

        assertRefused(new LogRecord.Hold(HOME, "job", 2, 0), ErrorCode.TRANSACTION_FENCED);
        log(new LogRecord.Forget(HOME, "job", 0));
        hold(2);
        assertThat(job().state()).isEqualTo(new TransactionState("job", 2, 0, 0, null));
    }

    /** Of one row with that hash, or of none for 0. */
    private static LogRecord commit(long token, long number, String cursor, long hash) {
        return commit(token, number, cursor, hash == 0 ? null : new SavedDigest(hash, hash, hash));
    }

    private static LogRecord commit(long token, long number, String cursor, SavedDigest row) {
        return new LogRecord.Append(
                HOME, "job", token, 0, number, 0, cursor, row == null ? 0 : 1, new byte[] {1}, row, true, null);
    }

    private static LogRecord adoption(String name, long offset, long commits) {
        return new LogRecord.Adopted(
                HOME,
                List.of(new LogRecord.AdoptedStream(name, offset, null, 0)),
                List.of(new LogRecord.AdoptedTransaction(name, commits, 0, null, false)),
                List.of(),
                null);
    }

    private static StagedBatch batch(int index, String listKey) {
        return new StagedBatch("part", index, 0, listKey, 5, 0, new StagedBatch.StagedDigest(0, 7), null);
    }

    private void hold(long token) {
        assertThat(log(new LogRecord.Hold(HOME, "job", token, job().token()))).isInstanceOf(Outcome.Held.class);
    }

    private Tablet home() {
        return state.find(HOME);
    }

    private SavedTransaction job() {
        return home().transactions().named("job");
    }

    private void assertRefused(LogRecord record, ErrorCode code) {
        assertThat(log(record))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.code()).isEqualTo(code));
    }

    private Outcome log(LogRecord record) {
        Outcome outcome = state.apply(new LogObject(SHARD.name(), state.position() + 1, 0, nowMillis, List.of(record)))
                .getFirst();
        Snapshot saved = state.snapshot();
        state = new ShardState(Snapshot.decode(saved.key(), saved.encode()));
        return outcome;
    }
}
