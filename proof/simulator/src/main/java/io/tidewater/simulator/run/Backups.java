package io.tidewater.simulator.run;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.repair.backup.Backup;
import io.tidewater.repair.backup.BackupSource;
import io.tidewater.repair.backup.Follower;
import io.tidewater.repair.copy.ClusterSource;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.ShardReader;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.repair.restore.Destination;
import io.tidewater.repair.restore.Restore;
import io.tidewater.simulator.check.Ledger;
import io.tidewater.simulator.check.Promise;
import io.tidewater.simulator.check.RestoreAuditor;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyCopier;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Dice;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Priority;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * An operator who keeps backing the cluster up, and restoring that backup or the running cluster itself. Runs are killed
 * and paused at any moment, overlap, and meet the store's faults. Every restore that finishes must be exact.
 */
public final class Backups {
    private static final int SEEDS_FOR_ONE = 4;
    private static final String CLUSTER_URL = "s3://old/";
    private static final String VAULT_URL = "s3://vault/";

    /** Little enough that tables of several tablets are read in several cohorts, and transfers queue. */
    private static final List<Long> MEMORIES = List.of(4_000L, 4L << 30);

    /** How long one run after another keeps earlier runs and dropped tables. A run fails if it lacks any object of such a table. */
    private static final List<Duration> KEEPING =
            List.of(Duration.ZERO, Duration.ofDays(7), Duration.ofDays(7), Duration.ofSeconds(10), Duration.ofDays(7));

    /** When a reading of the cluster began, and the tables that existed then. */
    private record Start(long step, List<TableDefinition> tables) {}

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final SimulatedStore vault;
    private final List<SimulatedStore> stores = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final Map<Long, Start> startsByTime = new HashMap<>();
    private final SimulatedStore.Weather weather;
    private boolean follows;
    private long newestFinishedMillis;
    private int runsBegun;
    private boolean stopped;
    private boolean mayHaveLostCopies;

    private Backups(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
        this.weather = new SimulatedStore.Weather(
                dice.pick(List.of(2, 30)),
                dice.pick(List.of(0.0, 0.03, 0.15)),
                Arrays.stream(Fate.values())
                        .filter(fate -> fate != Fate.SUCCEEDS && fate != Fate.HELD)
                        .toList(),
                dice.pick(List.of(2, 1000)));
        this.vault = newStore();
    }

    static boolean runIn(long seed) {
        return seed % SEEDS_FOR_ONE == 1;
    }

    static Backups start(Cluster cluster, long seed) {
        var backups = new Backups(cluster);
        backups.follows = seed / SEEDS_FOR_ONE % 2 == 1;
        backups.actLater();
        return backups;
    }

    /** For a scenario: it does nothing by itself, and its stores have no faults. */
    public static Backups calm(Cluster cluster) {
        var backups = new Backups(cluster);
        backups.stopped = true;
        backups.vault.heal();
        return backups;
    }

    public SimulatedStore vault() {
        return vault;
    }

    /** Restores the last backup, and checks it. */
    public CompletableFuture<Map<TableName, RestoreAuditor.Table>> restore() {
        return new Restoring(false).run(mortalHost("restore"));
    }

    /** Restores each run that the backup keeps, and checks it against the time at which it began. */
    private void restoreEveryRun(Ending ending) {
        Host host = mortalHost("list");
        var store = new RetryingStore(vault.seenFrom(host), host);
        var backup = (BackupSource) ending.await("a list of runs", BackupSource.open(store, workshopOn(host, store)))
                .orElseThrow();
        for (Runs.Run kept : backup.keptRuns()) {
            world.coverage().count("restored a chosen run");
            ending.await(
                    "a restore",
                    new Restoring(false)
                            .run(mortalHost("restore"), last -> ((BackupSource) last).chosen(kept.number())));
        }
    }

    private SimulatedStore newStore() {
        var store = new SimulatedStore(world);
        store.setWeather(stopped ? SimulatedStore.Weather.CALM : weather);
        stores.add(store);
        return store;
    }

