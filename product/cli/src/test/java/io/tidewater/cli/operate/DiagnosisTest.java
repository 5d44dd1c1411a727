package io.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.PoolStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Reply.Progress;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.operate.Verdict.Health;
import io.tidewater.cli.operate.Verdict.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DiagnosisTest {
    private static final TableName ORDERS = TableName.parse("shop.orders");

    @Test
    void aClusterThatServesEveryShardIsHealthy() {
        Verdict verdict = cluster(true, true).ofCluster();

        assertThat(verdict).hasToString("healthy");
        assertThat(verdict.exit()).isEqualTo(Exit.DONE);
    }

    @Test
    void aSilentNodeDegradesAClusterThatStillServes() {
        Verdict verdict = cluster(true, true, "http://b").ofCluster();

        assertThat(verdict.health()).isEqualTo(Health.DEGRADED);
        assertThat(verdict.next()).isEqualTo("start the node at http://b again");
        assertThat(verdict.exit()).isEqualTo(Exit.FAILED);
    }

    @Test
    void workThatHasStalledIsNamedWithItsCause() {
        var stall = new NodeStatus.Stall("merging shop.orders", 0, "pack 3 is damaged");
        Verdict verdict =
                cluster(true, true, new NodeStatus.Stalled(3, List.of(stall))).ofCluster();
        assertThat(verdict.health()).isEqualTo(Health.UNHEALTHY);
        assertThat(verdict.toString())
                .contains(
                        "merging shop.orders has made no progress on http://a since 1970",
                        "pack 3 is damaged",
                        "2 more");
    }

    @Test
    void aTableWhoseMergeHasStalledIsUnhealthy() {
        var running = new Progress(Progress.State.RUNNING, 0, null, null);
        var stall = new NodeStatus.Stall("merging shop.orders", 0, "a worker is still reading and encoding it");

        var verdict = new Verdict(
                cluster(true, true).ofShardAndTablet(view(running, stall)).toList());

        assertThat(verdict.exit()).isEqualTo(Exit.FAILED);
        assertThat(verdict.toString()).startsWith("unhealthy\n  merging shop.orders has made no progress on http://a");
    }

    @Test
    void theWorstReasonComesFirst() {
        assertThat(cluster(true, false, "http://b").ofCluster()).hasToString("""
                unhealthy
                  http://a cannot reach the store
                  http://b shows no sign of life
                Next: read the log of the node at http://a""");
    }

    @Test
    void aTableWaitsForTheReplayOfItsShard() {
        assertThat(cluster(false, true).ofShardHolding(ORDERS, 0).map(Reason::text))
                .containsExactly("tablet 0: shard 7 is replaying its log on http://a");
    }

    @Test
    void aQueueIsHealthyAndAFailingPassIsNot() {
        Reason queued = tablet(new Progress(Progress.State.QUEUED, 1200, null, null));
        Reason failing = tablet(new Progress(Progress.State.FAILING, 0, "pack 3 is damaged", null));

        assertThat(queued.text()).isEqualTo("tablet 0 is queued behind 1,200 tablets");
        assertThat(queued.health()).isEqualTo(Health.HEALTHY);
        assertThat(failing.text()).isEqualTo("tablet 0 is failing to merge: pack 3 is damaged");
        assertThat(failing.health()).isEqualTo(Health.UNHEALTHY);
    }

    private static Diagnosis cluster(boolean serving, boolean storeReachable, String... silent) {
        return cluster(serving, storeReachable, NodeStatus.Stalled.NOTHING, silent);
    }

    private static Diagnosis cluster(
            boolean serving, boolean storeReachable, NodeStatus.Stalled stalled, String... silent) {
        var shard = new ShardStatus("7", 1, serving, 0, 0, 1, 0, 0, 0, 0, null);
        var node = new NodeStatus(
                "http://a",
                "run",
                0,
                1,
                true,
                false,
                false,
                false,
                storeReachable,
                null,
                List.of(shard),
                new PoolStatus(4, 0, 0, 0, 0, 0),
                stalled,
                2,
                null,
                null);
        var route = new Route("7", 0, HashSpace.SIZE, "http://a");
        return new Diagnosis(
                new Reply.Status(List.of(node), List.of(silent), List.of(route), serving, null, List.of(), null));
    }

    private static Reason tablet(Progress progress) {
        return Diagnosis.ofTablet(view(progress, null)).orElseThrow();
    }

    private static Reply.TabletView view(Progress progress, NodeStatus.@Nullable Stall stall) {
        var table = new TableDefinition(ORDERS, "id", 1, List.of(Schema.parse("id long")), List.of());
        return new Reply.TabletView(table, 0, "7", 1, "http://a", 0, List.of(), List.of(), 2, null, progress, stall);
    }
}
