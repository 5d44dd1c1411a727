package io.tidewater.simulator.run;

import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.World;
import java.util.List;

/** A cluster begins at the earlier level, and its nodes are replaced one by one while the work and the faults go on. */
final class Rollout {
    private static final int SEEDS_FOR_ONE = 11;

    private Rollout() {}

    static boolean runIn(long seed) {
        return seed % SEEDS_FOR_ONE == 0;
    }

    static void play(Cluster cluster) {
        World world = cluster.world();
        cluster.install(Levels.NEWEST);
        for (Machine machine : List.copyOf(cluster.machines())) {
            machine.install(Levels.NEWEST);
            machine.kill();
            machine.start();
            world.runFor(world.dice().millis(100, 3_000));
        }
        // The nodes would raise it only after a long calm. Each still learns of it in its own time.
        byte[] stored = cluster.store().objects().get(Keys.CLUSTER);
        if (stored != null) {
            cluster.store()
                    .direct()
                    .put(
                            Keys.CLUSTER,
                            Envelope.CLUSTER.write(ClusterFile.read(stored).at(Levels.NEWEST)));
            world.coverage().count("the level rose amid faults");
            world.runFor(world.dice().millis(2_000, 15_000));
        }
    }
}
