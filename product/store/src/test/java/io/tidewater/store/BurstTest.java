package io.tidewater.store;

import static io.tidewater.store.BusyCluster.quantile;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are virtual, so they are the same on any machine. */
class BurstTest {
    @ParameterizedTest
    @ValueSource(ints = {1000, 3500, 5000})
    void uploadsUseTheWholeAllowanceWithoutKnowingIt(int writesPerSecond) {
        var cluster = new BusyCluster(1, writesPerSecond);

        List<Long> endMillis = cluster.burst(2000, Duration.ZERO, (node, _) -> cluster.uploadMerge(node));

        long floorMillis = 1000L * (8000 - writesPerSecond) / (writesPerSecond - 120);
        assertThat(endMillis.getLast()).isBetween(floorMillis, floorMillis + 500);
        assertThat(cluster.total(StoreCounts::throttles)).isLessThan(2500);
    }

    @Test
    void uploadsReachTheLimitOfABucketThatSavesAlmostNoAllowance() {
        var cluster = new BusyCluster(1, 3500, 0.1);

        List<Long> endMillis = cluster.burst(2000, Duration.ZERO, (node, _) -> cluster.uploadMerge(node));

        long floorMillis = 1000L * (8000 - 350) / (3500 - 120);
        assertThat(quantile(endMillis, 0.99)).isBetween(floorMillis, floorMillis + 200);
        assertThat(cluster.total(StoreCounts::throttles)).isLessThan(1100);
    }

    @Test
    void mergesFinishOneAfterAnotherWhileLogWritesStayQuick() {
        var cluster = new BusyCluster(2, 3500);

        List<Long> endMillis = cluster.burst(2000, Duration.ZERO, (node, _) -> cluster.uploadMerge(node));

        assertThat(quantile(endMillis, 0.5)).isLessThan(500);
        assertThat(quantile(cluster.logWriteMillis, 0.5)).isLessThan(55);
        assertThat(quantile(cluster.logWriteMillis, 0.99)).isLessThan(250);
    }

    @Test
    void rangedReadsAfterATakeoverUseTheWholeAllowance() {
        var cluster = new BusyCluster(3, 3500);
        cluster.network.bucket.put("pack", new byte[10_000]);

        List<Long> endMillis = cluster.burst(10_000, Duration.ZERO, (node, i) -> node.getRange("pack", i, 1));

        assertThat(endMillis.getLast()).isBetween(818L, 1300L);
    }

    @Test
    void aFewPercentOfHedgesHideEveryStall() {
        var cluster = new BusyCluster(4, 3500);
        cluster.scheduler.advance(Duration.ofMinutes(2));

        assertThat(quantile(cluster.logWriteMillis, 1)).isLessThan(1000);
        assertThat((double) cluster.total(StoreCounts::hedges) / cluster.total(StoreCounts::put))
                .isBetween(0.02, 0.06);
    }

    @Test
    void oneSeedGivesOneHistory() {
        var first = new BusyCluster(5, 3500);
        var second = new BusyCluster(5, 3500);

        assertThat(first.burst(2000, Duration.ofSeconds(1), (node, _) -> first.uploadMerge(node)))
                .isEqualTo(second.burst(2000, Duration.ofSeconds(1), (node, _) -> second.uploadMerge(node)));
    }
}
