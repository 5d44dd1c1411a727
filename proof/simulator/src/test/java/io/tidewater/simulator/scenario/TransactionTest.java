package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Holder;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that meet lost replies, rivals, takeovers and clean-up. */
class TransactionTest {
    private static final int SMALL = 3;
    private static final int STAGED = 20;
    private static final int PART_SECONDS = 60;

    @AutoClose
    final Story story = new Story(Story.hasty().partRetention(Duration.ofSeconds(PART_SECONDS)), 2);

    @ParameterizedTest
    @ValueSource(ints = {0, SMALL, STAGED})
    void aCommitWhoseReplyIsLostSucceedsThoughRivalsHaveCommittedSince(int rows) {
        Client job = story.newClient();
        Holder first = open(job);
        var unanswered = story.when(committing(), Fate.LANDS_UNANSWERED);
        CompletableFuture<Long> committed = first.commit(rows);
        story.until(() -> commits() == 1);
        job.host().pause();
        unanswered.lift();
        story.restartOwner();
        story.await(open().commit(1));
        story.await(open().commit(STAGED));
        assertThat(committed).isNotDone();

        job.host().wake();

        assertThat(story.await(committed)).isEqualTo(1);
        assertThat(story.rows()).isEqualTo(rows + 1 + STAGED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, SMALL, STAGED})
    void aFencedCommitFailsWhetherOrNotARivalHasUsedItsNumber(int rows) {
        Holder first = open();
        Holder second = open();
        Holder third = open();

        assertThat(failureOf(first.commit(rows))).isEqualTo(ErrorCode.TRANSACTION_FENCED);
        story.await(third.commit(1));
        assertThat(failureOf(second.commit(rows))).isEqualTo(ErrorCode.TRANSACTION_FENCED);
        assertThat(story.rows()).isEqualTo(1);
    }

    @Test
    void aHolderThatIsFencedWhileItsVersionIsStoredCommitsNothing() {
        Holder first = open();
        Batch rows = first.prepare(STAGED);
        Part part = story.await(first.stage(story.newClient(), rows, 0, STAGED));
        var version = story.hold(Story.uploading(ToyLake.METADATA_SUFFIX));
        CompletableFuture<Long> committed = first.commit(rows, List.of(part));
        story.untilHit(version);

        Holder second = open();
        version.lift();

        assertThat(failureOf(committed)).isEqualTo(ErrorCode.TRANSACTION_FENCED);
        assertThat(story.rows()).isZero();
        assertThat(story.await(second.commit(1))).isEqualTo(1);
    }

