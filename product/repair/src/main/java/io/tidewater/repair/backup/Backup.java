package io.tidewater.repair.backup;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Identity;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.format.backup.RunResult;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.repair.copy.ClusterSource;
import io.tidewater.repair.copy.Cursors;
import io.tidewater.repair.copy.Reservation;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run that brings a backup up to date. It copies what is new, writes an index of its own, and only then makes that
 * the backup. Until that one write the last complete backup stands whole, and afterwards it is one of the {@link KeptRuns}.
 */
public final class Backup implements Source.Sink {
    static final String RUNS = "runs/";
    static final String RESERVATION =
            "holds a backup, on which no node can start. `tidewater restore` makes a new cluster from it";

    private static final int KEYS_SEARCHED = 10;

    /** How soon a run notices that another has taken over. It could not finish anyway. */
    private static final Duration RIVAL_INTERVAL = Duration.ofSeconds(5);

    private final ObjectStore backup;
    private final Workshop shop;
    private final Stock stock;
    private final Copier copier;
    private final long run;
    private final Duration keepDropped;
    private final Duration keepRuns;
    private final StoreTime began;
    private final AtomicInteger parts = new AtomicInteger();
    private final Map<TableName, Entry> entries = new ConcurrentHashMap<>();
    private final List<RunResult.Superseded> superseded = new ArrayList<>();
    private final Cursors cursors = new Cursors();
    private final Set<SavedNamespace> namespaces = ConcurrentHashMap.newKeySet();

    /** A table in this run's index. */
    private record Entry(String id, TableFolders folders, long rows, int part) {}

    /**
     * How a run treats what earlier ones copied.
     *
     * @param trustsCopies whether to keep their copies without reading them
     * @param keepDropped how long a table stays after a run has first missed it
     * @param keepRuns how long a run stays after the next has replaced it
     */
    public record Policy(boolean trustsCopies, Duration keepDropped, Duration keepRuns) {}

    /** The backup's store has lost copies that a follower had made. */
    static final class Incomplete extends TidewaterException {
        private static final long serialVersionUID = 1;

        final transient Set<Copy> missing;

        Incomplete(Set<Copy> missing, ObjectStore backup) {
            super(
                    ErrorCode.CORRUPT,
                    backup.locationOf("") + " has lost " + Words.counted(missing.size(), "object")
                            + ", which will be copied again");
            this.missing = missing;
        }
    }

    private Backup(ObjectStore backup, Workshop shop, Stock stock, Runs.Run run, Policy policy) {
        this.backup = backup;
        this.shop = shop;
        this.stock = stock;
        this.copier =
                new Copier(shop, stock, policy.trustsCopies ? Copier.Trust.ALL_BUT_SHARED_PACKS : Copier.Trust.NONE);
        this.keepDropped = policy.keepDropped;
        this.keepRuns = policy.keepRuns;
        this.run = run.number();
        long own = run.entry().beganAtMillis();
        long now = shop.loop().wallMillis();
        long error =
                backup.storeTime(RUNS).map(time -> now - time.nearestTo(now)).orElse(0L);
        this.began = new StoreTime(Math.min(own, own - error), Math.max(own, own - error));
    }

    /**
     * The result holds every row that was acknowledged before this call.
     *
     * @param cluster the store that the source reads
     */
    public static CompletableFuture<Runs.Run> run(
            ClusterSource source, ObjectStore cluster, ObjectStore backup, Policy policy, Workshop shop) {
        var runs = new Runs(backup, RUNS);
        long now = shop.loop().wallMillis();
        var entry = new RunEntry(
                Long.toHexString(shop.loop().random().nextLong()),
                now,
                cluster.locationOf(""),
                source.provenance().asOf(now),
                null);
        return reserve(backup, source.provenance())
                .thenCompose(_ -> begin(runs, entry, backup))
                .thenCompose(run -> Stock.take(backup, shop, runs, run).thenCompose(stock -> {
                    CompletableFuture<Runs.Run> done =
                            new Backup(backup, shop, stock, run, policy).fill(source, cluster, runs, run);
                    watchForRival(runs, run, done, shop);
                    return done;
                }));
    }

