package io.tidewater.repair.copy;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.backup.CursorAhead;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.shard.state.Home;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.TornRestore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads some tables so that each one's offsets match its rows, although its tablets are in several logs that go on
 * growing. Runs on the loop.
 *
 * <p>The home is read first and the other tablets after it, since a later base table would hold rows beyond their
 * offsets. A tablet may meanwhile retire merges that the home's base table lacked. So every log is followed from before
 * the home is read, and each merge that passes is remembered. A busy table then needs no luck.
 */
final class Cohort {
    /** Well within the time between a snapshot's position and the trim of the log before it. */
    private static final Duration POLL = Duration.ofMillis(100);

    private static final int LOADS_AT_ONCE = 4;

    /**
     * A tablet as it was at one position of its shard's log.
     *
     * @param logPosition carries on through a split
     */
    record Seen(
            TableDefinition definition, @Nullable Home home, TabletImage image, long logPosition, boolean logIsShort) {}

    /** A table, and the states of its home and of its other tablets that it was put together from. */
    private record Fitted(TableImage image, Seen home, Map<TabletRef, Seen> others) {}

    /** A tablet that does not fit its home. Passing changes explain that once, but never twice with the same home. */
    private record Misfit(TabletRef tablet, String kind, long atHome) {}

    private final ShardReader reader;
    private final Workshop shop;
    private final Consumer<Loss> losses;
    private final Gate loads;

    /** The tables that are still to be read, each with its count of tablets. */
    private final Map<TableName, Integer> pending;

    private final Set<TableName> wanted;
    private final Map<ShardId, ShardReader.Tail> tails = new HashMap<>();
    private final Set<ShardId> split = new HashSet<>();

    /** By tablet, and by each one's last generation. */
    private final Map<TabletRef, Map<Long, Merge>> merges = new ConcurrentHashMap<>();

    private final Set<Misfit> misfits = new HashSet<>();
    private final Map<TableName, Fitted> fitted = new LinkedHashMap<>();
    private final Map<String, Integer> packSizes;

    /** Present only for {@link #readForJobs}. */
    private volatile @Nullable TabletHistory history;

    /** @param packSizes is told of each pack that the images name */
    Cohort(
            ShardReader reader,
            Workshop shop,
            Map<TableName, Integer> tables,
            Map<String, Integer> packSizes,
            Consumer<Loss> losses) {
        this.reader = reader;
        this.shop = shop;
        this.pending = new TreeMap<>(tables);
        this.wanted = Set.copyOf(tables.keySet());
        this.packSizes = packSizes;
        this.losses = losses;
        this.loads = new Gate(shop.loop(), LOADS_AT_ONCE);
    }

    /** The tables that still exist. */
    CompletableFuture<List<TableImage>> read() {
        return readLogs(pending).thenCompose(first -> {
            // A seal comes well before its version, so logs that were read together mostly fit.
            // No generation shows a tablet that was read before a restore gave it its offsets.
            if (first.values().stream().noneMatch(seen -> RestoringTransaction.isAmong(seen.image.transactions()))) {
                settle(first, first, _ -> false);
            }
            return pending.isEmpty()
                    ? Futures.completed(images())
                    : readLogs(pending).thenCompose(homes -> readRest(homes, true));
        });
    }

    /**
     * The same for tables that feed each other through jobs, so that no job's cursor is ahead of its input among them.
     *
     * <p>Reading an input again to its present end would find newer cursors in it, and busy jobs in a circle would never settle. So
     * the logs are read once more, and each input is taken only to the first state that some cursor needs. That state was logged
     * before the cursor was, and so were all the cursors in it. Hence all that is needed happened before the first reading ended.
     * If a trim has hidden such a state, a cursor stays ahead, and the caller tries again.
     */
    CompletableFuture<List<TableImage>> readForJobs() {
        var passed = new TabletHistory();
        history = passed;
        return read().thenCompose(found -> {
            if (cursorsAhead().isEmpty() && unmetByJobs().isEmpty()) {
                return Futures.completed(found);
            }
            var tablets = new HashMap<TableName, Integer>();
            found.forEach(table -> tablets.put(table.name(), table.tablets().size()));
            return readLogs(tablets).thenApply(_ -> {
                for (boolean moved = true; moved; ) {
                    moved = false;
                    for (CursorAhead cursor : cursorsAhead()) {
                        moved |= advanceInputOf(cursor, passed);
                    }
                    for (JobCommits.Need need : unmetByJobs()) {
                        Fitted table = Objects.requireNonNull(fitted.get(need.table()));
                        moved |= advance(table, passed.firstMeeting(table.home, need), passed);
                    }
                }
                return images();
            });
        });
    }

    private List<TableImage> images() {
        return fitted.values().stream().map(Fitted::image).toList();
    }

    /** Those whose input is one of these tables. */
    private List<CursorAhead> cursorsAhead() {
        var cursors = new Cursors();
        images().forEach(cursors::addAsRestored);
        return cursors.ahead().stream().filter(cursor -> cursor.input() != null).toList();
    }

