package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store loses a log's newest objects. Each story puts them back, and nothing may have been written over them. */
class LostLogTest {
    @AutoClose
    final Story story = new Story(Story.hasty().packInterval(Duration.ofDays(1000)), 1);

    private final Map<String, byte[]> lost = new HashMap<>();

    @Test
    void nodesThatStartOnAShortLogRefuseItEvenAfterTheirHeartbeatsAreOverwritten() {
        long kept = writeTwice();
        story.cluster.machines().forEach(Machine::kill);
        loseAfter(kept);

        for (int restart = 0; restart < 2; restart++) {
            story.cluster.machines().forEach(Machine::kill);
            story.cluster.machines().forEach(Machine::start);
            assertRefusedWith("ends at position " + kept);
        }
        assertAllComesBack(10);
    }

    @Test
    void aCleanStopLeavesItsEvidenceToo() {
        long kept = writeTwice();
        story.cluster.machines().forEach(machine -> story.await(machine.stop()));
        loseAfter(kept);

        story.cluster.addMachine();
        assertRefusedWith("ends at position " + kept);
        assertAllComesBack(10);
    }

    /** The owner hands the shard to a node that stops before it has taken it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5, 10, 20, 50, 100, 200, 500})
    void soDoStopsThatFollowEachOtherClosely(int millis) {
        long kept = writeTwice();
        Machine owner = story.owner();
        var stops = new ArrayList<>(List.of(owner.stop()));
        story.world.runFor(Duration.ofMillis(millis));
        story.cluster.machines().stream().filter(other -> other != owner).forEach(other -> stops.add(other.stop()));
        stops.forEach(story::await);
        loseAfter(kept);

        story.cluster.addMachine();
        assertRefusedWith("ends at position " + kept);
        assertAllComesBack(10);
    }

    /** After the longer wait the shard's standby has followed its log, and holds the lost part in memory. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void noNodeAcknowledgesIntoABucketThatWasRestoredUnderIt(int seconds) {
        long kept = writeTwice();
        story.pass(seconds);
        loseAfter(kept);

        var reply = story.ask(
                story.owner(),
                new Call.Append(
                        ORDERS,
                        story.tablet(0).definition().id(),
                        0,
                        "none",
                        1,
                        0,
                        1,
                        0,
                        null,
                        RowFormat.NATIVE,
                        BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, 0, 0))));
        assertThat(story.await(reply)).extracting("code").isEqualTo(ErrorCode.MOVED);
        assertRefusedWith("is missing");
        assertAllComesBack(10);
    }

    @Test
    void anIdleOwnerDoesNotCoverTheLossWithASnapshot() {
        try (var idle = new Story()) {
            idle.write(5);
            // From the record that packs the rows on, so the read that is held is the one before their snapshot.
            var reads = idle.hold(request -> request.key().contains("/log/")
                    && request.verb() == StoreRequest.Verb.GET
                    && !idle.state().packReferences().packs().isEmpty());
            idle.until(() -> !idle.state().packReferences().packs().isEmpty());
            idle.pass(2);
            var log = new HashMap<>(idle.cluster.store().objects());
            log.keySet().removeIf(key -> !key.contains("/log/"));
            idle.cluster.store().direct().delete(List.copyOf(log.keySet()));
            long snapshots = idle.count(Counters.Count.SNAPSHOTS);
            reads.lift();
            idle.pass(5);

            assertThat(idle.count(Counters.Count.SNAPSHOTS)).isEqualTo(snapshots);
            log.forEach(idle.cluster.store().direct()::put);
        }
    }

    @Test
    void theHeartbeatOfANodeOfFormatOneShowsAShortLogToo() {
        long kept = writeTwice();
        new OldNode(story, 1);
        loseAfter(kept);

        story.cluster.machines().forEach(Machine::start);

        assertRefusedWith("ends at position " + kept);
        assertAllComesBack(10);
    }

    /** Gives the position between the writes. */
    private long writeTwice() {
        story.write(5);
        long between = story.state().position();
        story.write(5);
        story.pass(5);
        return between;
    }

    private void loseAfter(long kept) {
        for (long position = kept + 1; position <= story.state().position(); position++) {
            String key = story.state().keyAt(position);
            lost.put(key, story.cluster.store().objects().get(key));
            story.cluster.store().direct().delete(List.of(key));
        }
    }

    private void assertRefusedWith(String cause) {
        story.pass(15);
        assertThat(story.cluster.machines().stream()
                        .filter(machine -> !machine.host().dead())
                        .map(machine -> (Reply.Status) story.await(story.ask(machine, new Call.GetStatus()))))
                .flatMap(Reply.Status::nodes)
                .flatMap(NodeStatus::shards)
                .isNotEmpty()
                .allSatisfy(shard -> {
                    assertThat(shard.serving()).isFalse();
                    assertThat(shard.problem()).contains(cause);
                });
    }

    private void assertAllComesBack(int rows) {
        lost.forEach(story.cluster.store().direct()::put);
        story.pass(5);
        assertThat(story.rows()).isEqualTo(rows);
    }
}
