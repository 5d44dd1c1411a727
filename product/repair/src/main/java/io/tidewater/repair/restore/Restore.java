package io.tidewater.repair.restore;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.format.backup.RunResult;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.format.snapshot.StreamEntry;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.repair.copy.Cursors;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * One run that makes a new cluster from a source's tables (rule R15). It stores their objects and a first snapshot of each
 * shard, finishes its run, and only then lets nodes in.
 */
public final class Restore implements Source.Sink {
    private static final int FLAWS_NAMED = 5;

    /**
     * How a run ended.
     *
     * @param finished false if the source has losses that were not accepted. No node starts on it then
     * @param halfRestored the tables whose own restore had not finished in the source
     */
    public record Outcome(boolean finished, Provenance source, RunResult result, List<TableName> halfRestored) {}

    private final NewCluster cluster;
    private final Workshop shop;
    private final FirstStates states;
    private final Cursors cursors = new Cursors();
    private final Set<Loss> losses = ConcurrentHashMap.newKeySet();
    private final Set<TableName> harmed = ConcurrentHashMap.newKeySet();
    private final Set<TableName> halfRestored = new ConcurrentSkipListSet<>();
    private final Map<TableName, Long> rows = new ConcurrentHashMap<>();
    private final Set<SavedNamespace> namespaces = ConcurrentHashMap.newKeySet();

    private Restore(NewCluster cluster, Workshop shop) {
        this.cluster = cluster;
        this.shop = shop;
        this.states = new FirstStates(cluster);
    }

    /**
     * Carries on from any earlier run that did not finish.
     *
     * @param from the source's URL
     * @param acceptsLosses whether to finish although the source has lost something
     */
    public static CompletableFuture<Outcome> run(
            Source source, String from, Destination to, boolean acceptsLosses, Workshop shop) {
        var runs = new Runs(to.store(), Runs.OF_A_RESTORE);
        var entry = new RunEntry(
                new UUID(shop.loop().random().nextLong(), shop.loop().random().nextLong()).toString(),
                shop.loop().wallMillis(),
                from,
                source.provenance(),
                null);
        return Futures.done()
                .thenRun(() -> to.requireUnknownTo(source.provenance(), from))
                .thenCompose(_ -> runs.last())
                .thenCompose(last -> {
                    if (last.isPresent() && !last.get().entry().source().isOfSameCluster(source.provenance())) {
                        throw Destination.refusal(to.url() + " has been used to restore another cluster");
                    }
                    if (last.isPresent() && last.get().entry().result() != null) {
                        return repeatEnd(source, runs, last.get(), from, to);
                    }
                    return begin(runs, last, entry, to)
                            .thenCompose(begun -> begun.isEmpty()
                                    ? run(source, from, to, acceptsLosses, shop)
                                    : fill(source, runs, begun.get(), to, acceptsLosses, shop));
                });
    }

    /** Nothing if another run has come between, which may also have opened the buckets to nodes. */
    private static CompletableFuture<Optional<Runs.Run>> begin(
            Runs runs, Optional<Runs.Run> last, RunEntry entry, Destination to) {
        return to.reserve()
                .thenCompose(_ -> runs.begin(last, entry))
                .exceptionallyCompose(failure ->
                        TidewaterException.from(failure).code() != ErrorCode.BAD_REQUEST
                                ? Futures.failed(failure)
                                : runs.last()
                                        .thenCompose(now -> now.equals(last)
                                                ? Futures.failed(failure)
                                                : Futures.completed(Optional.empty())));
    }