    @Test
    void aPartThatExpiresWhileItsVersionIsStoredIsNotCommitted() {
        Holder holder = open();
        Batch rows = holder.prepare(SMALL);
        Part part = story.await(holder.stage(story.newClient(), rows, 0, SMALL));
        story.pass(PART_SECONDS - 3);
        var version = story.hold(Story.uploading(ToyLake.METADATA_SUFFIX));
        CompletableFuture<Long> committed = holder.commit(rows, List.of(part));
        story.untilHit(version);

        story.until(() -> story.tablet(0).staged().isEmpty());
        version.lift();

        assertThat(failureOf(committed)).isEqualTo(ErrorCode.NO_SUCH_PART);
        assertThat(story.rows()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFastClockExpiresNoPartEarly(boolean storeTellsTheTime) {
        story.cluster.store().tellTheTime(storeTellsTheTime);
        Holder holder = open();
        story.await(holder.stage(story.newClient(), holder.prepare(SMALL), 0, SMALL));

        story.cluster.machines().forEach(machine -> machine.setClockError(Duration.ofHours(2)));
        story.pass(PART_SECONDS - 10);

        assertThat(story.tablet(0).staged().isEmpty()).isFalse();
        story.until(() -> story.tablet(0).staged().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWrongDateFromTheStoreExpiresNoPartEarly(boolean whileStaging) {
        story.cluster.store().setDateError(Duration.ofHours(whileStaging ? -2 : 0));
        story.pass(15);
        Holder holder = open();
        story.await(holder.stage(story.newClient(), holder.prepare(SMALL), 0, SMALL));

        story.cluster.store().setDateError(Duration.ofHours(whileStaging ? 0 : 2));
        story.pass(PART_SECONDS - 10);
        story.cluster.store().setDateError(Duration.ZERO);

        assertThat(story.tablet(0).staged().isEmpty()).isFalse();
    }

    @Test
    void aStagedCommitPublishesEarlierSmallOnesFirst() {
        Holder holder = open();
        story.await(holder.commit(SMALL));
        assertThat(story.rowsInBase()).isZero();

        story.await(holder.commit(STAGED));

        assertThat(story.rowsInBase()).isEqualTo(SMALL + STAGED);
    }

    @Test
    void aTasksPartOutlivesAReopenASchemaChangeASplitAndATakeover() {
        Holder first = open();
        Batch rows = first.prepare(STAGED);
        Part part = story.await(first.stage(story.newClient(), rows, 0, STAGED));

        open();
        story.await(story.client.addColumn(ORDERS));
        story.await(story.client
                .router()
                .call(new Call.SplitShard(
                        HashSpace.positionOf(ORDERS, 0), story.state().shard().name())));
        story.write(1);
        story.pass(5);
        story.restartOwner();

        assertThat(story.await(open().commit(rows, List.of(part)))).isEqualTo(1);
        assertThat(story.rows()).isEqualTo(STAGED + 1);
    }

    @Test
    void aBatchIsNotStagedUntilItsFilesAreStored() {
        Holder holder = open();
        var files = story.hold(Story.uploading(ToyLake.DATA_SUFFIX));
        CompletableFuture<Part> staged = holder.stage(story.newClient(), holder.prepare(SMALL), 0, SMALL);
        story.pass(5);
        assertThat(staged).isNotDone();

        files.lift();

        assertThat(story.await(staged).batches()).isEqualTo(1);
    }

    @Test
    void aKilledJobsOwnRowsGoAtItsNextRunAndATasksOnlyWhenTheyExpire() {
        Client job = story.newClient();
        Holder holder = open(job);
        story.await(holder.stage(job, holder.prepare(SMALL), 0, SMALL));
        story.await(holder.append(holder.prepare(STAGED), 0, STAGED));
        story.pass(10);
        assertThat(dataFiles()).isGreaterThan(1);
        job.host().kill();

        open();
        story.pass(20);
        assertThat(dataFiles()).isEqualTo(1);

        story.pass(PART_SECONDS);
        assertThat(dataFiles()).isZero();
    }

    @Test
    void lateCopiesOfOpensFenceNobody() {
        var sent = new ArrayList<Call<?>>();
        var tap = story.cluster.network().hold(request -> {
            request.calls().stream()
                    .filter(Call.OpenTransaction.class::isInstance)
                    .forEach(sent::add);
            return false;
        });
        open();
        open();
        tap.lift();
        Holder live = open();

        sent.forEach(late -> story.await(story.ask(story.owner(), late)));

        assertThat(sent).hasSizeGreaterThan(2);
        assertThat(story.await(live.commit(SMALL))).isEqualTo(1);
    }

    @Test
    void aSmallJobCostsTwoLogWritesAndNoOtherUpload() {
        try (var quiet = new Story(Story.hasty().packInterval(Duration.ofDays(1)), 1)) {
            quiet.await(Holder.open(quiet.cluster, quiet.client, ORDERS, "job").thenCompose(last -> last.commit(1)));
            quiet.pass(5);
            long before = quiet.state().position();
            var uploads =
                    quiet.when(request -> request.puts() && request.key().startsWith(Keys.UPLOADS), Fate.SUCCEEDS);

            quiet.await(Holder.open(quiet.cluster, quiet.newClient(), ORDERS, "job")
                    .thenCompose(next -> next.commit(SMALL)));

            assertThat(quiet.state().position() - before).isEqualTo(2);
            assertThat(uploads.hits()).isZero();
        }
    }

    private Holder open() {
        return open(story.newClient());
    }

    private Holder open(Client client) {
        return story.await(Holder.open(story.cluster, client, ORDERS, "job"));
    }

    private long commits() {
        return story.tablet(0).transactions().named("job").commits();
    }

    private long dataFiles() {
        return story.cluster.store().objects().keySet().stream()
                .filter(key -> key.endsWith(ToyLake.DATA_SUFFIX))
                .count();
    }

    private Predicate<StoreRequest> committing() {
        return story.logging(LogRecord.Append.class).or(story.logging(LogRecord.Published.class));
    }

    private ErrorCode failureOf(CompletableFuture<Long> commit) {
        Throwable failure = story.await(commit.handle((_, thrown) -> thrown));
        assertThat(failure).isNotNull();
        return TidewaterException.from(failure).code();
    }
}
