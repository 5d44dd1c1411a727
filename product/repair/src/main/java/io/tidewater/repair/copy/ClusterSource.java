package io.tidewater.repair.copy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.backup.CursorAhead;
import io.tidewater.core.format.backup.LogEnd;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster's tables, read from its buckets. It asks nothing of the nodes, and holds back no deletion: a table whose
 * objects go before they are copied is read again, and only what is new is copied then.
 */
public final class ClusterSource implements Source {
    private static final int MOST_TABLES_IN_A_COHORT = 5_000;

    /** One is enough, unless it finds jobs that the last did not know, or a log is trimmed or an object replaced under it. */
    private static final int MOST_CATCH_UPS = 100;

    /** A table of several tablets, as far as the shards that were read so far show it. */
    private record Spread(int tablets, long loggedBytes) {
        Spread plus(Spread other) {
            return new Spread(Math.max(tablets, other.tablets), loggedBytes + other.loggedBytes);
        }
    }

    /** What a sink has from an earlier reading. Any thread may call it. */
    public interface Earlier {
        Earlier NOTHING = new Earlier() {
            @Override
            public boolean has(Tablet tablet, TabletImage image) {
                return false;
            }

            @Override
            public void found(ShardId shard, Set<TableName> homes) {}
        };

        /** Whether the sink has the tablet as it is now. A table is not given to it if it has all the tablets. */
        boolean has(Tablet tablet, TabletImage image);

        /** Told of each shard that has changed, with the tables that it is home to. */
        void found(ShardId shard, Set<TableName> homes);
    }

    private final ObjectStore store;
    private final Earlier earlier;
    private final Workshop shop;
    private final ShardReader reader;
    private final Provenance provenance;
    private final Map<String, Integer> packSizes = new ConcurrentHashMap<>();
    private final Map<TableName, Spread> spread = new ConcurrentSkipListMap<>();
    private final Map<TableName, Long> single = new ConcurrentHashMap<>();
    private final Set<Map.Entry<TableName, String>> missed = ConcurrentHashMap.newKeySet();

    public ClusterSource(ObjectStore store, Workshop shop, ShardReader reader, Provenance provenance) {
        this(store, shop, reader, provenance, Earlier.NOTHING);
    }

    private ClusterSource(
            ObjectStore store, Workshop shop, ShardReader reader, Provenance provenance, Earlier earlier) {
        this.store = store;
        this.earlier = earlier;
        this.shop = shop;
        this.reader = reader;
        this.provenance = provenance;
    }

    @Override
    public Provenance provenance() {
        return provenance;
    }

    /** A later reading, for a sink that has all that this one gave. It passes over the shards whose logs have not moved since. */
    public ClusterSource again(Workshop later, Earlier known) {
        return new ClusterSource(store, later, reader.again(later), provenance, known);
    }

    /** Makes it damage if a log has not passed through these states. Called before the copying. */
    public void requirePassed(List<LogEnd> earlier) {
        reader.requirePassed(earlier);
    }

    /** How far each shard's log has been read. */
    public List<LogEnd> logEnds() {
        return reader.logEnds();
    }

    @Override
    public List<LogEnd> firstStates() {
        return reader.firstEnds();
    }

    @Override
    public boolean mayLackNamespaceRules() {
        return reader.foundEveryLogShort();
    }

    @Override
    public CompletableFuture<Boolean> isAsItWasFor(Runs.Run restore) {
        return readEachLog(_ -> {})
                .thenApply(_ -> firstStates().equals(restore.result().logEnds()));
    }

    /** Reads every log afresh, and gives the tables that may be waiting for rows from a backup of one with these ids. */
    public CompletableFuture<SortedSet<TableName>> unfinishedRestoresOf(Set<String> ids) {
        var found = new ConcurrentSkipListSet<TableName>();
        return readEachLog(state -> {
                    for (Tablet tablet : state.tablets()) {
                        TableDefinition table = tablet.definition();
                        if (tablet.isHome()
                                && !tablet.isDropped()
                                && ids.stream().anyMatch(id -> RestoringTransaction.readsABackupOf(table, id))) {
                            found.add(table.name());
                        }
                    }
                })
                .thenApply(_ -> found);
    }

