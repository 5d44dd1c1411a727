package io.tidewater.repair.backup;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.RunResult;
import io.tidewater.repair.copy.Gate;
import io.tidewater.repair.copy.LoggedPacks;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup's prefix holds, as one run sees it: what it may use again, and what it may delete. Thread-safe.
 *
 * <p>A deletion can land long after its sender has died, so only what no later run will use is deleted. A run uses the
 * objects of the last complete backup, and those that later runs copied from the cluster and that its tables still name.
 *
 * <p>So the runs that name a copy follow each other without a gap, from the first that finished after it was stored. If that run
 * does not name it, or the oldest run that is still kept does not, then none does. No other earlier run's index need be read.
 */
final class Stock implements Shelf {
    private static final int SWEPT_AT_ONCE = 32;
    private static final int DELETED_IN_A_ROW = 20_000;

    private final ObjectStore backup;
    private final Workshop shop;
    private final Runs runs;
    private final long run;

    /** By original key. */
    private final Map<String, Copy> usable = new HashMap<>();

    /** The copies that the last backup has of dropped tables. A live table that used one would leave a gap in the runs that name it. */
    private final Map<String, Copy> ofDroppedTables = new HashMap<>();

    /** The copies that the last backup names and the store has lost, by original key. */
    private final Map<String, Copy> missing = new HashMap<>();

    /** Those of unfinished runs that this one has not used yet. */
    private final Set<Copy> leftovers = new LinkedHashSet<>();

    /** The last backup's base tables, by the key of their metadata. */
    private final Map<String, Base> bases = new HashMap<>();

    private final Map<String, Integer> formerTables = new HashMap<>();
    private final Set<String> unreadableParts = new TreeSet<>();
    private final Set<Copy> listed = new LinkedHashSet<>();

    /** What the last backup needs, until that is sorted out, and then what this run's does. */
    private final Set<Copy> indexed = new HashSet<>();

    private volatile boolean closed;

    private Stock(ObjectStore backup, Workshop shop, Runs runs, long run) {
        this.backup = backup;
        this.shop = shop;
        this.runs = runs;
        this.run = run;
    }

    /** Takes stock for a run that has just begun, and deletes what killed runs left that is of no use. */
    static CompletableFuture<Stock> take(ObjectStore backup, Workshop shop, Runs runs, Runs.Run run) {
        var stock = new Stock(backup, shop, runs, run.number());
        return Futures.all(Copy.folders().stream()
                        .map(folder -> backup.list(folder).thenAcceptAsync(stock::noteListed, shop.background()))
                        .toList())
                .thenCompose(_ -> Index.lastFinished(backup, runs))
                .thenCompose(last -> stock.readIndex(last)
                        // A later run may have deleted that index, whose copies would then look useless.
                        .thenCompose(_ -> runs.hasEntryAfter(run.number()))
                        .thenCompose(followed ->
                                followed ? Futures.failed(runs.superseded()) : Changes.mayFollow(backup, last))
                        .thenCompose(hasChanges -> stock.sort(last, hasChanges)))
                .thenApply(_ -> stock);
    }

    private synchronized void noteListed(List<String> keys) {
        keys.forEach(key -> Copy.at(key).filter(copy -> copy.run() < run).ifPresent(listed::add));
    }

    /** A part that is damaged only makes this run copy its tables again. {@link Backup} sees to dropped ones. */
    private CompletableFuture<?> readIndex(Optional<Runs.Run> last) {
        if (last.isEmpty()) {
            return Futures.done();
        }
        Runs.Run finished = last.get();
        if (finished.number() > run) {
            throw runs.superseded();
        }
        int parts = finished.result().parts() + finished.result().droppedParts().size();
        return shop.batches()
                .each(
                        IntStream.range(0, parts).boxed().toList(),
                        number -> Index.read(backup, finished, number, shop)
                                .thenAccept(part -> noteIndexed(
                                        number,
                                        part,
                                        number >= finished.result().parts()))
                                .exceptionally(this::noteDamaged));
    }

    private synchronized void noteIndexed(int number, IndexPart part, boolean isOfDroppedTables) {
        Map<String, Copy> known = isOfDroppedTables ? ofDroppedTables : usable;
        part.copies().forEach(copy -> (listed.contains(copy) ? known : missing).put(copy.original(), copy));
        for (IndexPart.IndexedTable table : part.tables()) {
            formerTables.put(table.definition().id(), number);
            if (listed.containsAll(table.baseObjects())) {
                bases.put(table.base().metadataKey(), new Base(table.baseRows(), table.baseObjects()));
            }
        }
        part.copies().forEach(indexed::add);
    }

    private synchronized @Nullable Void noteDamaged(Throwable failure) {
        unreadableParts.add(Unreadable.from(failure).key());
        return null;
    }

