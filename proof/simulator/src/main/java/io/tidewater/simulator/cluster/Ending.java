package io.tidewater.simulator.cluster;

import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.check.Promise;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What must come true in a healed cluster. A livelock passes every other check, and so does a leak. */
public final class Ending {
    /** Far longer than any backoff, so that only something that would never finish outlasts it. */
    public static final Duration PATIENCE = Duration.ofMinutes(5);

    private static final Duration LOOK_EVERY = Duration.ofMillis(500);
    private static final int SCAN_ATTEMPTS = 5;

    private final Cluster cluster;
    private final World world;

    public Ending(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
    }

    /** Runs until {@code outstanding} gives nothing. */
    public void awaitNone(Promise promise, Duration patience, String what, Supplier<List<?>> outstanding) {
        long endNanos = world.nowNanos() + patience.toNanos();
        while (!outstanding.get().isEmpty()) {
            if (world.nowNanos() > endNanos) {
                throw new Stall(promise, what + " after " + patience + " without faults: " + outstanding.get());
            }
            world.runFor(LOOK_EVERY);
        }
    }

    public <T> T await(String what, CompletableFuture<T> outcome) {
        if (!world.runUntil(outcome::isDone, PATIENCE)) {
            throw new Stall(Promise.EverythingFinishes, what + " has not finished after " + PATIENCE);
        }
        return outcome.join();
    }

    /** With no client left to ask for it, what has been sealed is published and what has been dropped is removed. */
    public void awaitUnattendedWork() {
        awaitNone(
                Promise.JobsReachEveryOutputOnce,
                PATIENCE,
                "commits that only some outputs have",
                cluster.auditors().ledger().jobs()::torn);
        awaitNone(
                Promise.NoCheckpointState,
                PATIENCE.plus(cluster.settings().mergeAge()),
                "tablets with work left",
                () -> tablets().stream()
                        .filter(tablet -> tablet.hasIntent()
                                || tablet.generations().retiredThrough()
                                        < tablet.generations().sealedThrough())
                        .toList());
    }

    /** A new client can write to each table, checkpoint it, and read the same from both tiers. */
    public void useEveryTable() {
        awaitNone(Promise.EverythingFinishes, PATIENCE, "still to be deleted", new LostLog(cluster)::standIns);
        var client = new Client(cluster, "last");
        for (Tablet tablet : tablets()) {
            if (tablet.isHome()
                    && !tablet.ref().table().namespace().equals(JobName.RECORDS)
                    && !cluster.auditors()
                            .ledger()
                            .mayBeDropped(tablet.definition().id())) {
                TableName table = tablet.definition().name();
                String stream = cluster.auditors().ledger().losses().streamName(table, 0);
                await("an append", client.open(table, stream).thenCompose(writer -> writer.append(1)));
                await("a scan", scan(client, table, false, SCAN_ATTEMPTS));
                await("a checkpoint", client.checkpoint(table));
                await("a scan of the base", scan(client, table, true, SCAN_ATTEMPTS));
            }
        }
        client.host().kill();
        cluster.auditors().ledger().checkOffsets();
    }

    /**
     * Audits the rows of a run that has stalled, so that the stall cannot hide a loss. Every fault is healed and every node restarted
     * first, which ends most stalls. Gives the failure to report: the audit's if it found a fault, and otherwise the stall.
     */
    public AssertionError auditAfter(Stall stall) {
        world.note(() -> "== auditing the rows after a stall");
        try {
            cluster.heal();
            cluster.machines().forEach(Machine::kill);
            cluster.machines().forEach(Machine::start);
            useEveryTable();
            return new AssertionError(stall.getMessage() + "\n  its rows passed the audit", stall);
        } catch (Stall again) {
            return new AssertionError(
                    stall.getMessage() + "\n  its rows could not be audited: " + again.getMessage(), stall);
        } catch (AssertionError | RuntimeException fault) {
            return new AssertionError(fault.getMessage() + "\n  found after a stall: " + stall.getMessage(), fault);
        }
    }

    /** Retention is so short in some runs that a merge can overtake even a quick reader. */
    private static CompletableFuture<Integer> scan(Client client, TableName table, boolean baseOnly, int attempts) {
        CompletableFuture<Integer> scanned = client.scan(table, baseOnly);
        return attempts == 1 ? scanned : scanned.exceptionallyCompose(_ -> scan(client, table, baseOnly, attempts - 1));
    }

    /** A wrong clock may put deletion off by as much as it is wrong, so clocks are set right and that time passes. */
    public void awaitCleanBucket() {
        Duration worstClockError = cluster.auditors().worstClockError();
        if (worstClockError.isPositive()) {
            cluster.machines().forEach(machine -> machine.setClockError(Duration.ZERO));
            world.runUntil(() -> !cluster.store().hasStragglers(), PATIENCE);
            world.leap(worstClockError);
        }
        awaitNone(
                Promise.OnlyLiveDataRemains,
                PATIENCE.plus(cluster.settings().retention().multipliedBy(3)),
                "garbage",
                cluster.auditors()::garbage);
    }

    private List<Tablet> tablets() {
        return cluster.auditors().history().manifests().stream()
                .flatMap(state -> state.tablets().stream())
                .toList();
    }
}
