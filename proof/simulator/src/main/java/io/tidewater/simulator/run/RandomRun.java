package io.tidewater.simulator.run;

import io.tidewater.core.format.Levels;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.check.Promise;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.cluster.Stall;
import io.tidewater.simulator.world.Coverage;
import io.tidewater.simulator.world.Dice;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The history of one seed: random work under random faults, then a healed cluster that must finish it and clean up. */
public final class RandomRun {
    private static final List<Integer> SIZES = List.of(1, 2, 2, 3, 3, 3, 4);

    /** Past six nodes new routes are not pushed to every client, and past thirteen no node watches all the others. */
    private static final List<Integer> LARGE_SIZES = List.of(7, 8, 10, 15);

    private static final int SEEDS_FOR_ONE_LARGE_CLUSTER = 20;

    private static final int SEEDS_FOR_ONE_IN_ZONES = 7;

    private RandomRun() {}

    /**
     * How a run ended.
     *
     * @param digest differs if the history does
     */
    public record Result(
            long seed,
            long steps,
            Duration simulated,
            long digest,
            Coverage coverage,
            @Nullable Throwable failure) {
        public String describeFailure() {
            return "seed " + seed + " failed: " + (failure == null ? "" : failure.getMessage())
                    + "\n  replay: scripts/simulate --seed " + seed + " --trace";
        }
    }

    public static Result run(long seed, @Nullable Consumer<String> trace) {
        var world = new World(seed, trace);
        Throwable failure = null;
        try {
            live(world, seed);
        } catch (AssertionError | RuntimeException thrown) {
            failure = thrown;
        }
        return new Result(seed, world.steps(), world.lived(), world.digest(), world.coverage(), failure);
    }

    private static void live(World world, long seed) {
        List<Integer> sizes = seed % SEEDS_FOR_ONE_LARGE_CLUSTER == 0 ? LARGE_SIZES : SIZES;
        boolean backedUp = Backups.runIn(seed);
        Dice dice = world.dice();
        var cluster = new Cluster(world, drawSettings(dice));
        world.note(() -> cluster.settings().toString());
        if (dice.chance(0.3)) {
            cluster.setBudget(dice.pick(List.of(100, 2_000)), dice.pick(List.of(0, 100)));
        }
        if (Rollout.runIn(seed)) {
            cluster.install(Levels.LOWEST);
        }
        cluster.setZones(seed % SEEDS_FOR_ONE_IN_ZONES == 0 ? 3 : 0);
        for (int machines = dice.pick(sizes); machines > 0; machines--) {
            cluster.addMachine();
        }
        var workload = new Workload(cluster, Rollout.runIn(seed));
        var nemesis = new Nemesis(cluster, workload::clientNames, !backedUp);
        workload.start();
        nemesis.start();
        Optional<Backups> backups = Optional.of(cluster).filter(_ -> backedUp).map(_ -> Backups.start(cluster, seed));
        // The long runs outlast the half minute for which a store request is retried.
        world.runFor(dice.chance(0.1) ? dice.millis(60_000, 120_000) : dice.millis(5_000, 40_000));
        if (Rollout.runIn(seed)) {
            Rollout.play(cluster);
        }

        nemesis.stop();
        workload.stop();
        cluster.heal();
        bringBack(cluster);

        var ending = new Ending(cluster);
        try {
            ending.awaitNone(Promise.EverythingFinishes, Ending.PATIENCE, "unfinished", workload::unfinished);
            new LastingDamage(cluster, workload).inflictByChance();
            workload.killClients();
            backups.ifPresent(operator -> operator.end(ending));
            if (cluster.auditors().ledger().losses().anySince(0)) {
                world.coverage().count("a backup followed a loss");
                Backups.calm(cluster).end(ending);
            }
            ending.awaitUnattendedWork();
            ending.useEveryTable();
            ending.awaitCleanBucket();
            if (Expiry.runIn(seed)) {
                Expiry.play(cluster, ending);
            }
        } catch (Stall stall) {
            workload.killClients();
            throw ending.auditAfter(stall);
        }
        cluster.machines().forEach(Machine::kill);
    }

    /** One node is enough, so some machines stay dead. The first is the only one that every client knows of. */
    private static void bringBack(Cluster cluster) {
        for (Machine machine : cluster.machines()) {
            if (machine.equals(cluster.machines().getFirst())
                    || cluster.world().dice().chance(0.7)) {
                machine.start();
            }
        }
    }

    /** Intervals and sizes are tiny, so that half a minute holds what takes a real cluster hours. */
    static Settings drawSettings(Dice dice) {
        long mergeBytes = dice.pick(List.of(100L, 1_000L, 1L << 20));
        return Settings.builder()
                .shards(dice.pick(List.of(1, 2, 2, 3, 4)))
                .shardsPerNode(dice.pick(List.of(0, 0, 1, 2)))
                .workers(dice.pick(List.of(1, 3, 64)))
                .gather(dice.pick(List.of(Duration.ZERO, Duration.ofMillis(10), Duration.ofMillis(100))))
                .packInterval(dice.millis(100, 8_000))
                .mergeAge(dice.millis(500, 30_000))
                .mergesPerVersion(dice.pick(List.of(1, 3, 6)))
                .mergeBytes(mergeBytes)
                .passBytes(dice.pick(List.of(1L, 200L, 1L << 20)))
                .overlapCommits(dice.chance(0.7))
                .standby(dice.chance(0.8))
                .memoryBytes(dice.pick(List.of(2_000L, 1L << 30, 1L << 30)))
                .tabletBacklogBytes(dice.chance(0.2) ? mergeBytes * 2 : 1L << 30)
                .backlogBytes(dice.chance(0.1) ? 1_000 : 1L << 30)
                .retention(dice.millis(200, 10_000))
                .packRetention(dice.millis(100, 5_000))
                .partRetention(dice.millis(1_000, 30_000))
                .sweepInterval(dice.millis(300, 5_000))
                .failureTimeout(dice.millis(300, 3_000))
                .build();
    }
}