    private CompletableFuture<Void> readEachLog(Consumer<ShardState> look) {
        return eachShard(
                reader.roots(),
                shard -> reader.follow(shard, _ -> {}, _ -> {}).read().thenApply(states -> {
                    states.forEach(look);
                    return states.getFirst().isSplit() ? shard.children() : List.of();
                }));
    }

    /** A few shards at a time, so that memory holds only their logged rows. Tables of several tablets follow. */
    @Override
    public CompletableFuture<Void> copyTo(Sink sink) {
        return eachShard(reader.roots(), shard -> copyShard(shard, sink)).thenCompose(_ -> {
            // Such a name has passed to or from a table of one tablet since the copying began.
            spread.keySet().removeAll(single.keySet());
            return copyInCohorts(
                    spread.entrySet().stream()
                            .map(table -> Map.of(table.getKey(), table.getValue()))
                            .toList(),
                    Cohort::read,
                    sink);
        });
    }

    @Override
    public CompletableFuture<Void> catchUpWithJobs(Cursors cursors, Consumer<Set<TableName>> forget, Sink sink) {
        return catchUp(cursors, forget, sink, Set.of(), Set.of(), MOST_CATCH_UPS);
    }

    /** The same, apart from the cursors and needs that an earlier reading could not meet. */
    public CompletableFuture<Void> catchUpWithJobs(
            Cursors cursors, Consumer<Set<TableName>> forget, Sink sink, Cursors.Unmet hopeless) {
        return catchUp(cursors, forget, sink, hopeless.ahead, hopeless.needs, MOST_CATCH_UPS);
    }

    private CompletableFuture<Void> catchUp(
            Cursors cursors,
            Consumer<Set<TableName>> forget,
            Sink sink,
            Set<CursorAhead> tried,
            Set<JobCommits.Need> needed,
            int rounds) {
        List<JobCommits.Need> unmet = cursors.unmetByJobs();
        List<JobCommits.Need> fresh =
                unmet.stream().filter(need -> !needed.contains(need)).toList();
        List<CursorAhead> ahead = cursors.ahead();
        List<CursorAhead> untried = ahead.stream()
                .filter(cursor -> !tried.contains(cursor))
                .filter(cursor -> cursor.input() == null || cursors.mayBeReached(cursor))
                .toList();
        if (rounds == 0) {
            return Stream.concat(
                            untried.stream().filter(cursors::mayBeReached).map(CursorAhead::input),
                            fresh.stream().map(JobCommits.Need::table))
                    .findFirst()
                    .map(
                            table -> Futures.<Void>failed(
                                    new TidewaterException(
                                            ErrorCode.UNAVAILABLE,
                                            "the jobs that use " + table
                                                    + " move on faster than their tables can be read from here. Run this nearer the store")))
                    .orElseGet(Futures::done);
        }
        return inputsOf(untried)
                .thenCompose(inputs -> withThoseMeeting(fresh, inputs))
                .thenCompose(inputs -> {
                    if (inputs.isEmpty()) {
                        return Futures.done();
                    }
                    var groups = new ArrayList<Map<TableName, Spread>>();
                    var all = new TreeSet<TableName>();
                    for (Set<TableName> group : cursors.withTheirInputs(inputs.keySet())) {
                        groups.add(group.stream()
                                .collect(Collectors.toMap(
                                        table -> table, table -> inputs.getOrDefault(table, spreadOf(table)))));
                        all.addAll(group);
                    }
                    cursors.forget(all);
                    forget.accept(all);
                    return copyInCohorts(groups, Cohort::readForJobs, sink)
                            .thenCompose(_ ->
                                    catchUp(cursors, forget, sink, Set.copyOf(ahead), Set.copyOf(unmet), rounds - 1));
                });
    }

    /** Adds the tables that now have what a job needs. Any other has been dropped or restored, and reading it again would not help. */
    private CompletableFuture<Map<TableName, Spread>> withThoseMeeting(
            List<JobCommits.Need> needs, Map<TableName, Spread> tables) {
        if (needs.isEmpty()) {
            return Futures.completed(tables);
        }
        return readEachLog(state -> {
                    for (JobCommits.Need need : needs) {
                        Tablet home = state.find(new TabletRef(need.table(), null, 0));
                        if (home != null && need.isMetBy(home.transactions().ofJobs())) {
                            tables.putIfAbsent(need.table(), spreadOf(need.table()));
                        }
                    }
                })
                .thenApply(_ -> tables);
    }

