package io.tidewater.simulator.run;

import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.client.table.Tables;
import io.tidewater.simulator.check.Promise;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Dice;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The last act of some runs: a new table's rows expire under fresh faults. None may go early, and all must go. */
final class Expiry {
    private static final TableName TABLE = new TableName("sim", "expiring");
    private static final int SEEDS_FOR_ONE = 10;
    private static final int ROWS = 20;

    private Expiry() {}

    static boolean runIn(long seed) {
        return seed % SEEDS_FOR_ONE == 1;
    }

    static void play(Cluster cluster, Ending ending) {
        World world = cluster.world();
        Dice dice = world.dice();
        var client = new Client(cluster, "expiring");
        var tables = new Tables(client.router(), client.host());
        Duration keep = Duration.ofSeconds(dice.pick(List.of(5, 15, 40)));
        // A row's time follows from its id, which may be far ahead by now.
        Duration ahead = Duration.between(
                now(world), Rows.timeOf(cluster.auditors().ledger().nextRowId()));
        if (ahead.isPositive()) {
            world.runUntil(() -> !cluster.store().hasStragglers(), Ending.PATIENCE);
            world.leap(ahead);
        }
        ending.await("a creation", tables.create(TABLE, Rows.TIMED_SCHEMA, dice.pick(List.of(1, 3)), List.of()));
        var _ = cluster.auditors()
                .ledger()
                .removals()
                .ask(TABLE, id -> !Rows.timeOf(id).plus(keep).isAfter(now(world)), null);
        ending.await("an append", client.open(TABLE, "s").thenCompose(writer -> writer.append(ROWS)));
        ending.await(
                "a change",
                tables.change(TABLE, new DefinitionChange.SetRetention(new Retention.ByName("at", keep.toMillis()))));

        var nemesis = new Nemesis(cluster, () -> List.of("expiring"), false);
        nemesis.start();
        world.runFor(dice.millis(10_000, 30_000));
        nemesis.stop();
        cluster.heal();
        cluster.machines().forEach(machine -> machine.setClockError(Duration.ZERO));
        cluster.machines().getFirst().start();

        long endNanos = world.nowNanos() + Ending.PATIENCE.toNanos();
        // A removal may overtake a scan, which then fails.
        while (ending.await("a scan", client.scan(TABLE, false).exceptionally(_ -> ROWS)) > 0) {
            if (world.nowNanos() > endNanos) {
                throw Promise.EverythingFinishes.broken(
                        "expired rows remain after " + Ending.PATIENCE + " without faults");
            }
            world.runFor(Duration.ofSeconds(5));
        }
    }

    private static Instant now(World world) {
        return Instant.ofEpochMilli(Host.FIRST_WALL_MILLIS).plusNanos(world.nowNanos());
    }
}
