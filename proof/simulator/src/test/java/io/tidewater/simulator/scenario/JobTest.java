package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.JobCopy;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Rule;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A job with two outputs, which meets deaths, rivals, drops and the expiry of its parts. */
class JobTest {
    private static final TableName DETAIL = new TableName("shop", "detail");
    private static final TableName SUMMARY = new TableName("shop", "summary");
    private static final List<TableName> OUTPUTS = List.of(DETAIL, SUMMARY);
    private static final JobName JOB = new JobName("shop", "enrich");
    private static final int PART_SECONDS = 20;

    @AutoClose
    final Story story = new Story(Story.hasty().shards(8).partRetention(Duration.ofSeconds(PART_SECONDS)), 1);

    JobTest() {
        OUTPUTS.forEach(table -> story.await(story.client.createTable(table, 1)));
        story.writeTo(0, 1);
    }

    @Test
    void theNodesFinishACommitWhoseJobAndNodeHaveDiedHoweverOldItsPartsGet() {
        Client dying = story.newClient();
        var version = holdVersionOf(SUMMARY);
        open(dying).commit(OUTPUTS, 3);
        story.untilHit(version);
        dying.host().kill();
        Machine home = story.cluster.ownerOf(JobName.recordsOf("shop"), 0).orElseThrow();
        home.kill();
        story.pass(3 * PART_SECONDS);
        assertThat(List.of(rowsIn(DETAIL), rowsIn(SUMMARY))).containsExactly(3, 0);
        assertThat(story.await(JobCopy.libraryOf(story.client).describe(JOB)).outputs())
                .extracting(JobState.Output::finishing)
                .containsExactly(false, true);

        version.lift();
        story.pass(5);

        assertThat(rowsIn(SUMMARY)).isEqualTo(3);
    }

    @Test
    void theNextOpeningWaitsUntilTheLastCommitIsFinished() {
        var version = holdVersionOf(SUMMARY);
        CompletableFuture<Long> first = open(story.newClient()).commit(OUTPUTS, 3);
        story.untilHit(version);
        CompletableFuture<JobCopy> second = JobCopy.open(story.cluster, story.newClient(), "enrich", List.of(ORDERS));
        story.pass(5);
        assertThat(second).isNotDone();

        version.lift();

        assertThat(story.await(first)).isEqualTo(1);
        assertThat(story.await(story.await(second).commit(OUTPUTS, 2))).isEqualTo(2);
        assertThat(List.of(rowsIn(DETAIL), rowsIn(SUMMARY))).containsExactly(5, 5);
    }

    @Test
    void aRunIsNotGivenAReceiptFromBeforeItsForerunnersCommit() {
        Client second = story.newClient();
        var late = story.cluster.network().hold(request -> request.has(Call.OpenJob.class));
        var opening = JobCopy.libraryOf(second).open("enrich", List.of(ORDERS));
        story.untilHit(late);
        late.stopMatching();
        story.until(() -> story.tablet(0).generations().retiredThrough() == 1);
        story.writeTo(0, 1);
        story.await(open(story.newClient()).commit(OUTPUTS, 3));

        late.lift();

        var run = story.await(opening);
        assertThat(run.receipts().getFirst().position()).isEqualTo(run.state().positionIn(ORDERS));
    }

    @Test
    void aNewOwnerFinishesACommitThatNobodyAsksAbout() {
        Client dying = story.newClient();
        var decision = story.when(story.logging(LogRecord.Decide.class), Fate.LANDS_UNANSWERED);
        open(dying).commit(OUTPUTS, 3);
        story.untilHit(decision);
        dying.host().kill();
        story.cluster.ownerOf(JobName.recordsOf("shop"), 0).orElseThrow().kill();
        decision.lift();

        story.pass(PART_SECONDS / 2);

        assertThat(List.of(rowsIn(DETAIL), rowsIn(SUMMARY))).containsExactly(3, 3);
    }