    private Spread spreadOf(TableName table) {
        return spread.getOrDefault(table, new Spread(1, single.getOrDefault(table, 0L)));
    }

    /** An input that the sink lacks may have been made since its shard was read, and only the logs can name it. */
    private CompletableFuture<Map<TableName, Spread>> inputsOf(List<CursorAhead> cursors) {
        var inputs = new ConcurrentSkipListMap<TableName, Spread>();
        var unknown = new HashSet<Long>();
        for (CursorAhead cursor : cursors) {
            TableName input = cursor.input();
            if (input == null) {
                Position.allIn(cursor.cursor()).forEach(position -> unknown.add(position.timeline()));
            } else {
                inputs.put(input, spreadOf(input));
            }
        }
        if (unknown.isEmpty()) {
            return Futures.completed(inputs);
        }
        return readEachLog(state -> {
                    for (Tablet tablet : state.tablets()) {
                        TableDefinition table = tablet.definition();
                        if (tablet.isHome()
                                && !tablet.isDropped()
                                && tablet.home().base().timeline().restoredFrom(table).ended().stream()
                                        .anyMatch(span -> unknown.contains(span.id()))) {
                            inputs.put(
                                    table.name(),
                                    new Spread(
                                            table.tablets(),
                                            table.tablets()
                                                    * tablet.generations().loggedBytes()));
                        }
                    }
                })
                .thenApply(_ -> inputs);
    }

    /** The tables of one group are read together. */
    private CompletableFuture<Void> copyInCohorts(
            List<Map<TableName, Spread>> groups,
            Function<Cohort, CompletableFuture<List<TableImage>>> reading,
            Sink sink) {
        return shop.batches()
                .each(cohorts(groups), cohort -> copyCohort(cohort, reading, sink))
                .thenRun(() -> {});
    }

    /** @param visit gives the shard's children, if it has split */
    private CompletableFuture<Void> eachShard(
            List<ShardId> shards, Function<ShardId, CompletableFuture<List<ShardId>>> visit) {
        return shards.isEmpty()
                ? Futures.done()
                : shop.batches()
                        .each(shards, visit)
                        .thenCompose(children -> eachShard(
                                children.stream().flatMap(List::stream).toList(), visit));
    }

    /** Gives the shard's children, if it has split. */
    private CompletableFuture<List<ShardId>> copyShard(ShardId shard, Sink sink) {
        return reader.isKnownSplit(shard)
                ? Futures.completed(shard.children())
                : reader.isAtRest(shard)
                        .thenCompose(still -> still ? Futures.completed(List.of()) : readShard(shard, sink));
    }

    private CompletableFuture<List<ShardId>> readShard(ShardId shard, Sink sink) {
        return reader.follow(shard, _ -> {}, sink::lose)
                .readAll()
                .thenComposeAsync(
                        manifests -> {
                            manifests.forEach(
                                    state -> sink.keep(state.namespaces().values()));
                            return manifests.getFirst().isSplit()
                                    ? Futures.completed(shard.children())
                                    : copy(singleTablesIn(manifests), sink).thenApply(_ -> List.of());
                        },
                        shop.background());
    }

    private List<TableImage> singleTablesIn(List<ShardState> manifests) {
        var images = new ArrayList<TableImage>();
        for (ShardState state : manifests) {
            notePacks(state, packSizes);
            var homes = new HashSet<TableName>();
            for (Tablet tablet : state.tablets()) {
                TableDefinition table = tablet.definition();
                TabletImage image = TabletImage.of(tablet);
                if (tablet.isHome() && !tablet.isDropped()) {
                    homes.add(table.name());
                }
                if (earlier.has(tablet, image)) {
                    continue;
                }
                if (table.tablets() > 1) {
                    spread.merge(
                            table.name(),
                            new Spread(table.tablets(), tablet.generations().loggedBytes()),
                            Spread::plus);
                } else if (!tablet.isDropped()) {
                    single.put(table.name(), tablet.generations().loggedBytes());
                    images.add(new TableImage(table, tablet.home().base(), List.of(image)));
                }
            }
            earlier.found(state.shard(), homes);
        }
        return images;
    }

