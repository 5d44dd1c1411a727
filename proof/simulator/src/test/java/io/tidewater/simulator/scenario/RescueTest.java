package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import io.tidewater.simulator.world.StoreRequest;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node takes the shards of living peers one peer at a time, which must leave none of them waiting for long. */
class RescueTest {
    private static final int SHARDS = 30;

    @AutoClose
    private final Story story = new Story(Story.hasty().shards(SHARDS), 1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void takeoversThatWaitForABucketThatIsDownHoldUpNoneInTheOther(int down) {
        int up = 1 - down;
        story.cluster.addMachine();
        story.cluster.addMachine();
        story.pass(30);
        Machine rescuer = story.cluster.machines().getFirst();
        List<Machine> stranded = story.peersOf(rescuer);
        assertThat(stranded)
                .filteredOn(peer ->
                        !servedIn(up, peer).isEmpty() && !servedIn(down, peer).isEmpty())
                .hasSizeGreaterThan(1);
        List<String> reachable = story.cluster.machines().stream()
                .flatMap(machine -> servedIn(up, machine).stream())
                .toList();

        SimulatedStore store = story.cluster.store();
        store.cutBucket(down, Cut.EVERYTHING, story.cluster.addresses(), Fate.VANISHES);
        store.cutBucket(
                up, Cut.EVERYTHING, stranded.stream().map(Machine::address).toList(), Fate.VANISHES);
        story.pass(10);

        assertThat(servedIn(up, rescuer)).containsExactlyInAnyOrderElementsOf(reachable);
    }

    @Test
    void aClaimThatTheStoreRefusesHoldsUpNoOtherNodesShards() {
        assertSecondNodeIsRescued(inFirstLogs -> story.when(inFirstLogs.and(StoreRequest::puts), Fate.FAILS));
    }

    @Test
    void norDoesALogWhoseReadsHang() {
        assertSecondNodeIsRescued(inFirstLogs -> story.hold(inFirstLogs.and(request -> !request.puts())));
    }

    /** Two nodes lose the store in turn, and the logs of the first are spoilt for everyone. */
    private void assertSecondNodeIsRescued(Consumer<Predicate<StoreRequest>> spoil) {
        story.pass(30);
        List<Machine> byShards = story.cluster.machines().stream()
                .sorted(Comparator.comparingInt(machine -> servedIn(0, machine).size()))
                .toList();
        assertThat(byShards).hasSize(3);
        Machine rescuer = byShards.get(0);
        Machine second = byShards.get(1);
        Machine first = byShards.get(2);
        List<String> sound = servedIn(0, second);
        List<String> logs = servedIn(0, first).stream()
                .map(shard -> Keys.logOf(ShardId.parse(shard, SHARDS)))
                .toList();
        assertThat(sound).isNotEmpty();
        assertThat(logs).hasSizeGreaterThan(1);

        spoil.accept(request -> logs.stream().anyMatch(request.key()::startsWith));
        story.cluster.store().cutOff(first.address());
        story.pass(10);
        story.cluster.store().cutOff(second.address());
        story.pass(10);

        assertThat(servedIn(0, rescuer)).containsAll(sound);
    }

    private List<String> servedIn(int bucket, Machine machine) {
        return ((Reply.Status) story.await(story.ask(machine, new Call.GetStatus())))
                .nodes().stream()
                        .filter(node -> node.address().equals(machine.address()))
                        .flatMap(node -> node.shards().stream())
                        .filter(ShardStatus::serving)
                        .map(ShardStatus::id)
                        .filter(shard -> bucketOf(shard) == bucket)
                        .toList();
    }

    private static int bucketOf(String shard) {
        return ShardStriping.INSTANCE.stripeOf(Keys.logOf(ShardId.parse(shard, SHARDS)), SimulatedStore.STRIPES);
    }
}