    /** @param hasChanges whether a follower's changes may name copies that came after the last run. Those stay until this one finishes */
    private CompletableFuture<Void> sort(Optional<Runs.Run> last, boolean hasChanges) {
        long finished = last.map(Runs.Run::number).orElse(0L);
        long replaced = last.map(Stock::newestBefore).orElse(0L);
        var useless = new ArrayList<Copy>();
        synchronized (this) {
            boolean indexIsWhole = unreadableParts.isEmpty()
                    && last.filter(Index::lacksItsNotes).isEmpty();
            for (Copy copy : listed) {
                if (copy.run() <= finished) {
                    if (indexIsWhole && copy.run() > replaced && !indexed.contains(copy)) {
                        useless.add(copy);
                    }
                } else if (copy.original().startsWith(LoggedPacks.FOLDER)) {
                    if (!hasChanges) {
                        useless.add(copy);
                    }
                } else {
                    usable.putIfAbsent(copy.original(), copy);
                    if (!hasChanges) {
                        leftovers.add(copy);
                    }
                }
            }
            useless.forEach(listed::remove);
            indexed.clear();
        }
        return Futures.allOf(delete(useless), deleteIndexesBut(last));
    }

    /** The number of the newest earlier run that this one keeps, or 0. */
    private static long newestBefore(Runs.Run finished) {
        List<RunResult.EarlierRun> earlier = finished.result().earlierRuns();
        return earlier.isEmpty() ? 0 : earlier.getFirst().run();
    }

    /** To be called once every live table has been copied. */
    synchronized void offerCopiesOfDroppedTables() {
        ofDroppedTables.forEach(usable::putIfAbsent);
    }

    @Override
    public CompletableFuture<byte[]> read(Copy copy) {
        return backup.get(copy.key());
    }

    synchronized boolean isListed(Copy copy) {
        return listed.contains(copy);
    }

    @Override
    public synchronized Optional<Copy> find(String original, int packBytes) {
        Optional<Copy> found = Optional.ofNullable(usable.get(original)).filter(copy -> copy.packBytes() == packBytes);
        found.ifPresent(leftovers::remove);
        return found;
    }

    /** The ids of the last backup's tables, other than these, each with its part of that index. */
    synchronized Map<String, Integer> formerTablesBut(Set<String> kept) {
        var others = new HashMap<>(formerTables);
        kept.forEach(others::remove);
        return others;
    }

    /**
     * Whether the last backup's unreadable parts may hold a table that the cluster no longer has. Only a copy from a table's folder
     * shows that they held that one.
     *
     * @param live the folders of the cluster's tables, by id
     */
    synchronized boolean mayHideDropped(Runs.Run last, Map<String, TableFolders> live) {
        long unread = last.result().tables()
                - formerTables.values().stream()
                        .filter(part -> part < last.result().parts())
                        .count();
        if (unread <= 0) {
            return false;
        }
        var copied = new TreeSet<String>();
        listed.stream().filter(copy -> copy.run() <= last.number()).forEach(copy -> copied.add(copy.original()));
        return unread
                > live.entrySet().stream()
                        .filter(table -> !formerTables.containsKey(table.getKey()))
                        .map(table -> table.getValue().stem())
                        .filter(stem -> Objects.requireNonNullElse(copied.ceiling(stem), "")
                                .startsWith(stem))
                        .count();
    }

    /** The keys of the last backup's parts that are missing or damaged. */
    synchronized List<String> unreadableParts() {
        return List.copyOf(unreadableParts);
    }

    @Override
    public synchronized Optional<Base> findBase(String metadataKey) {
        return Optional.ofNullable(bases.get(metadataKey));
    }

    @Override
    public CompletableFuture<Copy> add(String original, int packBytes, byte[] bytes) {
        var copy = new Copy(original, run, packBytes);
        return shop.upload(backup, copy.key(), bytes).thenApply(_ -> {
            synchronized (this) {
                usable.put(original, copy);
                listed.add(copy);
            }
            return copy;
        });
    }

    @Override
    public CompletableFuture<Void> repairEarlierCopy(String original, int packBytes, byte[] bytes) {
        Copy earlier;
        synchronized (this) {
            earlier = usable.getOrDefault(original, missing.get(original));
            if (earlier == null || earlier.packBytes() != packBytes) {
                return Futures.done();
            }
            listed.add(earlier);
        }
        return shop.upload(backup, earlier.key(), bytes);
    }

    /** The backup that this run makes needs these. */
    synchronized void keep(IndexPart part) {
        part.copies().forEach(indexed::add);
    }

