package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.table.Namespaces;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateLimitTest {
    private static final RateLimit LIMIT = new RateLimit(100L, null);

    @AutoClose
    final Story story = new Story(Story.hasty().shards(6), 1);

    private final Namespaces namespaces = new Namespaces(story.client.router(), story.client.host());
    private final Map<TableName, Integer> stored = new TreeMap<>();
    private boolean stopped;

    @AfterEach
    void stopWriting() {
        stopped = true;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 12})
    void theClusterStoresTheLimitHoweverTheTablesLie(int tables) {
        story.await(namespaces.limit("ads", LIMIT));
        flood(tables);
        long moves = story.count(Counters.Count.TAKEOVERS);

        assertThat(rowsPerSecond(60)).isBetween(90.0, 110.0);

        assertThat(stored.values()).hasSize(tables).allMatch(rows -> rows > 6000 / tables / 4);
        assertThat(story.count(Counters.Count.TAKEOVERS))
                .as("no node was taken to be slow")
                .isEqualTo(moves);
        assertHealthy();
        var other = story.open("other").append(60);
        story.world.runFor(Duration.ofMillis(400));
        assertThat(other).as("another namespace's append").isCompleted();

        story.await(namespaces.limit("ads", null));
        assertThat(rowsPerSecond(2)).isGreaterThan(200);
    }

    @Test
    void aLongWaitLosesNothingAndIsNoFault() {
        story.await(namespaces.limit("shop", new RateLimit(1L, null)));
        var writer = story.open("s");
        story.await(writer.append(60));

        var next = writer.append(1);
        story.pass(55);
        assertThat(next).isNotDone();
        assertHealthy();

        story.await(next);
        assertThat(story.rows()).isEqualTo(61);
    }

    @Test
    void theLimitHoldsWhileEachNodeIsKilledInTurn() {
        story.await(namespaces.limit("ads", LIMIT));
        flood(12);
        for (Machine machine : story.cluster.machines()) {
            machine.kill();
            assertThat(rowsPerSecond(40)).isBetween(80.0, 120.0);
            machine.start();
            story.pass(5);
        }
    }

    @Test
    void aChangeReachesEveryShardThoughItsCallerAndItsNodeAreGone() {
        Machine decider = story.cluster.machines().stream()
                .filter(machine ->
                        story.await(story.ask(machine, new Call.DescribeNamespace("ads"))) instanceof Reply.Namespace)
                .findFirst()
                .orElseThrow();
        story.cluster
                .network()
                .hold(request -> request.calls().stream().anyMatch(Call.InstallNamespace.class::isInstance));
        var _ = story.ask(decider, new Call.LimitNamespace("ads", 0, LIMIT));
        story.until(() -> limits().contains(LIMIT));
        assertThat(limits()).containsNull();

        decider.kill();
        story.cluster.heal();

        story.until(() -> limits().stream().allMatch(LIMIT::equals));
    }

    @Test
    void aLateCopyOfAChangeUndoesNothingAndASplitKeepsTheRules() {
        var first = new Call.LimitNamespace("ads", 0, new RateLimit(1L, 1L));
        story.await(story.client.router().call(first));
        story.await(namespaces.limit("ads", LIMIT));

        var late = story.client.router().call(first);
        story.await(story.client.router().call(new Call.SplitShard(0, "000")));
        story.until(late::isDone);

        assertThat(late).isCompletedExceptionally();
        assertThat(story.await(namespaces.describe("ads")).limit()).isEqualTo(LIMIT);
        assertThat(limits()).containsOnly(LIMIT);
    }

    private List<@Nullable RateLimit> limits() {
        return story.cluster.auditors().history().manifests().stream()
                .<@Nullable RateLimit>map(state -> state.rulesOf("ads").limit())
                .toList();
    }

    private void assertHealthy() {
        for (NodeStatus node :
                story.await(story.client.router().ask(new Call.GetStatus())).nodes()) {
            assertThat(node.stalled().count()).isZero();
            assertThat(node.shards()).allMatch(shard -> shard.problem() == null);
        }
    }

    /** Each table is written through every node. */
    private void flood(int tables) {
        var clients = story.cluster.machines().stream()
                .map(machine -> {
                    Client client = story.newClient();
                    story.confine(client, machine);
                    return client;
                })
                .toList();
        for (int i = 0; i < tables; i++) {
            var table = new TableName("ads", "t" + i);
            story.await(story.client.createTable(table, 1));
            for (int job = 0; job < Math.max(3, 12 / tables); job++) {
                keepWriting(story.await(clients.get(job % 3).open(table, "job-" + job)));
            }
        }
        story.pass(5);
    }

    private void keepWriting(Client.Writer writer) {
        if (!stopped) {
            var _ = writer.append(30).thenRun(() -> {
                stored.merge(writer.table(), 30, Integer::sum);
                keepWriting(writer);
            });
        }
    }

    private double rowsPerSecond(int seconds) {
        stored.clear();
        story.pass(seconds);
        return stored.values().stream().mapToDouble(rows -> rows).sum() / seconds;
    }
}
