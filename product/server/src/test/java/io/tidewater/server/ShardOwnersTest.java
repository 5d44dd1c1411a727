package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.format.SavedStatus;
import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardOwnersTest {
    private List<SavedStatus> heartbeats = List.of();
    private long seconds;

    @Test
    void aNewOrStoppedClusterNeedsTheNode() {
        assertThat(look().wereOthersThan("a")).isFalse();
    }

    @Test
    void shardsThatTheNodeDiedWithNeedItUntilOthersHaveClaimedOrSplitThemAll() {
        SavedStatus died = node("a", 1, 10, 1, "000", "001");

        assertThat(look(died, node("b", 1, 10, 2, "000")).wereOthersThan("a")).isFalse();

        ShardOwners later = look(died, node("b", 1, 10, 2, "000", "001a", "001b"));
        assertThat(later.wereOthersThan("a")).isTrue();
        assertThat(later.tablets()).isEqualTo(30);
    }

    @Test
    void ownersThatKeepBeatingAreNoTroubleAndNorIsANodeThatDiedEarlier() {
        SavedStatus died = node("c", 1, 10, 1, "000");
        ShardOwners owners = look(died, node("b", 1, 10, 2, "000"));

        for (int beat = 2; beat < 10; beat++) {
            seconds += 3;
            heartbeats = List.of(died, node("b", beat, 10, 2, "000"));
            assertThat(owners.trouble()).isEmpty();
        }

        seconds += 5;
        assertThat(owners.trouble()).contains("b has stopped writing its heartbeat");
    }

    @Test
    void anOwnerThatBeginsToStopOrHasRestartedIsTroubleAtOnce() {
        ShardOwners owners = look(node("b", 1, 10, 2, "000"));

        heartbeats = List.of(status("b", "first run", 2, true, List.of()));
        assertThat(owners.trouble()).isPresent();
        heartbeats = List.of(status("b", "second run", 2, false, List.of()));
        assertThat(owners.trouble()).isPresent();
    }

    private ShardOwners look(SavedStatus... nodes) {
        heartbeats = List.of(nodes);
        return watch(() -> heartbeats, () -> Duration.ofSeconds(seconds).toNanos());
    }

    static ShardOwners watch(Supplier<List<SavedStatus>> heartbeats, LongSupplier nanoTime) {
        return new ShardOwners(heartbeats, new Timing(Duration.ofMillis(1200)), nanoTime);
    }

    static SavedStatus node(String address, long beat, int tabletsEach, long epoch, String... shards) {
        return status(
                address,
                "first run",
                beat,
                false,
                Stream.of(shards)
                        .map(id -> new NodeStatus.ShardStatus(id, epoch, true, 1, 0, tabletsEach, 0, 0, 0, 0, null))
                        .toList());
    }

    private static SavedStatus status(
            String address, String run, long beat, boolean draining, List<NodeStatus.ShardStatus> shards) {
        var pool = new NodeStatus.PoolStatus(1, 0, 0, 0, 0, 0);
        return SavedStatus.of(new NodeStatus(
                address,
                run,
                0,
                beat,
                true,
                false,
                false,
                draining,
                true,
                null,
                shards,
                pool,
                NodeStatus.Stalled.NOTHING,
                0,
                null,
                null));
    }
}