    private void actLater() {
        world.after(dice.millis(200, 8_000), () -> {
            if (stopped) {
                return;
            }
            if (follows && dice.chance(0.25)) {
                follow(
                        mortalHost("follower"),
                        new Backup.Policy(
                                false,
                                KEEPING.get(++runsBegun % KEEPING.size()),
                                KEEPING.get(runsBegun / 2 % KEEPING.size())),
                        new Follower.Pace(dice.millis(50, 1_500), dice.millis(0, 8_000)));
            } else if (dice.chance(follows ? 0.15 : 0.7)) {
                backUp(
                        mortalHost("backup"),
                        KEEPING.get(++runsBegun % KEEPING.size()),
                        KEEPING.get(runsBegun / 2 % KEEPING.size()));
            } else if (newestFinishedMillis > 0 || dice.chance(0.3)) {
                new Restoring(newestFinishedMillis == 0 || dice.chance(0.2)).keepTrying();
            }
            actLater();
        });
    }

    private Host mortalHost(String name) {
        var host = new Host(world, name);
        hosts.add(host);
        if (!stopped && dice.chance(0.5)) {
            world.after(dice.millis(5, 3_000), dice.chance(0.5) ? host::kill : host::pause);
            world.after(dice.millis(3_000, 20_000), host::wake);
        }
        return host;
    }

    private Workshop workshopOn(Host host, ObjectStore store) {
        Executor threads = host.pool(1, Priority.NORMAL, () -> dice.millis(0.01, 2));
        return new Workshop(
                host, threads, new ToyLake(store, threads, _ -> false), new ToyCopier(), dice.pick(MEMORIES));
    }

    private ClusterSource clusterSource(ObjectStore store, Workshop shop) {
        int roots = cluster.settings().firstShards();
        var reader =
                new ShardReader(store, shop, roots, new HighWaterMarks(store), (_, damage) -> Futures.failed(damage));
        return new ClusterSource(
                store, shop, reader, new Provenance("old", List.of(CLUSTER_URL), dice.between(1, 3), null));
    }

    private List<Long> positions() {
        return cluster.auditors().history().manifests().stream()
                .map(ShardState::position)
                .toList();
    }

    private Start now() {
        return new Start(
                world.steps(),
                cluster.auditors().history().manifests().stream()
                        .flatMap(state -> state.tablets().stream())
                        .filter(Tablet::isHome)
                        .map(Tablet::definition)
                        .toList());
    }

    public CompletableFuture<Runs.Run> backUp(Host host) {
        return backUp(host, Duration.ZERO, Duration.ZERO);
    }

    private CompletableFuture<Runs.Run> backUp(Host host, Duration keepDropped, Duration keepRuns) {
        var store = new RetryingStore(cluster.store().seenFrom(host), host);
        Workshop shop = workshopOn(host, store);
        startsByTime.putIfAbsent(host.wallMillis(), now());
        return watch(
                        "backup",
                        Backup.run(
                                clusterSource(store, shop),
                                store,
                                new RetryingStore(vault.seenFrom(host), host),
                                new Backup.Policy(false, keepDropped, keepRuns),
                                shop))
                .thenApply(run -> {
                    newestFinishedMillis =
                            Math.max(newestFinishedMillis, run.entry().beganAtMillis());
                    return run;
                });
    }

    /** Follows until the host dies or another run begins. Gives the time up to which the backup is said to have every row. */
    public LongSupplier follow(Host host, Backup.Policy policy, Follower.Pace pace) {
        var store = new RetryingStore(cluster.store().seenFrom(host), host);
        Workshop shop = workshopOn(host, store);
        var reached = new AtomicLong();
        var listener = new Follower.Listener() {
            @Override
            public void reached(long asOfMillis, int tablesChanged) {
                world.coverage().count("a follower ended a round");
                reached.set(asOfMillis);
                newestFinishedMillis = Math.max(newestFinishedMillis, asOfMillis);
            }

            @Override
            public void madeRun(Runs.Run run) {
                world.coverage().count(run.result().through() == null ? "finished a backup" : "a follower made a run");
            }

            @Override
            public void failed(TidewaterException why) {
                watch("follower", Futures.failed(why));
            }

            @Override
            public void runFailed(TidewaterException why) {
                if (!mayHaveLostCopies) {
                    failed(why);
                }
            }
        };
        Supplier<Workshop> shops = () -> {
            startsByTime.putIfAbsent(host.wallMillis(), now());
            return shop.another();
        };
        var follower = new Follower(
                clusterSource(store, shop),
                store,
                new RetryingStore(vault.seenFrom(host), host),
                policy,
                pace,
                shops,
                host,
                listener);
        watch("follower", follower.follow());
        return reached::get;
    }