    static CompletableFuture<Void> reserve(ObjectStore backup, Provenance source) {
        String url = backup.locationOf("");
        source.overlap(url).ifPresent(own -> {
            throw refusal(url + " overlaps " + own + ", which is or was the cluster's. Give the backup another prefix");
        });
        return Reservation.make(backup, RESERVATION)
                .thenCompose(ours -> ours
                        ? Futures.done()
                        : showsRuns(backup).thenCompose(isBackup -> {
                            if (!isBackup) {
                                throw refusal(url + " holds objects, and is not a backup. Give an empty prefix");
                            }
                            return Reservation.renew(backup, RESERVATION);
                        }));
    }

    /** Whether a prefix without the reservation is a backup that has lost it. Another program may have a folder of this name. */
    static CompletableFuture<Boolean> showsRuns(ObjectStore prefix) {
        return prefix.list(RUNS, "", KEYS_SEARCHED)
                .thenCompose(keys -> keys.stream()
                        .filter(key -> key.matches(RUNS + "\\d{12}"))
                        .findFirst()
                        .map(key -> Futures.all(Stream.of(key, Keys.CLUSTER, Identity.KEY)
                                        .map(prefix::find)
                                        .toList())
                                .thenApply(found -> found.getFirst()
                                                .filter(bytes -> !Envelope.isDamaged(bytes))
                                                .isPresent()
                                        && found.stream().skip(1).allMatch(Optional::isEmpty)))
                        .orElseGet(() -> Futures.completed(false)));
    }

    static CompletableFuture<Runs.Run> begin(Runs runs, RunEntry entry, ObjectStore backup) {
        return runs.last()
                .thenCompose(last -> last.isPresent() ? Futures.completed(last) : lastIfIndexed(runs, backup))
                .thenCompose(last -> {
                    if (last.isPresent() && !last.get().entry().source().isOfSameCluster(entry.source())) {
                        throw refusal(backup.locationOf("") + " holds the backup of another cluster, at "
                                + last.get().entry().from() + ". Give this one a prefix of its own");
                    }
                    // The next number is that follower's tag, and a run takes stock only of the copies tagged below its
                    // own.
                    boolean isNextATag = !Follower.isAuthorOf(entry)
                            && last.map(Runs.Run::entry)
                                    .filter(newest -> newest.result() == null && Follower.isAuthorOf(newest))
                                    .isPresent();
                    return runs.begin(last, entry)
                            .thenCompose(begun -> isNextATag && begun.isPresent()
                                    ? runs.begin(begun, entry)
                                    : Futures.completed(begun));
                })
                .thenCompose(begun -> begun.map(Futures::completed).orElseGet(() -> begin(runs, entry, backup)));
    }

    /** An index without a run shows that the runs are lost. Their numbers would be used again, and what they had read forgotten. */
    private static CompletableFuture<Optional<Runs.Run>> lastIfIndexed(Runs runs, ObjectStore backup) {
        return backup.list(IndexPart.FOLDER)
                .thenCompose(keys -> keys.stream().allMatch(key -> key.endsWith("/"))
                        ? Futures.completed(Optional.empty())
                        : runs.last().thenApply(last -> {
                            if (last.isEmpty()) {
                                throw new TidewaterException(
                                        ErrorCode.CORRUPT,
                                        backup.locationOf(RUNS) + " has lost the entry of the last backup."
                                                + " Put that object back, or back up to an empty prefix");
                            }
                            return last;
                        }));
    }

    private static void watchForRival(Runs runs, Runs.Run run, CompletableFuture<?> done, Workshop shop) {
        shop.loop().schedule(RIVAL_INTERVAL, () -> {
            if (!done.isDone()) {
                runs.hasEntryAfter(run.number()).whenComplete((followed, failure) -> {
                    if (failure == null && followed) {
                        shop.stop(runs.superseded());
                    } else {
                        watchForRival(runs, run, done, shop);
                    }
                });
            }
        });
    }