    /**
     * For a run that was killed after the point of no return. Its late requests may let nodes in at any time, so nothing more can be
     * copied, and its result counts only if a new run would give the same.
     */
    private static CompletableFuture<Outcome> repeatEnd(
            Source source, Runs runs, Runs.Run finished, String from, Destination to) {
        if (!finished.entry().from().equals(from)) {
            throw Destination.refusal(to.url() + " holds a cluster that was restored from "
                    + finished.entry().from());
        }
        return firstOf(runs)
                .thenCompose(first -> to.requireUnserved(first.source().shards())
                        .thenCompose(_ -> {
                            if (!finished.result().losses().isEmpty()) {
                                throw Destination.refusal(to.url()
                                        + " holds a finished restore that went on without what its source had lost");
                            }
                            return source.isAsItWasFor(finished);
                        })
                        .thenCompose(unchanged -> {
                            if (!unchanged) {
                                throw Destination.refusal(to.url() + " holds another state of " + from
                                        + ", restored at "
                                        + Instant.ofEpochMilli(finished.entry().beganAtMillis())
                                        + ", and a finished restore cannot be brought up to date");
                            }
                            return open(first, finished, to, List.of());
                        }));
    }

    private static CompletableFuture<RunEntry> firstOf(Runs runs) {
        return runs.read(1).thenApply(first -> first.orElseThrow().entry());
    }

    private static CompletableFuture<Outcome> open(
            RunEntry first, Runs.Run finished, Destination to, List<TableName> halfRestored) {
        return to.open(first.id(), first.source().shards())
                .thenApply(_ -> new Outcome(true, finished.entry().source(), finished.result(), halfRestored));
    }

    private static CompletableFuture<Outcome> fill(
            Source source, Runs runs, Runs.Run run, Destination to, boolean acceptsLosses, Workshop shop) {
        return firstOf(runs)
                .thenCompose(first -> NewCluster.open(to.store(), shop, first)
                        .thenCompose(cluster -> copyAll(source, cluster, shop))
                        .thenCompose(copied -> {
                            Provenance provenance = copied.getKey().provenance();
                            Restore restore = copied.getValue();
                            RunResult result = restore.result(copied.getKey());
                            List<TableName> halfRestored = List.copyOf(restore.halfRestored);
                            if (!result.losses().isEmpty() && !acceptsLosses) {
                                return Futures.completed(new Outcome(false, provenance, result, halfRestored));
                            }
                            return restore.storeStates(run.number())
                                    .thenCompose(_ -> runs.finish(run, provenance, result))
                                    .thenCompose(finished -> open(first, finished, to, halfRestored));
                        }));
    }

    /** Gives the state of the source that it ended with. */
    private static CompletableFuture<Map.Entry<Source, Restore>> copyAll(
            Source source, NewCluster cluster, Workshop shop) {
        var restore = new Restore(cluster, shop);
        return source.copyTo(restore)
                // No reading brings back an input's lost rows.
                .thenCompose(_ -> restore.losses.isEmpty()
                        ? source.catchUpWithJobs(restore.cursors, restore::forget, restore)
                        : Futures.done())
                .thenRun(() -> {
                    if (source.mayLackNamespaceRules()) {
                        restore.turnOffDefaultRetentions();
                    }
                })
                .thenCompose(_ ->
                        restore.losses.isEmpty() ? Futures.completed(Optional.<Source>empty()) : source.successor())
                .thenCompose(later -> later.map(successor -> copyAll(successor, cluster, shop))
                        .orElseGet(() -> Futures.completed(Map.entry(source, restore))));
    }

    /** At the run's number, so that a snapshot of an earlier run which lands late is an older one. */
    private CompletableFuture<?> storeStates(long position) {
        var marks = new HighWaterMarks(cluster.store());
        return shop.tables()
                .each(
                        cluster.shards(),
                        shard -> Futures.supplyAsync(
                                        () -> states.of(
                                                        shard,
                                                        position,
                                                        shop.loop().wallMillis(),
                                                        SavedNamespace.newestOf(namespaces.stream()))
                                                .encode(Levels.NEWEST),
                                        shop.background())
                                .thenCompose(
                                        bytes -> shop.upload(cluster.store(), Keys.snapshot(shard, position), bytes))
                                .thenCompose(_ -> marks.keep(shard.name(), position)));
    }