    /** The backup's store loses these objects. */
    public void lose(List<String> keys) {
        mayHaveLostCopies = true;
        Host host = mortalHost("vandal");
        new RetryingStore(vault.seenFrom(host), host).delete(keys);
    }

    /** A run may only find the store out of reach, or that another has taken over. */
    private <T> CompletableFuture<T> watch(String what, CompletableFuture<T> run) {
        return run.whenComplete((_, failure) -> {
            world.note(() -> "a " + what + " ended" + (failure == null ? "" : ": " + failure));
            world.coverage().count((failure == null ? "finished a " : "failed a ") + what);
            if (failure != null && TidewaterException.from(failure).code() != ErrorCode.UNAVAILABLE) {
                world.fail(Promise.RestoresAreExact.broken("a " + what + " failed: " + failure)
                        .initCause(failure));
            }
        });
    }

    /** Lets a run end a restore that another has finished, whatever has happened since, so that the result can be checked. */
    private record Unchanged(Provenance provenance) implements Source {
        @Override
        public CompletableFuture<Void> copyTo(Sink sink) {
            throw new IllegalStateException("a restore was refused as outdated, though no run had finished");
        }

        @Override
        public CompletableFuture<Boolean> isAsItWasFor(Runs.Run restore) {
            return Futures.completed(true);
        }
    }

    /** A restore that ended, and what it must hold at least if its source is the cluster. */
    private record Ended(Restore.Outcome outcome, Start start) {}

    /** One restore, in as many runs as it takes. */
    private final class Restoring {
        private final boolean ofTheCluster;
        private final SimulatedStore target = newStore();
        private final RestoreAuditor auditor =
                new RestoreAuditor(world, cluster.auditors().ledger(), target);

        private final Set<Provenance> sources = new HashSet<>();
        private final Start first = now();
        private final List<Long> firstPositions = positions();
        private int runs;
        private boolean finished;

        Restoring(boolean ofTheCluster) {
            this.ofTheCluster = ofTheCluster;
        }

        void keepTrying() {
            if (!finished && !stopped) {
                run(mortalHost("restore"));
                world.after(dice.millis(1_000, 15_000), this::keepTrying);
            }
        }

        CompletableFuture<Map<TableName, RestoreAuditor.Table>> run(Host host) {
            return run(host, UnaryOperator.identity());
        }

        CompletableFuture<Map<TableName, RestoreAuditor.Table>> run(Host host, UnaryOperator<Source> choice) {
            var store = new RetryingStore(target.seenFrom(host), host);
            Workshop shop = workshopOn(host, store);
            var to = new Destination(store, List.of(store));
            CompletableFuture<Source> source = ofTheCluster
                    ? Futures.completed(
                            clusterSource(new RetryingStore(cluster.store().seenFrom(host), host), shop))
                    : BackupSource.open(new RetryingStore(vault.seenFrom(host), host), shop)
                            .thenApply(found -> choice.apply(found.orElseThrow()));
            Start start = now();
            runs++;
            return watch("restore", source.thenCompose(from -> {
                        sources.add(from.provenance());
                        return Restore.run(from, VAULT_URL, to, false, shop)
                                .thenApply(outcome -> new Ended(outcome, start))
                                .exceptionallyCompose(failure -> requireOutdated(failure, from)
                                        .thenCompose(_ -> Restore.run(
                                                new Unchanged(from.provenance()), VAULT_URL, to, false, shop))
                                        .thenApply(outcome -> new Ended(outcome, first)));
                    }))
                    .thenCompose(ended -> {
                        finished = true;
                        if (!ended.outcome.finished()) {
                            world.fail(Promise.RestoresAreExact.broken(
                                    "a restore found " + ended.outcome.result().losses()));
                        }
                        return auditor.read().whenComplete((tables, failure) -> {
                            if (failure != null) {
                                world.fail(failure);
                            } else {
                                check(ended.outcome, tables, ended.start);
                            }
                        });
                    });
        }

