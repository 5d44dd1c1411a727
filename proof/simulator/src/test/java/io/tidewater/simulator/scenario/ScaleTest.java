package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What it costs a large cluster to watch itself. {@code -Dnodes=300} takes minutes. */
class ScaleTest {
    private static final int NODES = Integer.getInteger("nodes", 40);

    private static final int S3_READS_A_SECOND = 5_500;
    private static final int S3_WRITES_A_SECOND = 3_500;

    private final Story story = new Story(Settings.builder().shards(12), 32);
    private long pings;
    private long heartbeatReads;
    private long heartbeatWrites;

    @Test
    void clusterGrowsSurvivesAndShrinksWithinFixedRatesOfPingsAndHeartbeats() {
        countTraffic();
        story.write(5);
        while (story.cluster.machines().size() < NODES) {
            story.cluster.addMachine();
        }
        List<Machine> machines = story.cluster.machines();
        during("growing", status -> status.nodes().size() == NODES && status.settled());
        // Shards differ in width, so what is shared evenly is the hash space and not their number.
        Reply.Status grown = status();
        assertThat(grown.routes().size()).isLessThanOrEqualTo(NODES * 9 / 2);
        assertThat(grown.nodes())
                .allSatisfy(node -> assertThat(grown.routes().stream()
                                .filter(route -> node.address().equals(route.address()))
                                .mapToDouble(route -> (double) (route.end() - route.start()) / HashSpace.SIZE * NODES)
                                .sum())
                        .isBetween(0.75, 1.2));
        during("at rest", _ -> true);

        for (int i = 1; i + 1 < NODES; i += 2) {
            story.cluster
                    .network()
                    .cut(machines.get(i).address(), machines.get(i + 1).address());
        }
        long healAt = story.world.nowNanos() + Duration.ofSeconds(8).toNanos();
        during("with pairs cut from each other", _ -> {
            assertThat(story.await(
                            Futures.all(machines.stream().map(this::statusOf).toList())))
                    .as("nobody is taken for dead")
                    .flatMap(Reply.Status::silent)
                    .isEmpty();
            return story.world.nowNanos() >= healAt;
        });
        story.cluster.heal();
        during("healing", Reply.Status::settled);

        List<Machine> tenth = machines.subList(NODES - NODES / 10, NODES);
        tenth.forEach(Machine::pause);
        long frozenAt = story.world.nowNanos();
        Set<String> frozen = tenth.stream().map(Machine::address).collect(Collectors.toSet());
        story.until(() -> story.cluster.auditors().history().manifests().stream()
                .noneMatch(state -> frozen.contains(state.claim().address())));
        Duration replaced = Duration.ofNanos(story.world.nowNanos() - frozenAt);
        System.out.println("the frozen were replaced after " + replaced);
        assertThat(replaced).isLessThan(Duration.ofSeconds(3));
        story.pass(1);
        assertThat(machines.subList(0, NODES - tenth.size()))
                .as("those that do not watch the frozen have heard too")
                .allSatisfy(
                        node -> assertThat(story.await(statusOf(node)).silent()).containsAll(frozen));
        during("with a tenth frozen", status -> status.silent().size() == tenth.size() && allServed(status));
        tenth.forEach(Machine::kill);

        machines.subList(3, NODES - tenth.size()).forEach(Machine::stop);
        during("shrinking", status -> status.nodes().size() == 3 && status.settled());
        story.write(5);
        story.checkpoint();
        assertThat(story.rowsInBase()).isEqualTo(10);
    }

    private static boolean allServed(Reply.Status status) {
        return status.nodes().stream()
                        .flatMap(node -> node.shards().stream())
                        .filter(shard -> shard.serving())
                        .count()
                == status.routes().size();
    }

    private Reply.Status status() {
        return story.await(statusOf(story.cluster.machines().getFirst()));
    }

    private CompletableFuture<Reply.Status> statusOf(Machine machine) {
        return story.ask(machine, new Call.GetStatus()).thenApply(Reply.Status.class::cast);
    }

    /** Runs a second at a time, and holds each second to the limits. */
    private void during(String phase, Predicate<Reply.Status> over) {
        long mostPings = 0;
        long mostReads = 0;
        long mostWrites = 0;
        int seconds = 0;
        do {
            pings = heartbeatReads = heartbeatWrites = 0;
            story.pass(1);

            mostPings = Math.max(mostPings, pings / NODES);
            mostReads = Math.max(mostReads, heartbeatReads);
            mostWrites = Math.max(mostWrites, heartbeatWrites);
            assertThat(++seconds).as("seconds " + phase).isLessThan(200);
        } while (!over.test(status()));
        System.out.printf(
                "%s: %d s; in the worst second, %d pings a node, %d heartbeat reads and %d writes%n",
                phase, seconds, mostPings, mostReads, mostWrites);
        assertThat(mostPings).as("pings a node " + phase).isLessThan(150 + 3L * NODES);
        assertThat(mostReads).as("heartbeat reads " + phase).isLessThan(S3_READS_A_SECOND);
        assertThat(mostWrites).as("heartbeat writes " + phase).isLessThan(S3_WRITES_A_SECOND / 5);
    }

    private void countTraffic() {
        story.cluster.network().observe(new Network.Observer() {
            @Override
            public void arrived(Network.Request request) {
                pings += request.has(Call.Ping.class) ? 1 : 0;
            }
        });
        story.cluster.store().observe(new SimulatedStore.Observer() {
            @Override
            public void sent(StoreRequest request) {
                if (Keys.isHeartbeat(request.key())) {
                    heartbeatWrites += request.puts() ? 1 : 0;
                    heartbeatReads += request.puts() ? 0 : 1;
                }
            }
        });
    }
}
