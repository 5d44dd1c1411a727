package io.tidewater.repair.backup;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.format.backup.RunResult;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.repair.copy.ClusterSource;
import io.tidewater.repair.copy.Reservation;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;

/**
 * One run that brings a backup up to date. It copies what is new, writes an index of its own, and only then makes that
 * the backup. Until that one write the last complete backup stands whole.
 */
public final class Backup implements Source.Sink {
    static final String RUNS = "runs/";
    static final String RESERVATION =
            "holds a backup, on which no node can start. `tidewater restore` makes a new cluster from it";

    private static final int TABLES_IN_A_PART = 1000;

    /** How soon a run notices that another has taken over. It could not finish anyway. */
    private static final Duration RIVAL_INTERVAL = Duration.ofSeconds(5);

    private final ObjectStore backup;
    private final Workshop shop;
    private final Stock stock;
    private final Copier copier;
    private final long run;
    private final AtomicInteger parts = new AtomicInteger();
    private final LongAdder tables = new LongAdder();
    private final LongAdder rows = new LongAdder();
    private final Set<SavedNamespace> namespaces = ConcurrentHashMap.newKeySet();
    private final Set<String> tableIds = ConcurrentHashMap.newKeySet();

    private Backup(ObjectStore backup, Workshop shop, Stock stock, long run, boolean trustsCopies) {
        this.backup = backup;
        this.shop = shop;
        this.stock = stock;
        this.copier = new Copier(backup, shop, stock, trustsCopies);
        this.run = run;
    }