    /**
     * Deletes the leftovers that the cluster has deleted, which no table will name again. So a backup stays bounded even
     * if no run ever finishes. Packs go first, since they are replaced soonest.
     */
    CompletableFuture<Void> sweep(ObjectStore cluster) {
        List<List<Copy>> rounds;
        synchronized (this) {
            rounds = leftovers.stream()
                    .filter(copy -> cluster.buckets().numberOf(copy.original()).isPresent())
                    .sorted(Comparator.comparing(copy -> copy.packBytes() == 0))
                    .gather(Gatherers.windowFixed(SWEPT_AT_ONCE))
                    .toList();
        }
        return new Gate(shop.loop(), 1)
                .each(rounds, some -> sweep(some, cluster))
                .thenRun(() -> {});
    }

    private CompletableFuture<Void> sweep(List<Copy> some, ObjectStore cluster) {
        return Futures.all(some.stream()
                        .filter(this::isLeftover)
                        .map(copy -> cluster.peek(copy.original(), 0, 1)
                                .thenApply(found -> Optional.of(copy).filter(_ -> found.isEmpty())))
                        .toList())
                .thenCompose(looks -> {
                    List<Copy> gone = looks.stream().flatMap(Optional::stream).toList();
                    // A run that began before they went may be using them.
                    return gone.isEmpty()
                            ? Futures.done()
                            : runs.hasEntryAfter(run)
                                    .thenCompose(followed -> followed ? Futures.done() : delete(withdraw(gone)));
                });
    }

    private synchronized boolean isLeftover(Copy copy) {
        return !closed && leftovers.contains(copy);
    }

    private synchronized List<Copy> withdraw(List<Copy> gone) {
        List<Copy> unused = gone.stream().filter(leftovers::contains).toList();
        for (Copy copy : unused) {
            leftovers.remove(copy);
            listed.remove(copy);
            usable.remove(copy.original(), copy);
        }
        return unused;
    }

    /** Ends the sweep. */
    void close() {
        closed = true;
    }

    /** Once this run has finished, deletes all that neither it nor an earlier run that it keeps needs. */
    CompletableFuture<Void> prune(Runs.Run finished) {
        List<Copy> unnamed;
        synchronized (this) {
            unnamed = listed.stream().filter(copy -> !indexed.contains(copy)).toList();
        }
        long replaced = newestBefore(finished);
        return deleteIndexesBut(Optional.of(finished))
                .thenCompose(_ -> Changes.deleteThoseIn(finished, backup))
                .thenCompose(_ -> delete(
                        unnamed.stream().filter(copy -> copy.run() > replaced).toList()))
                .thenCompose(_ -> replaced == 0
                        ? Futures.done()
                        : deleteUnlessNamedBy(KeptRuns.before(finished).getLast(), unnamed));
    }

    /** Deletes those of the candidates that the oldest run could have named, and does not. If its index is damaged they wait for it to go. */
    private CompletableFuture<Void> deleteUnlessNamedBy(Runs.Run oldest, List<Copy> candidates) {
        Set<Copy> spent = ConcurrentHashMap.newKeySet();
        candidates.stream().filter(copy -> copy.run() <= oldest.number()).forEach(spent::add);
        if (spent.isEmpty()) {
            return Futures.done();
        }
        return shop.batches()
                .each(
                        IntStream.range(0, oldest.result().parts()).boxed().toList(),
                        number -> Index.read(backup, oldest, number, shop)
                                .thenAccept(part -> part.copies().forEach(spent::remove))
                                .exceptionally(failure -> {
                                    var _ = Unreadable.from(failure);
                                    spent.clear();
                                    return null;
                                }))
                .thenCompose(
                        _ -> delete(candidates.stream().filter(spent::contains).toList()));
    }

    /** Deletes what earlier runs stored under the index's folder, but for all of the last finished one's and the parts of those it keeps. */
    private CompletableFuture<Void> deleteIndexesBut(Optional<Runs.Run> last) {
        long finished = last.map(Runs.Run::number).orElse(0L);
        Set<String> kept = last.stream()
                .flatMap(each -> each.result().earlierRuns().stream())
                .flatMap(earlier ->
                        IntStream.range(0, earlier.parts()).mapToObj(part -> IndexPart.keyOf(earlier.run(), part)))
                .collect(Collectors.toSet());
        return backup.list(IndexPart.FOLDER)
                .thenCompose(keys -> backup.delete(keys.stream()
                        .filter(key ->
                                Keys.numberIn(key) < run && Keys.numberIn(key) != finished && !kept.contains(key))
                        .toList()));
    }

    private CompletableFuture<Void> delete(List<Copy> copies) {
        return Futures.allOf(copies.stream()
                .map(Copy::key)
                .gather(Gatherers.windowFixed(DELETED_IN_A_ROW))
                .map(backup::delete)
                .toArray(CompletableFuture[]::new));
    }
}
