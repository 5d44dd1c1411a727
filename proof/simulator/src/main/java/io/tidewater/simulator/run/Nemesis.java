package io.tidewater.simulator.run;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.simulator.check.TrueHistory;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.LostLog;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Dice;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Breaks things at random. Each seed gets its own subset of the faults, because with all of them at once little gets
 * far enough to be interesting.
 */
final class Nemesis implements SimulatedStore.Observer {
    private static final int MOST_MACHINES = 5;
    private static final int MOST_SHARDS = 6;

    enum Fault {
        KILL,
        KILL_ALL,
        KILL_AND_WIPE_DISK,
        KILL_AND_RESTORE_OLD_DISK,
        TEAR_CACHE_FILES,
        PLANNED_STOP,
        PAUSE,
        SUSPEND_EVERYTHING,
        CUT_ONE_WAY,
        CUT_PAIR,
        ISOLATE,
        CUT_FROM_STORE,
        CUT_FROM_BUCKET,
        SLOW_BUCKET,
        STORE_OUTAGE,
        HOLD_ONE_KIND_OF_REQUEST,
        DELAY_CLAIMS,
        TWO_PLACERS,
        CLOCK_JUMP,
        SLOW_THREADS,
        ADD_MACHINE,
        ADD_BUCKET,
        SPLIT_SHARD,
        ACCEPT_A_LOSS
    }

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Supplier<List<String>> clients;
    private final List<Fault> faults;
    private final double meanGapMillis;
    private final double ambushRate;
    private boolean stopped;