    /**
     * The result holds every row that was acknowledged before this call.
     *
     * @param cluster the store that the source reads
     * @param trustsCopies whether to keep earlier runs' copies without reading them
     */
    public static CompletableFuture<Runs.Run> run(
            ClusterSource source, ObjectStore cluster, ObjectStore backup, boolean trustsCopies, Workshop shop) {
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
                    CompletableFuture<Runs.Run> done = new Backup(backup, shop, stock, run.number(), trustsCopies)
                            .fill(source, cluster, runs, run);
                    watchForRival(runs, run, done, shop);
                    return done;
                }));
    }

    private static CompletableFuture<Void> reserve(ObjectStore backup, Provenance source) {
        String url = backup.locationOf("");
        source.overlap(url).ifPresent(own -> {
            throw refusal(url + " overlaps " + own + ", which is or was the cluster's. Give the backup another prefix");
        });
        return Reservation.make(backup, RESERVATION).thenAccept(ours -> {
            if (!ours) {
                throw refusal(url + " holds objects, and is not a backup. Give an empty prefix");
            }
        });
    }

    private static CompletableFuture<Runs.Run> begin(Runs runs, RunEntry entry, ObjectStore backup) {
        return runs.last()
                .thenCompose(last -> {
                    if (last.isPresent() && !last.get().entry().source().isOfSameCluster(entry.source())) {
                        throw refusal(backup.locationOf("") + " holds the backup of another cluster, at "
                                + last.get().entry().from() + ". Give this one a prefix of its own");
                    }
                    return runs.begin(last, entry);
                })
                .thenCompose(begun -> begun.map(Futures::completed).orElseGet(() -> begin(runs, entry, backup)));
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
        return runs.lastFinished()
                .thenCompose(last -> {
                    last.ifPresent(
                            earlier -> source.requirePassed(earlier.result().logEnds()));
                    return source.copyTo(this);
                })
                .thenCompose(_ -> namespaces.isEmpty()
                        ? Futures.done()
                        : store(new IndexPart(List.of(), List.of(), SavedNamespace.newestOf(namespaces.stream()))))
                .whenComplete((_, _) -> stock.close())
                .thenCompose(_ -> swept)
                .thenCompose(_ -> {
                    var result = new RunResult(
                            tables.sum(), rows.sum(), parts.get(), List.of(), source.logEnds(), List.of());
                    return requireNoRestoreNeedsTheLast(source)
                            .thenCompose(_ -> runs.finish(begun, begun.entry().source(), result));
                })
                .thenCompose(finished -> clearUp(runs, finished).thenApply(_ -> finished));
    }

    /** A dropped table that is on its way back would go from the backup before its rows are in the cluster. */
    private CompletableFuture<Void> requireNoRestoreNeedsTheLast(ClusterSource source) {
        List<String> dropped = stock.formerTablesBut(tableIds);
        if (dropped.isEmpty()) {
            return Futures.done();
        }
        return source.unfinishedRestores()
                .thenAccept(marks -> marks.forEach((table, mark) -> {
                    if (dropped.stream().anyMatch(id -> RestoringTransaction.readsABackupOf(mark, id))) {
                        throw refusal(table
                                + " is being restored from the last backup, which may hold the only copy of its rows, and"
                                + " stays as it was. Finish that restore, or drop the table");
                    }
                }));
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
                        : stock.prune().thenCompose(_ -> runs.trimThrough(finished)));
    }

    @Override
    public void keep(Collection<SavedNamespace> some) {
        namespaces.addAll(some);
    }

    @Override
    public void lose(Loss loss) {
        throw damage(loss.what());
    }

    /** Packs are asked for first, since a merged one is kept for only a minute. */
    @Override
    public CompletableFuture<Void> copy(Source.Batch batch) {
        var packs = new LinkedHashMap<String, CompletableFuture<Copy>>();
        for (TableImage table : batch.tables()) {
            if (!table.flaws().isEmpty()) {
                throw damage("in " + table.name() + ", " + table.flaws().getFirst());
            }
            tableIds.add(table.definition().id());
            table.ranges().forEach(range -> packs.computeIfAbsent(range.key(), key -> copier.copyPack(key, batch)));
        }
        return shop.tables()
                .each(batch.tables(), table -> copyUnlessReplaced(table, batch, packs))
                .thenCompose(copied -> Futures.all(copied.stream()
                        .flatMap(Optional::stream)
                        .gather(Gatherers.windowFixed(TABLES_IN_A_PART))
                        .map(some -> index(some, packs))
                        .toList()))
                // None may still be on its way when the run takes stock of what to delete.
                .thenCompose(_ -> Futures.allOf(packs.values().toArray(CompletableFuture[]::new))
                        .exceptionally(_ -> null));
    }

    private CompletableFuture<Optional<IndexPart.IndexedTable>> copyUnlessReplaced(
            TableImage table, Source.Batch batch, Map<String, CompletableFuture<Copy>> packs) {
        CompletableFuture<Stock.Base> base = copier.copyBase(table, batch);
        CompletableFuture<List<Copy>> merged =
                LakeStore.inTurns(table.mergedFiles(), file -> copier.copyFile(file.key(), file.sizeBytes(), batch));
        CompletableFuture<?> packed = Futures.all(table.ranges().stream()
                .map(range -> Objects.requireNonNull(packs.get(range.key())))
                .toList());
        CompletableFuture<List<List<Copy>>> staged =
                LakeStore.inTurns(table.staged(), each -> copier.copyStaged(each, batch));
        return Futures.allOf(base, merged, packed, staged)
                .thenApply(_ -> {
                    shop.countTable();
                    tables.increment();
                    rows.add(base.join().rows() + table.rowsOutsideBase());
                    var files = new ArrayList<>(merged.join());
                    staged.join().forEach(files::addAll);
                    return Optional.of(Index.entryOf(table, base.join(), files));
                })
                .exceptionally(failure -> {
                    Unreadable object = Unreadable.from(failure);
                    if (batch.isLost(table.name(), object.key())) {
                        throw damage("in " + table.name() + ", " + object.getMessage());
                    }
                    return Optional.empty();
                });
    }

    private CompletableFuture<Void> index(
            List<IndexPart.IndexedTable> some, Map<String, CompletableFuture<Copy>> packs) {
        return store(new IndexPart(
                some,
                some.stream()
                        .flatMap(table -> Index.imageOf(table).ranges().stream())
                        .map(Generation.PackRange::key)
                        .distinct()
                        .map(key -> Objects.requireNonNull(packs.get(key)).join())
                        .toList(),
                List.of()));
    }

    private CompletableFuture<Void> store(IndexPart part) {
        stock.keep(part);
        String key = IndexPart.keyOf(run, parts.getAndIncrement());
        return Futures.supplyAsync(() -> Envelope.BACKUP.write(part, Levels.NEWEST), shop.background())
                .thenCompose(bytes -> shop.upload(backup, key, bytes));
    }

    private TidewaterException damage(String what) {
        var damage = new TidewaterException(
                ErrorCode.CORRUPT, "the cluster is damaged, so the last backup stays as it was: " + what);
        shop.stop(damage);
        return damage;
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
