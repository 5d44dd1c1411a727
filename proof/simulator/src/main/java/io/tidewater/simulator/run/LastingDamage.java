package io.tidewater.simulator.run;

import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.check.Promise;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Dice;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Breaks one table or one bucket of a healed cluster, and leaves it broken until all other work has finished. Faults
 * that heal cannot show what shares the fate of a call that never ends.
 */
final class LastingDamage {
    private static final int MOST_TABLETS = 4;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Workload workload;
    private final Set<TableName> harmed = new HashSet<>();

    LastingDamage(Cluster cluster, Workload workload) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
        this.workload = workload;
    }

    void inflictByChance() {
        if (workload.tables().size() < 2 || !dice.chance(0.3)) {
            return;
        }
        if (dice.chance(0.5)) {
            breakTable(dice.pick(workload.tables()));
        } else {
            breakBucket(dice.between(0, SimulatedStore.STRIPES - 1));
        }
        workload.resume();
        world.runFor(dice.millis(5_000, 40_000));
        workload.stop();

        var ending = new Ending(cluster);
        ending.awaitNone(
                Promise.TheRestFinishes,
                Ending.PATIENCE,
                "unfinished beside " + harmed,
                () -> workload.unfinished(table -> !harmed.contains(table)));
        if (!workload.unfinished().isEmpty()
                && harmed.size() < workload.tables().size()) {
            world.coverage().count("others finished beside stuck calls");
        }
        cluster.heal();
        ending.awaitNone(Promise.EverythingFinishes, Ending.PATIENCE, "unfinished", workload::unfinished);
    }

    /** Its base table cannot be read, or its rows cannot be encoded. A new owner then starts everything in one turn. */
    private void breakTable(TableName table) {
        world.coverage().count("a table broken for good");
        world.note(() -> "== " + table + " is broken for good");
        harmed.add(table);
        if (dice.chance(0.3)) {
            cluster.breakEncodingOf(table);
        } else {
            cluster.store().when(request -> !request.puts() && isFileOf(table, request.key()), Fate.FAILS);
        }
        Machine restarted = dice.pick(cluster.machines());
        world.after(dice.millis(100, 5_000), () -> restart(restarted));
    }

    /** It harms each table that has a log, a pack or a file there. */
    private void breakBucket(int bucket) {
        world.coverage().count("a bucket broken for good");
        world.note(() -> "== bucket " + bucket + " is broken for good");
        // A shard that splits just then could move tables into the bucket that are not counted as harmed.
        world.runFor(cluster.settings().failureTimeout().multipliedBy(40));
        for (TableName table : workload.tables()) {
            if (IntStream.range(0, MOST_TABLETS)
                    .anyMatch(tablet -> keysNeededBy(table, tablet).anyMatch(key -> bucketOf(key) == bucket))) {
                harmed.add(table);
            }
        }
        cluster.store().observe(new SimulatedStore.Observer() {
            @Override
            public void sent(StoreRequest request) {
                wanted(request.key());
            }

            @Override
            public void wanted(String key) {
                if (bucketOf(key) == bucket) {
                    workload.tables().stream()
                            .filter(table -> isFileOf(table, key))
                            .forEach(harmed::add);
                }
            }
        });
        cluster.store()
                .cutBucket(
                        bucket,
                        SimulatedStore.Cut.EVERYTHING,
                        cluster.addresses(),
                        dice.pick(List.of(Fate.VANISHES, Fate.FAILS)));
        // The first machine is the only one that every client knows of.
        List<Machine> others = cluster.machines().stream()
                .skip(1)
                .filter(machine -> !machine.host().dead())
                .toList();
        if (!others.isEmpty()) {
            Machine victim = dice.pick(others);
            world.after(dice.millis(100, 20_000), dice.chance(0.5) ? victim::pause : () -> restart(victim));
        }
    }

    /** Its shard's log, and the packs that hold its own rows. */
    private Stream<String> keysNeededBy(TableName table, int index) {
        ShardState shard = cluster.auditors().history().manifestOf(table, index);
        return Stream.concat(
                shard.foldersAfter(cluster.auditors().history().startOf(shard.shard())).stream()
                        .map(LogFolder::log),
                Stream.ofNullable(shard.named(table, index))
                        .flatMap(tablet -> tablet.generations().unmerged().stream())
                        .flatMap(generation -> generation.packed().stream())
                        .map(Generation.PackRange::key));
    }

    private static void restart(Machine machine) {
        machine.kill();
        machine.start();
    }

    private boolean isFileOf(TableName table, String key) {
        Tablet home = cluster.auditors().history().manifestOf(table, 0).named(table, 0);
        return home != null && key.startsWith(TableFolders.of(home.definition()).stem());
    }

    private static int bucketOf(String key) {
        return ShardStriping.INSTANCE.stripeOf(key, SimulatedStore.STRIPES);
    }
}