    private CompletableFuture<Runs.Run> fill(ClusterSource source, ObjectStore cluster, Runs runs, Runs.Run begun) {
        // Whatever the sweep misses goes when this run finishes.
        CompletableFuture<?> swept = stock.sweep(cluster).exceptionally(_ -> null);
        // A bucket that was wound back whole shows no sign of it, and the last backup may have the only copy of its
        // rows.
        CompletableFuture<RunResult> concluded = Index.lastFinished(backup, runs)
                .thenCompose(last -> Changes.newestLogEnds(backup, last, shop)
                        .thenAccept(source::requirePassed)
                        .thenCompose(_ -> source.copyTo(this))
                        .thenCompose(_ -> source.catchUpWithJobs(cursors, this::supersede, this))
                        .thenCompose(_ -> storeNamespaces())
                        .thenApply(_ -> last))
                .whenComplete((_, _) -> stock.close())
                .thenCompose(last -> swept.thenCompose(_ -> conclude(source, last, null)));
        return finish(runs, begun, concluded);
    }

    /**
     * Makes a run of what a follower has copied, and reads nothing of the cluster for it. Packs stay whole, since later changes name them.
     * Fails as {@link Incomplete} if the backup's store has lost any of it.
     */
    static CompletableFuture<Runs.Run> record(
            Contents.Frozen held,
            Runs.Run begun,
            ClusterSource source,
            ObjectStore backup,
            Policy policy,
            Workshop shop) {
        var runs = new Runs(backup, RUNS);
        return Stock.take(backup, shop, runs, begun).thenCompose(stock -> {
            var run = new Backup(backup, shop, stock, begun, policy);
            Set<Copy> missing =
                    held.live().copies().filter(copy -> !stock.isListed(copy)).collect(Collectors.toSet());
            if (!missing.isEmpty()) {
                throw new Incomplete(missing, backup);
            }
            run.keep(held.live().namespaces());
            return run.finish(
                    runs,
                    begun,
                    shop.batches()
                            .each(Index.inParts(held.live()), part -> run.index(part, false))
                            .thenCompose(_ -> run.storeNamespaces())
                            .thenCompose(_ -> Index.lastFinished(backup, runs))
                            .thenCompose(last -> run.conclude(source, last, held)));
        });
    }

    private CompletableFuture<Void> storeNamespaces() {
        return namespaces.isEmpty()
                ? Futures.done()
                : store(
                        parts.getAndIncrement(),
                        new IndexPart(List.of(), List.of(), SavedNamespace.newestOf(namespaces.stream())));
    }

    private CompletableFuture<Runs.Run> finish(Runs runs, Runs.Run begun, CompletableFuture<RunResult> concluded) {
        return concluded
                // A later run that has finished has deleted the last index, and this run's copies.
                .exceptionallyCompose(failure -> runs.hasEntryAfter(run)
                        .thenCompose(followed -> Futures.failed(followed ? runs.superseded() : failure)))
                .thenCompose(result -> runs.finish(begun, begun.entry().source(), result))
                .thenCompose(finished -> clearUp(runs, finished).thenApply(_ -> finished));
    }

    private void supersede(Set<TableName> tables) {
        for (TableName table : tables) {
            Entry earlier = entries.remove(table);
            if (earlier != null) {
                superseded.add(new RunResult.Superseded(earlier.part, table));
            }
        }
    }

