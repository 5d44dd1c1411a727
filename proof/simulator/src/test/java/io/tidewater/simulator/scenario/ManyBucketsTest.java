package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import io.tidewater.simulator.world.World;
import io.tidewater.store.Striping;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ManyBucketsTest {
    private static final int BUCKETS = 80;
    private static final int ROUNDS = 20;

    @Test
    void oneSilentBucketOfEightyHasEveryBucketProbedButOnlyAboutTwentyFiveARound() {
        var world = new World(1, null);
        var store = new SimulatedStore(world, BUCKETS);
        Settings settings = Story.hasty().build();
        var cluster = new Cluster(world, settings, store);
        Machine node = cluster.addMachine();
        world.runFor(Duration.ofSeconds(10));
        store.cutBucket(BUCKETS - 1, Cut.EVERYTHING, cluster.addresses(), Fate.FAILS);
        // Only this bucket's copy of the heartbeat shows that it is silent.
        world.runFor(Duration.ofSeconds(130));

        var probes = store.delay(
                Story.sentBy(node)
                        .and(request -> request.puts() && request.key().startsWith(Striping.PROBES)),
                Duration.ZERO);
        world.runFor(settings.failureTimeout().multipliedBy(ROUNDS));

        assertThat(probes.hits()).isBetween(BUCKETS, 30 * ROUNDS);
    }
}
