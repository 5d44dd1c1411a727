package io.tidewater.simulator.cluster;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.repair.loss.Repair;
import io.tidewater.repair.loss.TrashReview;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import io.tidewater.store.Bucket;
import io.tidewater.store.RetryingStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The store loses some of a log's objects, and an operator runs the real {@code accept-loss}. Every node stands
 * still for that, but none is stopped, and what they have sent may land afterwards.
 */
public final class LostLog {
    private static final Duration OPERATORS_TIME = Duration.ofSeconds(2);

    private final Cluster cluster;
    private final World world;

    public LostLog(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
    }

    /**
     * Loses the positions after {@code kept} through {@code last}, and leaves a mark to show that the log reached {@code
     * shown}. If the command would leave a table unreadable, or refuses, nothing has happened.
     *
     * @return whether the loss was accepted
     */
    public boolean accept(ShardId shard, long kept, long last, long shown) {
        Bucket bucket = cluster.store().seenByCommands();
        Map<String, byte[]> before = Map.copyOf(cluster.store().objects());
        bucket.delete(LongStream.rangeClosed(kept + 1, last)
                .mapToObj(position -> cluster.auditors().history().keyAt(shard, position))
                .toList());
        bucket.put(Keys.mark(shard.name(), shown), new byte[0]);

        try (var timers = new ThreadScheduler("accept-loss", Throwable::printStackTrace)) {
            var store = new RetryingStore(bucket, timers);
            var repair = new Repair(
                    store,
                    new ToyLake(store, Runnable::run, _ -> false),
                    Host.FIRST_WALL_MILLIS + world.nowNanos() / 1_000_000);
            Repair.Plan plan = repair.plan();
            if (plan.unreadable().isEmpty()) {
                repair.accept(plan);
                world.note(() -> "== positions " + (kept + 1) + " to " + last + " of " + shard + " are lost: " + plan);
                cluster.auditors().accepted(plan, shard, kept);
                world.leap(OPERATORS_TIME);
                admitNewStreams();
                return true;
            }
        } catch (TrashReview.DeletionUnderWay refusal) {
            world.coverage().count("accept-loss was refused for a deletion under way");
        }
        bucket.delete(List.copyOf(cluster.store().objects().keySet()));
        before.forEach(bucket::put);
        return false;
    }

    /** The calls that would delete the streams which stand for those that a tablet has forgotten. */
    List<Call.DeleteStream> standIns() {
        return cluster.auditors().history().manifests().stream()
                .flatMap(state -> state.tablets().stream())
                .filter(tablet -> !tablet.isDropped())
                .flatMap(LostLog::standInsOf)
                .toList();
    }

    private static Stream<Call.DeleteStream> standInsOf(Tablet tablet) {
        return tablet.streams().states().stream()
                .filter(stream -> stream.name().startsWith("lost-streams-"))
                .map(stream -> new Call.DeleteStream(
                        tablet.ref().table(), tablet.definition().id(), tablet.index(), stream.name(), stream.token()));
    }

    private void admitNewStreams() {
        standIns()
                .forEach(call -> cluster.auditors()
                        .ledger()
                        .losses()
                        .shutUntil(
                                call.table(),
                                new Client(cluster, "operator").router().call(call)));
    }
}