    /** @param losesLogs false if the run has checks that know nothing of accepted losses */
    Nemesis(Cluster cluster, Supplier<List<String>> clients, boolean losesLogs) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
        this.clients = clients;
        this.faults = someOf(Arrays.stream(Fault.values())
                .filter(fault -> losesLogs || fault != Fault.ACCEPT_A_LOSS)
                .toList());
        this.meanGapMillis = dice.pick(List.of(500, 1500, 4000));
        this.ambushRate = dice.pick(List.of(0.0, 0.002, 0.01));
    }

    void start() {
        List<Fate> fates = someOf(Arrays.stream(Fate.values())
                .filter(fate -> fate != Fate.SUCCEEDS && fate != Fate.HELD)
                .toList());
        var storeWeather = new SimulatedStore.Weather(
                dice.pick(List.of(2, 30, 150)),
                dice.pick(List.of(0.0, 0.005, 0.03, 0.15)),
                fates,
                dice.pick(List.of(2, 10, 1000)));
        var networkWeather = new Network.Weather(
                dice.pick(List.of(1, 10, 100)), dice.pick(List.of(0.0, 0.0, 0.005, 0.05)), dice.chance(0.1));
        world.note(() -> "faults " + faults + ", store " + storeWeather + ", network " + networkWeather);
        cluster.store().setWeather(storeWeather);
        cluster.network().setWeather(networkWeather);
        cluster.store().observe(this);
        strikeLater();
    }

    void stop() {
        stopped = true;
    }

    private <T> List<T> someOf(List<T> all) {
        var some = new ArrayList<>(all.stream().filter(_ -> dice.chance(0.4)).toList());
        some.add(dice.pick(all));
        return some;
    }

    private void strikeLater() {
        later(dice.millis(meanGapMillis / 10, meanGapMillis * 4), () -> {
            Machine anyone = dice.pick(cluster.machines());
            strike(dice.pick(faults), dice.chance(0.25) ? cluster.placer().orElse(anyone) : anyone);
            strikeLater();
        });
    }

    /** A fault at a random time would seldom fall between an upload and its commit, so some wait for a write. */
    @Override
    public void sent(StoreRequest request) {
        if (request.puts() && !Keys.isHeartbeat(request.key()) && dice.chance(ambushRate)) {
            Machine sender = cluster.machines()
                    .get(cluster.addresses().indexOf(request.sender().name()));
            later(dice.millis(0.01, 50), () -> strike(dice.chance(0.5) ? Fault.KILL : Fault.PAUSE, sender));
        }
    }

    /** A loss at a random time would seldom fall between a record and the call that carries it to another shard. */
    @Override
    public void stored(StoreRequest request) {
        TrueHistory history = cluster.auditors().history();
        if (faults.contains(Fault.ACCEPT_A_LOSS)
                && history.recordsIn(request).stream().anyMatch(Nemesis::concernsAnotherShard)
                && dice.chance(0.05)) {
            ShardId shard = history.shardOf(request.key()).orElseThrow();
            later(dice.millis(1, 300), () -> acceptALoss(shard));
        }
    }

    private static boolean concernsAnotherShard(LogRecord record) {
        return switch (record) {
            case LogRecord.Drop _ -> true;
            case LogRecord.Merged merged -> merged.tablet().index() > 0;
            case LogRecord.Published version -> version.schema() != null;
            default -> false;
        };
    }

    private void strike(Fault fault, Machine victim) {
        world.coverage().count("fault " + fault);
        world.note(() -> "== " + fault + " " + victim);
        Duration length = dice.millis(50, 80_000);
        String address = victim.address();
        switch (fault) {
            case KILL -> restart(victim, length);
            case KILL_ALL -> cluster.machines().forEach(machine -> restart(machine, dice.millis(50, 5_000)));
            case KILL_AND_WIPE_DISK -> {
                restart(victim, length);
                victim.disk().wipe();
            }
            case KILL_AND_RESTORE_OLD_DISK -> {
                restart(victim, length);
                victim.disk().restoreBackup();
            }
            case TEAR_CACHE_FILES -> victim.disk().setTearRate(0.3);
            case PLANNED_STOP -> victim.stop().thenRun(() -> world.after(length, victim::start));
            case PAUSE -> {
                victim.pause();
                later(length, victim::wake);
            }
            case SUSPEND_EVERYTHING -> world.leap(dice.millis(1_000, 20_000));
            case CUT_ONE_WAY -> cut(address, dice.pick(everyone()), length);
            case CUT_PAIR -> cutBothWays(address, dice.pick(cluster.addresses()), length);
            case ISOLATE ->
                (dice.chance(0.5) ? everyone() : cluster.addresses())
                        .forEach(other -> cutBothWays(address, other, length));
            case CUT_FROM_STORE -> cutFromStore(address, length);
            case CUT_FROM_BUCKET -> cutFromBucket(dice.chance(0.7) ? List.of(address) : cluster.addresses(), length);
            case SLOW_BUCKET -> {
                slowBucket(length);
                later(length, cluster.store().showFullLinkTo(victim.host()));
            }
            case STORE_OUTAGE -> everyone().forEach(host -> cutFromStore(host, length));
            case HOLD_ONE_KIND_OF_REQUEST -> hold(victim.host(), length);
            case DELAY_CLAIMS -> delayClaims(victim);
            case TWO_PLACERS -> cluster.placer().ifPresent(placer -> estrange(placer, length));
            case CLOCK_JUMP ->
                victim.setClockError(dice.millis(10, 7 * 86_400_000.0).multipliedBy(dice.between(-1, 1)));
            case SLOW_THREADS -> {
                cluster.setSlowestTask(3_000);
                later(length, () -> cluster.setSlowestTask(5));
            }
            case ADD_BUCKET -> cluster.store().addBucket();
            case SPLIT_SHARD -> split();
            case ACCEPT_A_LOSS ->
                acceptALoss(dice.pick(cluster.auditors().history().manifests()).shard());
            case ADD_MACHINE -> {
                if (cluster.machines().size() < MOST_MACHINES) {
                    cluster.addMachine();
                }
            }
        }
    }

    /** The victim stands still for just long enough that others claim its shards, and their claims are slow to land. */
    private void delayClaims(Machine victim) {
        Duration pause = cluster.settings().failureTimeout().multipliedBy(dice.between(2, 6));
        for (Machine rival : cluster.machines()) {
            var claims = cluster.store()
                    .when(request -> request.sender().equals(rival.host()) && isClaim(request), Fate.HELD);
            later(pause, claims::stopMatching);
            later(pause.plus(dice.millis(100, 15_000)), claims::lift);
            if (dice.chance(0.3) && !rival.equals(victim)) {
                later(pause.dividedBy(2), () -> restart(rival, dice.millis(50, 20_000)));
            }
        }
        victim.pause();
        later(pause, victim::wake);
    }

    /** The others take the placer for dead and replace it, while it runs on. Its maps land late. */
    private void estrange(Machine placer, Duration length) {
        cluster.addresses().forEach(other -> cutBothWays(placer.address(), other, length));
        var news = cluster.store()
                .when(
                        request -> request.sender().equals(placer.host())
                                && (Keys.isHeartbeat(request.key()) || Keys.isMap(request.key())),
                        Fate.HELD);
        later(length, news::lift);
    }

    private boolean isClaim(StoreRequest request) {
        return cluster.auditors().history().recordsIn(request).stream().anyMatch(LogRecord.Claim.class::isInstance);
    }

    private void split() {
        List<ShardState> shards = cluster.auditors().history().manifests();
        if (shards.size() < MOST_SHARDS) {
            ShardId shard = dice.pick(shards).shard();
            var operator = new Client(cluster, "operator");
            operator.router().call(new Call.SplitShard(shard.start(), shard.name()));
        }
    }

    /** The operator has stopped some nodes, and overlooked others that are paused, for long or hardly at all. */
    private void acceptALoss(ShardId shard) {
        TrueHistory history = cluster.auditors().history();
        ShardState state = history.manifestAt(shard.start());
        long end = state.position();
        int most = (int) Math.min(end - history.startOf(state.shard()), dice.pick(List.of(2, 8, 100)));
        if (most < 1) {
            return;
        }
        int lost = dice.between(1, most);
        long kept = end - lost;
        long last = dice.chance(0.7) ? end : kept + dice.between(1, lost);
        if (!new LostLog(cluster).accept(state.shard(), kept, last, kept + dice.between(1, lost))) {
            return;
        }
        world.coverage().count("a loss was accepted");
        for (Machine machine : cluster.machines()) {
            if (dice.chance(0.5)) {
                restart(machine, dice.millis(50, 2_000));
            } else if (dice.chance(0.7)) {
                machine.pause();
                later(dice.millis(50, 20_000), machine::wake);
            }
        }
    }

    private void restart(Machine victim, Duration downtime) {
        victim.kill();
        later(downtime, victim::start);
    }

    private void hold(Host sender, Duration length) {
        StoreRequest.Verb verb = dice.pick(Arrays.asList(StoreRequest.Verb.values()));
        String prefix = dice.pick(List.of("", Keys.SHARDS, Keys.UPLOADS, Keys.NODES, Keys.MAPS));
        var rule = cluster.store()
                .when(
                        request -> request.sender().equals(sender)
                                && request.verb() == verb
                                && request.key().startsWith(prefix),
                        Fate.HELD);
        later(length, rule::lift);
    }

    private void cutFromStore(String host, Duration length) {
        if (cluster.store().cutOff(host)) {
            later(length, () -> cluster.store().reconnect(host));
        }
    }

    private void cutFromBucket(List<String> hosts, Duration length) {
        int stripe = dice.between(0, SimulatedStore.STRIPES - 1);
        var cut = dice.pick(List.of(SimulatedStore.Cut.values()));
        later(
                length,
                cluster.store().cutBucket(stripe, cut, hosts, dice.pick(List.of(Fate.VANISHES, Fate.FAILS)))::lift);
    }

    /** A link is small, so it may be slowed less, and pass the writes that it races. */
    private void slowBucket(Duration length) {
        SimulatedStore store = cluster.store();
        int bucket = dice.between(0, store.buckets() - 1);
        double linksSpared = dice.pick(List.of(0.0, 0.5, 1.0));
        var rule = store.delay(
                request -> store.bucketOf(request.key()) == bucket && !(isClaim(request) && dice.chance(linksSpared)),
                dice.millis(500, 3_000));
        later(length.plusSeconds(3), rule::lift);
    }

    private void cutBothWays(String one, String other, Duration length) {
        cut(one, other, length);
        cut(other, one, length);
    }

    private void cut(String from, String to, Duration length) {
        cluster.network().cut(from, to);
        later(length, () -> cluster.network().heal(from, to));
    }

    private List<String> everyone() {
        var all = new ArrayList<>(cluster.addresses());
        all.addAll(clients.get());
        return all;
    }

    private void later(Duration delay, Runnable action) {
        world.after(delay, () -> {
            if (!stopped) {
                action.run();
            }
        });
    }
}