    private CompletableFuture<RunResult> conclude(
            ClusterSource source, Optional<Runs.Run> last, Contents.@Nullable Frozen followed) {
        int liveParts = parts.get();
        stock.offerCopiesOfDroppedTables();
        Set<String> kept = ConcurrentHashMap.newKeySet();
        entries.values().forEach(entry -> kept.add(entry.id));
        List<Contents.Dropped> lately = followed == null || keepDropped.isZero()
                ? List.of()
                : followed.droppedSince(Changes.placeOf(last.orElseThrow()));
        lately.forEach(dropped -> dropped.part()
                .tables()
                .forEach(table -> kept.add(table.definition().id())));
        Set<String> live = Set.copyOf(kept);
        // In the order of their drops, the last first, which no clock can confuse.
        var former = new LinkedHashSet<Integer>();
        last.ifPresent(earlier -> {
            requireNotes(earlier);
            requireNoneHidden(earlier);
            stock.formerTablesBut(live).values().stream()
                    .filter(part -> part < earlier.result().parts())
                    .sorted()
                    .forEach(former::add);
            earlier.result().droppedParts().forEach(dropped -> former.add(dropped.part()));
        });
        return shop.batches()
                .each(lately, this::keepDropped)
                .thenCompose(newer -> shop.batches()
                        .each(List.copyOf(former), part -> keepDropped(last.orElseThrow(), part, live, kept))
                        .thenApply(older -> Stream.concat(
                                        newer.stream(), older.stream().flatMap(Optional::stream))
                                .toList()))
                .thenCompose(dropped -> requireNoRestoreNeeds(
                                stock.formerTablesBut(kept).keySet(), source)
                        .thenApply(_ -> new RunResult(
                                entries.size(),
                                entries.values().stream().mapToLong(Entry::rows).sum(),
                                liveParts,
                                List.of(),
                                followed == null ? source.logEnds() : followed.logEnds(),
                                List.of(),
                                superseded,
                                dropped,
                                last.map(replaced -> KeptRuns.stillKept(replaced, began, keepRuns))
                                        .orElse(null),
                                followed == null ? null : followed.through())));
    }

    /** Keeps tables that a follower has seen dropped, as they last were. */
    private CompletableFuture<RunResult.DroppedPart> keepDropped(Contents.Dropped tables) {
        var dates = new RunResult.DroppedPart(parts.getAndIncrement(), tables.asOfMillis(), began.latestMillis());
        return SharedPacks.withoutOthersRows(tables.part(), backup, stock, shop)
                .exceptionally(failure -> {
                    throw lossOfDropped(Unreadable.from(failure).key(), "holds rows of dropped tables");
                })
                .thenCompose(own -> store(dates.part(), own))
                .thenApply(_ -> dates);
    }

    private void requireNotes(Runs.Run last) {
        if (!keepDropped.isZero() && Index.lacksItsNotes(last)) {
            throw lossOfDropped(IndexPart.keyOfNotes(last.number()), "lists dropped tables");
        }
    }

    /** The cluster makes up for a lost part of the index only if it still has all of that part's tables. */
    private void requireNoneHidden(Runs.Run last) {
        List<String> lost = stock.unreadableParts();
        if (!keepDropped.isZero()
                && !lost.isEmpty()
                && stock.mayHideDropped(
                        last,
                        entries.values().stream()
                                .collect(Collectors.toMap(Entry::id, Entry::folders, (one, _) -> one)))) {
            throw lossOfDropped(lost.getFirst(), "lists tables that may have been dropped");
        }
    }

    private TidewaterException lossOfDropped(String key, String role) {
        return new TidewaterException(
                ErrorCode.CORRUPT,
                backup.locationOf(key) + " " + role + ", and is missing or damaged, so the last backup stays as"
                        + " it was. Put that object back, or give up the dropped tables with --keep-dropped 0s");
    }

    /**
     * Takes over the tables that are not {@code live} from one part of the last index, unless their time is up, and adds them to
     * {@code kept}. That time passes only by both this machine's clock and the store's.
     */
    private CompletableFuture<Optional<RunResult.DroppedPart>> keepDropped(
            Runs.Run last, int number, Set<String> live, Set<String> kept) {
        RunResult.DroppedPart dates = last.result().droppedParts().stream()
                .filter(earlier -> earlier.part() == number)
                .findAny()
                .orElseGet(() -> new RunResult.DroppedPart(number, last.entry().beganAtMillis(), began.latestMillis()));
        if (KeptRuns.hasPassed(keepDropped, dates.missedAtMillis(), began)) {
            return Futures.completed(Optional.empty());
        }
        CompletableFuture<IndexPart> read = Index.read(backup, last, number, shop)
                .exceptionally(failure -> {
                    throw lossOfDropped(Unreadable.from(failure).key(), "lists dropped tables");
                });
        return read.thenCompose(all -> {
            IndexPart part = Index.only(
                    all,
                    table -> !live.contains(table.definition().id())
                            && !Index.imageOf(table).isHalfRestored());
            if (part.tables().isEmpty()) {
                return Futures.completed(Optional.empty());
            }
            part.tables().forEach(table -> kept.add(table.definition().id()));
            var dropped =
                    new RunResult.DroppedPart(parts.getAndIncrement(), dates.asOfMillis(), dates.missedAtMillis());
            return SharedPacks.withoutOthersRows(part, backup, stock, shop)
                    .exceptionally(failure -> {
                        throw lossOfDropped(Unreadable.from(failure).key(), "holds rows of dropped tables");
                    })
                    .thenCompose(this::check)
                    .thenCompose(sound -> store(dropped.part(), sound))
                    .thenApply(_ -> Optional.of(dropped));
        });
    }