    private RunResult result(Source source) {
        return new RunResult(
                rows.size(),
                rows.values().stream().mapToLong(Long::longValue).sum(),
                0,
                losses.stream().sorted(Comparator.comparing(Loss::what)).toList(),
                source.firstStates(),
                cursors.ahead(),
                null,
                null,
                null,
                null);
    }

    @Override
    public void keep(Collection<SavedNamespace> some) {
        namespaces.addAll(some);
    }

    @Override
    public void lose(Loss loss) {
        losses.add(loss);
        harmed.addAll(loss.tables());
    }

    @Override
    public CompletableFuture<Void> copy(Source.Batch batch) {
        var repacker = new Repacker(batch, cluster, shop);
        return shop.tables()
                .each(
                        batch.tables(),
                        table -> TableMove.of(table, batch, repacker, cluster, shop)
                                .thenAccept(this::add)
                                .exceptionally(failure -> {
                                    Unreadable object = Unreadable.from(failure);
                                    if (batch.isLost(table.name(), object.key())) {
                                        throw object;
                                    }
                                    return null;
                                }))
                .thenCompose(_ -> repacker.ended());
    }

    private void add(TableMove.Moved copied) {
        var moved = new TableMove.Moved(
                copied.image().withoutTrustInMissingRows(), copied.rows(), copied.keys(), copied.packs());
        if (copied.image().isHalfRestored()) {
            halfRestored.add(moved.image().name());
        }
        cursors.add(moved.image());
        rows.put(moved.image().name(), moved.rows());
        shop.countTable();
        if (!copied.image().flaws().isEmpty()) {
            lose(lossOf(moved));
        }
        states.add(harmed.contains(moved.image().name()) ? withoutRetention(moved) : moved);
    }

    private void forget(Set<TableName> tables) {
        rows.keySet().removeAll(tables);
        halfRestored.removeAll(tables);
        states.forget(tables);
    }

    private void turnOffDefaultRetentions() {
        for (SavedNamespace namespace : SavedNamespace.newestOf(namespaces.stream())) {
            Retention.ByName retention = namespace.restore().retention();
            if (retention != null) {
                namespaces.add(namespace.withoutRetention());
                lose(new Loss(
                        List.of(),
                        "the default retention of " + namespace.name() + " is turned off. It was "
                                + retention.asFlags()));
            }
        }
    }

    /** What is lost may have turned it off or made it longer. */
    private TableMove.Moved withoutRetention(TableMove.Moved moved) {
        TableImage image = moved.image();
        TableDefinition table = image.definition();
        Retention retention = table.rules().retention();
        if (retention == null) {
            return moved;
        }
        lose(new Loss(
                List.of(table.name()),
                table.name() + " has its retention turned off, since the loss may have changed that. It was "
                        + retention.namedIn(table.schema()).asFlags()));
        return new TableMove.Moved(
                new TableImage(table.revised(table.rules().withRetention(null)), image.base(), image.tablets()),
                moved.rows(),
                moved.keys(),
                moved.packs());
    }

    private static Loss lossOf(TableMove.Moved moved) {
        TableImage table = moved.image();
        List<String> flaws = table.flaws();
        long counted = table.tablets().stream()
                .flatMap(tablet -> tablet.streams().stream())
                .mapToLong(StreamEntry::nextOffset)
                .sum();
        return new Loss(
                List.of(table.name()),
                "%s keeps %s, and its streams' offsets count %s: %s%s. Streams that could skip or double rows are stopped"
                        .formatted(
                                table.name(),
                                Words.counted(moved.rows(), "row"),
                                String.format(Locale.ROOT, "%,d", counted),
                                String.join("; ", flaws.subList(0, Math.min(flaws.size(), FLAWS_NAMED))),
                                flaws.size() > FLAWS_NAMED ? "; and " + (flaws.size() - FLAWS_NAMED) + " more" : ""));
    }
}