    static void notePacks(ShardState state, Map<String, Integer> sizes) {
        state.packReferences().packs().forEach(pack -> sizes.put(pack.key(), pack.sizeBytes()));
    }

    private List<Map<TableName, Integer>> cohorts(List<Map<TableName, Spread>> groups) {
        var cohorts = new ArrayList<Map<TableName, Integer>>();
        long bytes = 0;
        for (Map<TableName, Spread> group : groups) {
            long own = group.values().stream().mapToLong(Spread::loggedBytes).sum();
            bytes += own;
            if (cohorts.isEmpty()
                    || bytes > shop.cohortBytes()
                    || cohorts.getLast().size() >= MOST_TABLES_IN_A_COHORT) {
                cohorts.add(new TreeMap<>());
                bytes = own;
            }
            group.forEach((table, size) -> cohorts.getLast().put(table, size.tablets));
        }
        return cohorts;
    }

    private CompletableFuture<Void> copyCohort(
            Map<TableName, Integer> tables, Function<Cohort, CompletableFuture<List<TableImage>>> reading, Sink sink) {
        return Futures.done()
                .thenComposeAsync(
                        _ -> reading.apply(new Cohort(reader, shop, tables, packSizes, sink::lose)), shop.loop())
                .thenCompose(images -> copy(images, sink));
    }

    private CompletableFuture<Void> copy(List<TableImage> images, Sink sink) {
        var again = new ConcurrentSkipListMap<TableName, Integer>();
        return LoggedPacks.of(images, shop)
                .thenCombine(AddedBucket.learnAll(store), (packed, _) -> new Reading(packed, again))
                .thenCompose(sink::copy)
                .thenCompose(_ -> again.isEmpty() ? Futures.done() : copyCohort(again, Cohort::read, sink));
    }

    /** Tables as they were at one reading, whose logged rows are in packs that exist only in memory. */
    private final class Reading implements Batch {
        private final LoggedPacks packed;
        private final Map<TableName, Integer> again;
        private final Map<TableName, Integer> tablets = new HashMap<>();
        private final Map<TableName, Boolean> verdicts = new ConcurrentHashMap<>();

        Reading(LoggedPacks packed, Map<TableName, Integer> again) {
            this.packed = packed;
            this.again = again;
            packed.tables()
                    .forEach(table -> tablets.put(table.name(), table.tablets().size()));
        }

        @Override
        public List<TableImage> tables() {
            return packed.tables();
        }

        @Override
        public CompletableFuture<byte[]> fetch(String key) {
            byte[] held = packed.packs().get(key);
            return held != null ? Futures.completed(held) : inKnownBucket(key).thenCompose(_ -> store.get(key));
        }

        @Override
        public CompletableFuture<byte[]> fetchRange(String key, long offset, int length) {
            byte[] held = packed.packs().get(key);
            return held != null
                    ? Futures.completed(Arrays.copyOfRange(held, (int) offset, (int) offset + length))
                    : store.getRange(key, offset, length);
        }

        private CompletableFuture<Void> inKnownBucket(String key) {
            return store.buckets().numberOf(key).isPresent()
                    ? Futures.done()
                    : Futures.failed(new TidewaterException(
                            ErrorCode.CORRUPT,
                            key + " is in an added bucket whose record, "
                                    + AddedBucket.keyOf(store.buckets().known()) + ", is missing"));
        }

        @Override
        public int sizeOfPack(String key) {
            byte[] held = packed.packs().get(key);
            return held != null ? held.length : Objects.requireNonNull(packSizes.get(key), key);
        }

        @Override
        public CompletableFuture<List<String>> listFolders(TableDefinition table) {
            return Futures.all(TableFolders.of(table).all(store.buckets()).stream()
                            .map(store::list)
                            .toList())
                    .thenApply(folders -> folders.stream().flatMap(List::stream).toList());
        }

        /**
         * Nodes delete nothing that a table names (rule R12), so an object is lost if a later reading still names it. The
         * answer is the same for all of a table's objects in one reading, so that no table is both kept and read again.
         */
        @Override
        public boolean isLost(TableName table, String key) {
            boolean lost = !missed.add(Map.entry(table, key));
            return verdicts.computeIfAbsent(table, _ -> {
                if (!lost) {
                    again.put(table, Objects.requireNonNull(tablets.get(table)));
                }
                return lost;
            });
        }
    }
}
