package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.Activity;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StatsTest {
    @AutoClose
    final Story story = new Story(Story.hasty().shards(6), 4);

    @Test
    void eachRowCountsOnceAtEveryStepToTheBaseTable() {
        IntStream.range(0, 4).forEach(tablet -> story.writeTo(tablet, 5));
        assertRows(20, 20);

        var version = story.hold(uploading(ToyLake.METADATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.until(() -> story.count(Counters.Count.PASSES) >= 3);
        assertRows(20, 20);

        version.lift();
        var looks = new ArrayList<CompletableFuture<Reply.Stats>>();
        while (!checkpoint.isDone()) {
            looks.add(story.client.router().call(new Call.TableStats(ORDERS)));
            story.world.runFor(Duration.ofMillis(2));
        }
        assertThat(story.await(Futures.all(looks)))
                .extracting(Reply.Stats::rows)
                .containsOnly(20L);
        assertRows(20, 0);
        assertThat(stats().activity().behindMillis()).isZero();
    }

    @Test
    void aVersionThatGoesWhileItsOwnerStandsStillIsNoDamage() {
        story.write(5);
        story.checkpoint();
        story.pass(5);
        Machine old = story.owner();
        String key = story.tablet(0).home().base().metadataKey();
        var read = story.hold(Story.sentBy(old).and(request -> request.key().equals(key)));
        var asked = story.ask(old, new Call.TableStats(ORDERS));
        story.untilHit(read);

        story.freezeOwner();
        story.write(5);
        story.checkpoint();
        story.until(() -> !story.cluster.store().objects().containsKey(key));
        // Or it might first learn that it has lost the shard.
        story.estrange(old);
        story.hold(Story.sentBy(old).and(request -> !request.key().equals(key)));
        read.lift();
        old.wake();
        story.pass(1);
        story.cluster.heal();

        assertThat(story.await(asked))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.MOVED));
    }

    @Test
    void theRateIsThatOfTheLastHalfMinuteAndAnIdleTableIsNotVisited() {
        var writer = story.open("steady");
        for (int second = 0; second < 70; second++) {
            var stored = writer.append(10);
            story.pass(1);
            assertThat(stored).isCompleted();
        }
        assertThat(stats().activity().rowsPerSecond()).isBetween(9.5, 10.5);

        story.checkpoint();
        story.pass(61);

        assertThat(stats().activity().rowsPerSecond()).isZero();
        long now = Objects.requireNonNull(stats().activity().lastWriteMillis()) + 61_000;
        for (int tablet = 0; tablet < 4; tablet++) {
            assertThat(story.cluster
                            .auditors()
                            .history()
                            .manifestOf(ORDERS, tablet)
                            .active()
                            .at(now))
                    .isEmpty();
        }
    }

    @Test
    void theLastWriteAndTheBacklogOutliveTheLogAndEveryNode() {
        assertThat(stats().activity().lastWriteMillis()).isNull();
        story.cleanUp();
        Long written = stats().activity().lastWriteMillis();

        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);

        assertThat(stats().activity().lastWriteMillis()).isNotNull().isEqualTo(written);
        assertThat(top().tables().stalest()).extracting(Activity::name).containsExactly("shop.orders");
    }

    @Test
    void topAddsUpTabletsAndNamespacesAcrossShards() {
        IntStream.range(0, 4).forEach(tablet -> story.writeTo(tablet, 10));
        for (int i = 1; i <= 3; i++) {
            var table = new TableName("ads", "t" + i);
            story.await(story.client.createTable(table, 1));
            story.await(story.await(story.client.open(table, "s")).append(20 + 5 * i));
        }

        Reply.Top top = top();

        assertThat(top.tables().busiest()).extracting(Activity::name).containsExactly("shop.orders", "ads.t3");
        assertThat(top.tables().stalest()).extracting(Activity::name).containsExactly("shop.orders", "ads.t1");
        assertThat(top.namespaces().busiest()).extracting(Activity::pendingRows).containsExactly(90L, 40L);
        assertThat(story.await(story.client.router().ask(new Call.Top(List.of("shop"), 9)))
                        .tables()
                        .members())
                .extracting(Activity::name)
                .containsExactly("shop.orders");
    }

    @Test
    void aStuckCheckpointIsNamedWhileItWaitsAndAfterwards() {
        story.write(5);
        var version = story.hold(uploading(ToyLake.METADATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.pass(25);
        assertThat(top().tables().slowest().getFirst().checkpointMillis()).isBetween(24_000L, 26_000L);

        version.lift();
        story.await(checkpoint);
        long waited = stats().activity().checkpointMillis();
        story.pass(5);
        assertThat(top().namespaces().slowest().getFirst().checkpointMillis())
                .isGreaterThan(24_000)
                .isEqualTo(waited);

        IntStream.range(0, 4).forEach(tablet -> story.writeTo(tablet, 1));
        story.checkpoint();
        assertThat(stats().activity().checkpointMillis()).isLessThan(2_000);
    }

    @Test
    void topNamesTheShardsThatDoNotAnswer() {
        story.writeTo(0, 5);
        Machine owner = story.owner();
        story.hold(StoreRequest::puts);
        owner.kill();

        var top = (Reply.Top) story.await(story.ask(story.peersOf(owner).getFirst(), new Call.Top(null, 5)));

        assertThat(top.unanswered()).contains(story.state().shard().name()).hasSizeLessThan(6);
    }

    private void assertRows(long all, long pending) {
        Reply.Stats stats = stats();
        assertThat(List.of(stats.rows(), stats.activity().pendingRows())).containsExactly(all, pending);
    }

    private Reply.Stats stats() {
        return story.await(story.client.router().call(new Call.TableStats(ORDERS)));
    }

    private Reply.Top top() {
        return story.await(story.client.router().ask(new Call.Top(null, 2)));
    }
}
