package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Reply.Progress.State;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Network;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints of a table with two tablets in two shards: when they may end, and that they do. */
class CheckpointTest {
    @AutoClose
    final Story story = new Story(Story.hasty().shards(2).mergeAge(Duration.ofMinutes(2)), 2);

    /** Enough streams that both tablets get rows. */
    void writeTenRows() {
        for (int streams = 0; streams < 10; streams++) {
            story.write(1);
        }
        assertThat(List.of(story.tablet(0), story.tablet(1)))
                .allMatch(tablet -> tablet.generations().openBytes() > 0);
    }

    /** A quick checkpoint gets its receipt with its seal. This one's passes take long enough for its client to send watches. */
    void slowDownPasses() {
        var uploads = story.hold(uploading(ToyLake.DATA_SUFFIX));
        story.pass(2);
        uploads.lift();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReceiptTellsWhatThePassesOfBothTabletsTook(boolean slowStore) {
        writeTenRows();
        var checkpoint = story.client.checkpoint(ORDERS);
        if (slowStore) {
            slowDownPasses();
        }
        CheckpointWork work = story.await(checkpoint).work();

        assertThat(work.files()).isGreaterThanOrEqualTo(2);
        assertThat(work.bytes()).isPositive();
        assertThat(work.queuedMillis()).isBetween(0L, 500L);
        assertThat(work.encodingMillis() + work.uploadingMillis() > 1000).isEqualTo(slowStore);
        assertThat(story.await(story.client.checkpoint(ORDERS)).work())
                .as("with nothing to merge")
                .isNull();

        story.writeTo(1, 1);
        assertThat(story.await(story.client.checkpoint(ORDERS)).work().files()).isEqualTo(1);
    }

    static Stream<Named<Function<Receipt, List<Reply>>>> falseReplies() {
        return Stream.of(
                Named.of("empty", _ -> List.of()),
                Named.of("of another kind", _ -> List.of(new Reply.Done())),
                Named.of("done, without a receipt", _ -> List.of(new Reply.Progress(State.DONE, 0, null, null))),
                Named.of("stale", old -> done(old, old.tableId(), old.published())),
                Named.of("lacking a tablet", old -> done(old, old.tableId(), List.of(9L))),
                Named.of("for an earlier table of the name", old -> done(old, "another id", List.of(9L, 9L))));
    }

    static List<Reply> done(Receipt old, String tableId, List<Long> published) {
        var receipt = new Receipt(
                old.table(),
                tableId,
                old.metadataLocation(),
                old.snapshotId(),
                old.readableUntilMillis(),
                published,
                old.position());
        return List.of(new Reply.Progress(State.DONE, 0, null, receipt));
    }

    @ParameterizedTest
    @MethodSource("falseReplies")
    void replyWithoutPositiveProofIsNoSuccess(Function<Receipt, List<Reply>> forgery) {
        Receipt before = story.await(story.client.checkpoint(ORDERS));
        writeTenRows();
        var forged = story.cluster
                .network()
                .forge(
                        request -> request.has(Call.Watch.class),
                        replies -> forgery.apply(before).stream()
                                .flatMap(reply -> Collections.nCopies(replies.size(), reply).stream())
                                .toList());

        var checkpoint = story.client.checkpoint(ORDERS);
        slowDownPasses();
        story.pass(30);

        assertThat(forged.hits()).isPositive();
        assertThat(checkpoint.state()).isNotEqualTo(CompletableFuture.State.SUCCESS);
    }

    @ParameterizedTest
    @MethodSource("falseReplies")
    void sealsAnswerWithoutPositiveProofIsNoSuccess(Function<Receipt, List<Reply>> forgery) {
        Receipt forgedReceipt = forgery.apply(story.await(story.client.checkpoint(ORDERS))).stream()
                .flatMap(reply -> Stream.ofNullable(reply instanceof Reply.Progress done ? done.receipt() : null))
                .findAny()
                .orElse(null);
        writeTenRows();
        story.hold(uploading(ToyLake.DATA_SUFFIX));
        var forged = story.cluster
                .network()
                .forge(
                        request ->
                                request.has(Call.Seal.class) && request.sender().equals(story.client.host()),
                        replies -> replies.stream()
                                .map(reply -> reply instanceof Reply.Sealed seal
                                        ? new Reply.Sealed(
                                                seal.tableId(),
                                                seal.tablets(),
                                                seal.generation(),
                                                forgedReceipt,
                                                seal.origin(),
                                                seal.generations())
                                        : reply)
                                .toList());

        var checkpoint = story.client.checkpoint(ORDERS);
        story.pass(30);

        assertThat(forged.hits()).isPositive();
        assertThat(checkpoint.state()).isNotEqualTo(CompletableFuture.State.SUCCESS);
    }

    @Test
    void checkpointEndsAndSealsOnceWhileWritesNeverPause() {
        Client.Writer writer = story.open("firehose");
        story.await(writer.append(50));
        long seals = story.count(Count.SEALS);

        var checkpoint = story.newClient().checkpoint(ORDERS);
        for (int millis = 0; millis < 1000 && !checkpoint.isDone(); millis++) {
            writer.append(50);
            story.world.runFor(Duration.ofMillis(1));
        }

        assertThat(checkpoint).isCompleted();
        assertThat(story.count(Count.SEALS) - seals)
                .as("one seal for each tablet")
                .isEqualTo(2);
    }

    @Test
    void checkpointWithNothingToSealWaitsForAnEarlierSealsMerge() {
        writeTenRows();
        var upload = story.hold(uploading(ToyLake.DATA_SUFFIX));
        story.client.checkpoint(ORDERS);
        story.untilHit(upload);

        var second = story.newClient().checkpoint(ORDERS);
        story.pass(20);
        assertThat(second).isNotDone();
        upload.lift();

        assertThat(story.await(second).published()).containsExactly(1L, 1L);
    }

    @Test
    void checkpointWaitsForTheTabletAwayFromTheHome() {
        writeTenRows();
        String away =
                story.cluster.auditors().history().manifestOf(ORDERS, 1).shard().name();
        var upload =
                story.hold(uploading(ToyLake.DATA_SUFFIX).and(put -> put.key().contains("-" + away + "-")));

        var checkpoint = story.client.checkpoint(ORDERS);
        story.until(() -> story.tablet(0).home().published().getFirst() == 1);
        story.pass(20);
        assertThat(checkpoint).isNotDone();
        upload.lift();

        assertThat(story.await(checkpoint).published()).containsExactly(1L, 1L);
    }

    @Test
    void aTabletKeepsItsMergeUntilTheHomeHasPublishedIt() {
        writeTenRows();
        var version = story.hold(uploading(ToyLake.METADATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(version);
        story.pass(3);

        assertThat(story.tablet(1).generations().merges()).hasSize(1);
        version.lift();
        story.await(checkpoint);
    }

    @Test
    void checkpointFinishesOnItsFirstTicketThoughEachOwnerDiesBeforeCommitting() {
        writeTenRows();
        var commits = story.hold(story.logging(LogRecord.Published.class));
        var ticket = new CompletableFuture<List<Long>>();
        var checkpoint = story.client.checkpoint(ORDERS, new CheckpointListener() {
            @Override
            public void sealed(Ticket sealed) {
                ticket.complete(sealed.generations());
            }
        });
        story.await(ticket);
        var seals = story.cluster.network().hold(request -> request.has(Call.Seal.class));

        for (int restarts = 0; restarts < 4; restarts++) {
            story.pass(20);
            story.restartOwner();
        }
        assertThat(checkpoint).isNotDone();
        commits.lift();

        assertThat(story.await(checkpoint).published()).isEqualTo(ticket.join());
        assertThat(seals.hits()).isZero();
    }

    @ParameterizedTest(name = "as its call {0} arrives")
    @ValueSource(ints = {1, 2, 3})
    void clientKilledAtAnyStepOfACheckpointLeavesNothingBehind(int step) {
        writeTenRows();
        Client doomed = story.newClient();
        var calls = new AtomicInteger();
        story.cluster.network().observe(new Network.Observer() {
            @Override
            public void arrived(Network.Request request) {
                if (request.sender().equals(doomed.host()) && calls.addAndGet(stepsIn(request)) >= step) {
                    doomed.host().kill();
                }
            }
        });

        var abandoned = doomed.checkpoint(ORDERS);
        slowDownPasses();
        story.until(doomed.host()::dead);
        story.pass(180);

        assertThat(abandoned).isNotDone();
        assertThat(story.rowsInBase()).isEqualTo(10);
        assertThat(story.cluster.auditors().garbage()).isEmpty();
        assertThat(story.await(story.client.router().ask(new Call.GetStatus())).nodes())
                .extracting(NodeStatus::pool)
                .allMatch(pool -> pool.equals(new NodeStatus.PoolStatus(pool.workers(), 0, 0, 0, 0, 0)));
        story.pass(60);
        var writes = story.hold(request -> request.puts() && !Keys.isHeartbeat(request.key()));
        story.pass(60);
        assertThat(writes.hits()).as("writes by an idle cluster").isZero();
    }

    static int stepsIn(Network.Request request) {
        return (int) request.calls().stream()
                .filter(call -> call instanceof Call.Seal || call instanceof Call.Watch)
                .count();
    }
}