    @Test
    void aFencedCopysLateReservationCannotOustThatOfItsSuccessor() {
        JobCopy first = open(story.newClient());
        var late = story.cluster
                .network()
                .hold(request -> request.calls().stream()
                        .anyMatch(call -> call instanceof Call.ReserveParts reserve
                                && reserve.token() == first.state().token()));
        CompletableFuture<Long> fenced = first.commit(List.of(SUMMARY), 1);
        story.untilHit(late);
        var version = holdVersionOf(SUMMARY);
        CompletableFuture<Long> successor = open(story.newClient()).commit(OUTPUTS, 3);
        story.untilHit(version);

        late.lift();
        story.pass(3);
        version.lift();

        assertThat(story.await(successor)).isEqualTo(1);
        assertThatThrownBy(() -> story.await(fenced)).hasMessageContaining("opened");
        assertThat(rowsIn(SUMMARY)).isEqualTo(3);
    }

    @Test
    void aCopyThatIsFencedAfterItHasReservedCommitsNothing() {
        var late = story.cluster.network().hold(request -> request.has(Call.ReserveParts.class));
        CompletableFuture<Long> fenced = open(story.newClient()).commit(OUTPUTS, 3);
        story.untilHit(late);
        open(story.newClient());

        late.lift();

        assertThatThrownBy(() -> story.await(fenced)).hasMessageContaining("opened");
        assertThat(List.of(rowsIn(DETAIL), rowsIn(SUMMARY))).containsExactly(0, 0);
    }

    /** Only a program that makes its own calls can try this. The outputs would take the new parts for those that they have committed. */
    @Test
    void aCopyCommitsOnlyOnce() {
        JobCopy copy = open(story.client);
        story.await(copy.commit(OUTPUTS, 3));

        var second =
                story.client.router().call(new Call.CommitJob(JOB, copy.state().token(), 2, List.of(), List.of()));

        assertThatThrownBy(() -> story.await(second)).hasMessageContaining("commits once each time it is opened");
    }

    @Test
    void anOutputThatWasMadeAgainStopsTheJobUntilItIsForgotten() {
        story.await(open(story.client).commit(OUTPUTS, 2));
        story.await(story.client.drop(SUMMARY));
        story.await(story.client.createTable(SUMMARY, 1));

        assertThatThrownBy(() -> story.await(open(story.client).commit(OUTPUTS, 1)))
                .hasMessageContaining("tidewater job forget shop.enrich shop.summary");
        assertThat(List.of(rowsIn(DETAIL), rowsIn(SUMMARY))).containsExactly(2, 0);

        // Nobody runs the job again, and the story's end requires the rows that it had reserved to be deleted.
        story.await(JobCopy.libraryOf(story.client).forget(JOB, SUMMARY));
        assertThat(story.await(JobCopy.libraryOf(story.client).describe(JOB)).outputs())
                .extracting(JobState.Output::table)
                .containsExactly(DETAIL);
    }

    @Test
    void aPartThatHasExpiredFailsTheWholeCommit() {
        var commit = story.await(open(story.client).stage(OUTPUTS, 2));
        story.pass(2 * PART_SECONDS);

        assertThatThrownBy(() -> story.await(commit.get())).hasMessageContaining("has no staged part");
        assertThat(open(story.client).state().commits()).isZero();
    }

    private JobCopy open(Client client) {
        return story.await(JobCopy.open(story.cluster, client, "enrich", List.of(ORDERS)));
    }

    private Rule<StoreRequest, Fate> holdVersionOf(TableName table) {
        String folders = TableFolders.of(
                        story.cluster.auditors().history().tablet(table, 0).definition())
                .stem();
        return story.hold(Story.uploading(ToyLake.METADATA_SUFFIX)
                .and(request -> request.key().startsWith(folders)));
    }

    private int rowsIn(TableName table) {
        return story.await(story.client.scan(table, false));
    }
}
