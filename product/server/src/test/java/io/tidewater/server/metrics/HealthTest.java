package io.tidewater.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.ShardId;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthTest {
    private boolean hadItsShare;
    private boolean catchingUp;
    private long nanos;

    @Test
    void aNewcomerIsReadyOnceItHasItsShareAndHasCaughtUpAndThenStaysSo() {
        Health health = health(true);
        assertThat(health.whyNotReady(allServed(false))).contains("the node is still taking its share of the shards");

        catchingUp = true;
        assertThat(health.whyNotReady(allServed(true))).isPresent();
        catchingUp = false;
        assertThat(health.whyNotReady(allServed(true))).isEmpty();

        catchingUp = true;
        assertThat(health.whyNotReady(allServed(false))).isEmpty();
    }

    @Test
    void aClusterThatNeverSettlesDoesNotHoldUpARollingRestart() {
        Health health = health(true);

        nanos += Health.LONGEST_WAIT_FOR_SHARE.toNanos();

        assertThat(health.whyNotReady(allServed(false))).isEmpty();
    }

    @Test
    void anyOtherNodeIsReadyOnceEveryShardIsServed() {
        assertThat(health(false).whyNotReady(allServed(false))).isEmpty();
    }

    private Health health(boolean newcomer) {
        return new Health("a", () -> true, () -> hadItsShare, () -> catchingUp, newcomer, () -> nanos);
    }

    /** The cluster as a whole is never settled. */
    private Reply.Status allServed(boolean withItsShare) {
        hadItsShare = withItsShare;
        var shards = List.of(new NodeStatus.ShardStatus("000", 1, true, 1, 0, 1, 0, 0, 0, 0, null));
        var pool = new NodeStatus.PoolStatus(1, 0, 0, 0, 0, 0);
        var other = new NodeStatus(
                "b",
                "run",
                0,
                1,
                true,
                false,
                false,
                false,
                true,
                null,
                shards,
                pool,
                NodeStatus.Stalled.NOTHING,
                0,
                null,
                null);
        return new Reply.Status(
                List.of(other), List.of(), List.of(ShardId.root(0, 1).routeTo("b")), false, "b", List.of(), null);
    }
}