        /**
         * A run is rightly refused only if another may have finished from another state of the source. That one may have begun with
         * the same backup, and gone on with its successor.
         */
        private CompletableFuture<Void> requireOutdated(Throwable failure, Source from) {
            if (runs == 1 || !String.valueOf(failure.getMessage()).contains("holds another state")) {
                return Futures.failed(failure);
            }
            return from.successor().thenCompose(later -> {
                if (ofTheCluster ? positions().equals(firstPositions) : sources.size() == 1 && later.isEmpty()) {
                    return Futures.failed(failure);
                }
                world.coverage().count("a restore was refused as outdated");
                return Futures.done();
            });
        }

        private void check(Restore.Outcome outcome, Map<TableName, RestoreAuditor.Table> tables, Start start) {
            Start began = ofTheCluster
                    ? start
                    : Objects.requireNonNull(startsByTime.get(outcome.source().asOfMillis()));
            Ledger ledger = cluster.auditors().ledger();
            tables.values().stream()
                    .filter(table -> !table.rows().isEmpty())
                    .forEach(table ->
                            auditor.check(table, ledger.tableOf(table.rows().getFirst()), began.step));
            for (TableDefinition old : began.tables) {
                RestoreAuditor.Table table = tables.get(old.name());
                if (ledger.mayBeDropped(old.id())) {
                    continue;
                }
                if (table == null) {
                    world.fail(Promise.RestoresAreExact.broken("the restored cluster lacks " + old.name()));
                } else {
                    auditor.check(table, old.id(), began.step);
                }
            }
        }
    }

    /**
     * In a healed cluster, the last backup must have outlived all that killed runs had sent. One more must leave nothing in
     * the backup that a restore does not need, and a node must merge all that is restored.
     */
    void end(Ending ending) {
        stopped = true;
        stores.forEach(SimulatedStore::heal);
        hosts.forEach(Host::wake);
        world.runFor(dice.millis(1, 5_000));
        hosts.forEach(Host::kill);
        world.runUntil(() -> stores.stream().noneMatch(SimulatedStore::hasStragglers), Ending.PATIENCE);
        if (newestFinishedMillis > 0) {
            ending.await("a restore", restore());
        }
        ending.await("a backup", backUp(mortalHost("backup"), Duration.ofDays(7), Duration.ofDays(7)));
        restoreEveryRun(ending);
        ending.await("a backup", backUp(mortalHost("backup")));

        var unread = new TreeSet<>(vault.objects().keySet());
        vault.observe(new SimulatedStore.Observer() {
            @Override
            public void sent(StoreRequest request) {
                unread.remove(request.key());
            }
        });
        var last = new Restoring(false);
        Map<TableName, RestoreAuditor.Table> restored = ending.await("a restore", last.run(mortalHost("restore")));
        if (!unread.isEmpty()) {
            throw Promise.OnlyLiveDataRemains.broken("the backup holds " + unread);
        }
        serve(last, restored, ending);
    }

    private void serve(Restoring restoring, Map<TableName, RestoreAuditor.Table> restored, Ending ending) {
        Machine node = new Cluster(world, cluster.settings(), restoring.target).addMachine();
        ending.awaitNone(
                Promise.RestoresAreExact,
                Ending.PATIENCE,
                "restored tables whose base tables do not hold just their rows",
                () -> {
                    Map<TableName, RestoreAuditor.Table> now = ending.await("a replay", restoring.auditor.read());

                    return restored.entrySet().stream()
                            .filter(table -> !published(table.getValue()).equals(now.get(table.getKey())))
                            .toList();
                });
        node.kill();
    }

    private static RestoreAuditor.Table published(RestoreAuditor.Table table) {
        return new RestoreAuditor.Table(table.id(), table.rows(), table.streams(), true);
    }
}