    /** Copies dropped tables as it would live ones, but from the backup itself, so it fails where it would replace a copy. */
    private CompletableFuture<IndexPart> check(IndexPart dropped) {
        var batch = new BackupSource.Part(backup, dropped);
        Map<String, CompletableFuture<Copy>> packs = copier.copyPacks(batch);
        return shop.tables()
                .each(
                        batch.tables(),
                        table -> copier.copyTable(table, batch, packs).exceptionally(failure -> {
                            throw lossOfDropped(
                                    batch.copyOf(Unreadable.from(failure).key()).key(),
                                    "belongs to the dropped table " + table.name());
                        }))
                .thenApply(tables -> Copier.partOf(tables, packs));
    }

    /** A dropped table that is on its way back would go from the backup before its rows are in the cluster. */
    private static CompletableFuture<Void> requireNoRestoreNeeds(Set<String> dropped, ClusterSource source) {
        if (dropped.isEmpty()) {
            return Futures.done();
        }
        return source.unfinishedRestoresOf(dropped).thenAccept(tables -> {
            if (!tables.isEmpty()) {
                throw refusal(tables.first()
                        + " is being restored from the last backup, which may hold the only copy of its rows, and"
                        + " stays as it was. Finish that restore, or drop the table");
            }
        });
    }

    /** A later entry may mean that the number which this run took was only free again. The later run then clears up. */
    private CompletableFuture<Void> clearUp(Runs runs, Runs.Run finished) {
        return runs.hasEntryAfter(run + 1)
                .thenCompose(followed -> followed
                        ? runs.lastFinished().thenAccept(last -> {
                            if (last.orElseThrow().number() > run) {
                                throw runs.superseded();
                            }
                        })
                        : stock.prune(finished).thenCompose(_ -> runs.trimThrough(finished)));
    }

    @Override
    public void keep(Collection<SavedNamespace> some) {
        namespaces.addAll(some);
    }

    @Override
    public void lose(Loss loss) {
        throw copier.damage(loss.what());
    }

    @Override
    public CompletableFuture<Void> copy(Source.Batch batch) {
        return copier.copyAll(batch)
                .thenCompose(all -> Futures.allOf(Index.inParts(all).stream()
                        .map(part -> index(part, true))
                        .toArray(CompletableFuture[]::new)));
    }

    private CompletableFuture<Void> index(IndexPart some, boolean cutsPacks) {
        int part = parts.getAndIncrement();
        for (IndexPart.IndexedTable table : some.tables()) {
            TableImage image = Index.imageOf(table);
            cursors.addAsRestored(image);
            entries.put(
                    image.name(),
                    new Entry(
                            table.definition().id(),
                            TableFolders.of(image.definition()),
                            table.baseRows() + image.rowsOutsideBase(),
                            part));
        }
        return cutsPacks
                ? SharedPacks.withoutOthersRows(some, backup, stock, shop).thenCompose(own -> store(part, own))
                : store(part, some);
    }

    private CompletableFuture<Void> store(int number, IndexPart part) {
        stock.keep(part);
        String key = IndexPart.keyOf(run, number);
        return Futures.supplyAsync(() -> Envelope.BACKUP.write(part, Levels.NEWEST), shop.background())
                .thenCompose(bytes -> shop.upload(backup, key, bytes));
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