    /** Returns whether it has put a later state of the input in place of the one that it had. */
    private boolean advanceInputOf(CursorAhead cursor, TabletHistory passed) {
        Fitted input = Objects.requireNonNull(fitted.get(cursor.input()));
        return advance(
                input,
                passed.firstReaching(input.home, Position.allIn(cursor.cursor()).getFirst()),
                passed);
    }

    /** Those of these tables. */
    private List<JobCommits.Need> unmetByJobs() {
        var jobs = new JobCommits();
        images().forEach(table ->
                jobs.add(table.name(), table.tablets().getFirst().transactions()));
        return jobs.unmet().stream()
                .filter(need -> fitted.containsKey(need.table()))
                .toList();
    }

    private boolean advance(Fitted input, Optional<Seen> wanted, TabletHistory passed) {
        Optional<Seen> home = wanted.filter(later -> later.logPosition > input.home.logPosition);
        if (home.isEmpty()) {
            return false;
        }
        var others = new HashMap<TabletRef, Seen>();
        for (int index = 1; index < home.get().definition.tablets(); index++) {
            TabletRef place = placeOf(input.image.name(), index);
            passed.firstBeside(home.get(), index, input.others.get(place)).ifPresent(seen -> others.put(place, seen));
        }
        return isRead(home.get(), others, _ -> false);
    }

    /**
     * A trim can take merges from under a slow reader, so each reading is tried with the next. Only every other pair counts
     * its misfits, since a second sight of one proves nothing unless its home was read after the first.
     */
    private CompletableFuture<List<TableImage>> readRest(Map<TabletRef, Seen> homes, boolean countsMisfits) {
        return readLogs(pending).thenCompose(others -> {
            settle(homes, others, found -> countsMisfits && isLasting(found));
            return pending.isEmpty() ? Futures.completed(images()) : readRest(others, !countsMisfits);
        });
    }

    /** These tables' tablets, by table and index, each as of some moment after this call. */
    private CompletableFuture<Map<TabletRef, Seen>> readLogs(Map<TableName, Integer> tables) {
        var positions = new TreeSet<Long>();
        tables.forEach((table, tablets) ->
                IntStream.range(0, tablets).forEach(index -> positions.add(HashSpace.positionOf(table, index))));
        var seen = new HashMap<TabletRef, Seen>();
        var following = new ArrayList<CompletableFuture<Void>>();
        CompletableFuture<Void> allRead = Futures.pending();
        BiConsumer<ShardReader.Tail, List<ShardState>> arrived = (tail, manifests) -> {
            manifests.forEach(state -> note(state, seen));
            following.add(keepUp(tail, allRead));
        };
        return readAll(reader.roots(), positions, arrived)
                .whenComplete((_, _) -> allRead.complete(null))
                .thenCompose(_ -> shop.loop().resume(Futures.all(following)))
                .thenApply(_ -> seen);
    }

    private CompletableFuture<Void> readAll(
            List<ShardId> shards,
            NavigableSet<Long> positions,
            BiConsumer<ShardReader.Tail, List<ShardState>> arrived) {
        return shop.loop()
                .resume(Futures.allOf(shards.stream()
                        .filter(shard ->
                                !positions.subSet(shard.start(), shard.end()).isEmpty())
                        .map(shard -> read(shard, positions, arrived))
                        .toArray(CompletableFuture[]::new)));
    }

    private CompletableFuture<Void> read(
            ShardId shard, NavigableSet<Long> positions, BiConsumer<ShardReader.Tail, List<ShardState>> arrived) {
        if (split.contains(shard)) {
            return readAll(shard.children(), positions, arrived);
        }
        boolean isNew = !tails.containsKey(shard);
        ShardReader.Tail tail = tails.computeIfAbsent(shard, _ -> reader.follow(shard, this::watch, losses));
        return shop.loop()
                .resume(isNew ? loads.pass(1, tail::read) : tail.read())
                .thenCompose(manifests -> {
                    if (manifests.getFirst().isSplit()) {
                        split.add(shard);
                        tails.remove(shard);
                        return read(shard, positions, arrived);
                    }
                    arrived.accept(tail, manifests);
                    return Futures.done();
                });
    }

    /** A log that was left alone while a slower one is read would be trimmed, and the merges in it missed. */
    private CompletableFuture<Void> keepUp(ShardReader.Tail tail, CompletableFuture<Void> until) {
        return Futures.anyOf(until, shop.loop().sleep(POLL))
                .thenCompose(_ -> until.isDone() ? Futures.done() : tail.read().thenCompose(_ -> keepUp(tail, until)));
    }

    /** On the replay's thread. Other tables' rows are not kept. */
    private void watch(ShardState state) {
        state.forgetTablesBut(wanted);
        for (Tablet tablet : state.tablets()) {
            if (!tablet.isHome()) {
                Map<Long, Merge> known = merges.computeIfAbsent(tablet.ref(), _ -> new ConcurrentHashMap<>());
                tablet.generations().merges().forEach(merge -> known.put(merge.to(), merge));
            }
        }
        TabletHistory passed = history;
        if (passed != null) {
            boolean keptAny = false;
            for (Tablet tablet : state.tablets()) {
                keptAny |= passed.offer(tablet, () -> seenIn(state, tablet));
            }
            if (keptAny) {
                ClusterSource.notePacks(state, packSizes);
            }
        }
    }

    private void note(ShardState state, Map<TabletRef, Seen> seen) {
        ClusterSource.notePacks(state, packSizes);
        for (Tablet tablet : state.tablets()) {
            seen.put(placeOf(tablet.ref().table(), tablet.index()), seenIn(state, tablet));
        }
    }

    private Seen seenIn(ShardState state, Tablet tablet) {
        return new Seen(
                tablet.definition(),
                tablet.isHome() ? tablet.home() : null,
                TabletImage.of(tablet),
                state.position(),
                reader.foundShort(state.shard()));
    }

    static TabletRef placeOf(TableName table, int index) {
        return new TabletRef(table, null, index);
    }

    private void settle(Map<TabletRef, Seen> homes, Map<TabletRef, Seen> others, Predicate<List<Misfit>> lasting) {
        for (var table : List.copyOf(pending.entrySet())) {
            TableName name = table.getKey();
            Seen first = homes.get(placeOf(name, 0));
            if (first != null && first.definition.tablets() > table.getValue()) {
                pending.put(name, first.definition.tablets());
            } else if (first == null
                    ? isGone(name, table.getValue(), others, lasting)
                    : isRead(first, others, lasting)) {
                pending.remove(name);
            }
        }
    }

    /** A home is the first of a table's tablets to be made, and the last to be removed. */
    private boolean isGone(TableName name, int tablets, Map<TabletRef, Seen> others, Predicate<List<Misfit>> lasting) {
        List<Misfit> homeless = IntStream.range(0, tablets)
                .mapToObj(index -> others.get(placeOf(name, index)))
                .filter(Objects::nonNull)
                .map(seen -> new Misfit(new TabletRef(name, seen.definition.id(), 0), "homeless", 0))
                .distinct()
                .toList();
        if (homeless.isEmpty()) {
            return true;
        }
        if (!lasting.test(homeless)) {
            return false;
        }
        losses.accept(new Loss(
                List.of(name),
                name + " is left out: the log of its first tablet, which held its base table, no longer has it"));
        return true;
    }

    private boolean isRead(Seen first, Map<TabletRef, Seen> others, Predicate<List<Misfit>> lasting) {
        Home home = Objects.requireNonNull(first.home);
        if (home.dropped()) {
            return true;
        }
        TableDefinition table = first.definition;
        var found = new ArrayList<Misfit>();
        var tablets = new ArrayList<>(List.of(first.image));
        var remnants = new ArrayList<>(List.of(first.image.asRemnant(table, first.logIsShort)));
        for (int index = 1; index < table.tablets(); index++) {
            var ref = new TabletRef(table.name(), table.id(), index);
            long published = home.published().get(index);
            Seen seen = others.get(placeOf(table.name(), index));
            TabletImage image;
            if (seen == null || !seen.definition.id().equals(table.id())) {
                found.add(new Misfit(ref, "absent", published + home.installedSchemas()));
                image = TabletImage.empty(index);
                if (home.installedSchemas() > 0) {
                    image = image.withFlaw("tablet " + index + " is gone, with its streams and its unpublished rows");
                }
                remnants.add(image.asRemnant(null, false));
            } else {
                if (seen.definition.schemaId() > first.definition.schemaId()) {
                    found.add(new Misfit(ref, "later schema", first.definition.schemaId()));
                    table = seen.definition.schemaId() > table.schemaId() ? seen.definition : table;
                }
                image = seen.image.recalling(merges.getOrDefault(ref, Map.of()), published);
                boolean lacksTheEndOfItsRestore = seen.definition.rules().restoring() != null
                        && first.definition.rules().restoring() == null
                        && home.installedSchemas() == first.definition.schemas().size();
                if (lacksTheEndOfItsRestore) {
                    found.add(new Misfit(ref, "still shut", home.installedSchemas()));
                }
                remnants.add(image.asRemnant(
                        seen.definition,
                        seen.logIsShort
                                || lacksTheEndOfItsRestore
                                || seen.definition.schemaId() > first.definition.schemaId()));
            }
            TabletImage beside = image.fittedTo(published, table.tablets());
            if (beside.flaws().size() > image.flaws().size()) {
                found.add(new Misfit(ref, "other generations", published));
            }
            tablets.add(beside);
        }
        if (!found.isEmpty() && !lasting.test(found)) {
            return false;
        }
        var image = new TableImage(table, home.base(), tablets);
        // A restore that is only under way is no damage, and must not fail a backup.
        TableImage trusted = remnants.stream().anyMatch(TornRestore.Remnant::harmed)
                ? image.despite(
                        new TornRestore(first.definition, image.hasBase(), first.image.transactions(), remnants))
                : image;
        fitted.put(table.name(), new Fitted(trusted, first, others));
        return true;
    }

    /** Whether every one of these was found at an earlier reading too. */
    private boolean isLasting(List<Misfit> found) {
        return !misfits.addAll(found);
    }
}
