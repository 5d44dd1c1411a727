package io.tidewater.repair.backup;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.Change;
import io.tidewater.core.format.backup.ChangePlace;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.LogEnd;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds: its last run, and the changes after that. A follower and a restore come to it by the same {@link #apply}. One
 * thread at a time may change it, while any may look a table up.
 */
final class Contents {
    private static final int CHANGES_READ_AHEAD = 4;

    /**
     * Tables that were dropped, as they last were. No two have one name.
     *
     * @param asOfMillis when the cluster was last seen to have all of them
     */
    record Dropped(IndexPart part, long asOfMillis) {}

    private record Drop(IndexPart table, long asOfMillis, ChangePlace place) {}

    /**
     * The contents at one change.
     *
     * @param live in the order of the hash space, so that neighbours share their packs
     * @param drops oldest first
     */
    record Frozen(IndexPart live, List<Drop> drops, List<LogEnd> logEnds, ChangePlace through) {
        /** The tables that changes after this one have dropped. Of those with one name, the last comes first. */
        List<Dropped> droppedSince(ChangePlace place) {
            var layers = new ArrayList<List<Drop>>();
            var seen = new HashMap<TableName, Integer>();
            for (Drop drop : drops.reversed()) {
                if (!drop.place.precedesOrIs(place)) {
                    int layer = seen.merge(
                                    drop.table.tables().getFirst().definition().name(), 1, Integer::sum)
                            - 1;
                    if (layer == layers.size()) {
                        layers.add(new ArrayList<>());
                    }
                    layers.get(layer).add(drop);
                }
            }
            return layers.stream()
                    .flatMap(layer -> Index.inParts(new IndexPart(
                                    layer.stream()
                                            .flatMap(drop -> drop.table.tables().stream())
                                            .toList(),
                                    layer.stream()
                                            .flatMap(drop -> drop.table.packs().stream())
                                            .toList(),
                                    List.of()))
                            .stream()
                            .map(part -> new Dropped(part, layer.getLast().asOfMillis)))
                    .toList();
        }
    }

    private final Map<TableName, IndexPart.IndexedTable> tables = new ConcurrentHashMap<>();
    private final Map<String, Copy> packs = new ConcurrentHashMap<>();
    private final Set<SavedNamespace> namespaces = ConcurrentHashMap.newKeySet();
    private final List<Drop> drops = new ArrayList<>();
    private final Set<String> losses = new ConcurrentSkipListSet<>();
    private ChangePlace place;
    private long asOfMillis;
    private List<LogEnd> logEnds;

    private Contents(Runs.Run run) {
        place = Changes.placeOf(run);
        asOfMillis = run.entry().beganAtMillis();
        logEnds = run.result().logEnds();
    }

    /** What cannot be read is among the {@link #losses}. It may only have been deleted by a later run. */
    static CompletableFuture<Contents> load(ObjectStore backup, Runs.Run run, ChangePlace newest, Workshop shop) {
        var contents = new Contents(run);
        return shop.batches()
                .each(
                        IntStream.range(0, run.result().parts()).boxed().toList(),
                        number -> Index.read(backup, run, number, shop)
                                .thenAccept(contents::add)
                                .exceptionally(failure -> {
                                    contents.losses.add(BackupSource.lossOfPart(run, failure));
                                    return null;
                                }))
                .thenCompose(_ -> contents.readThrough(newest, backup, shop))
                .exceptionally(failure -> {
                    contents.losses.add("all that came after " + Instant.ofEpochMilli(contents.asOfMillis)
                            + " is left out, since " + Unreadable.from(failure).getMessage());
                    return null;
                })
                .thenApply(_ -> contents);
    }

    private void add(IndexPart part) {
        part.tables().forEach(table -> tables.put(table.definition().name(), table));
        part.packs().forEach(pack -> packs.put(pack.original(), pack));
        namespaces.addAll(part.namespaces());
    }

    private CompletableFuture<Void> readThrough(ChangePlace newest, ObjectStore backup, Workshop shop) {
        var turns = new ArrayDeque<>(Collections.nCopies(CHANGES_READ_AHEAD, Futures.done()));
        for (ChangePlace next = place.next(); next.precedesOrIs(newest); next = next.next()) {
            ChangePlace wanted = next;
            CompletableFuture<Changes.Whole> read = turns.remove().thenCompose(_ -> Changes.read(backup, wanted, shop));
            turns.add(turns.getLast().thenCompose(_ -> read).thenAcceptAsync(this::apply, shop.background()));
        }
        return turns.getLast();
    }

    void apply(Changes.Whole change) {
        change.head().gone().forEach(name -> drop(tables.remove(name), change.place()));
        for (Change.Part part : change.parts()) {
            part.packs().forEach(pack -> packs.put(pack.original(), pack));
            for (Change.Edit edit : part.tables()) {
                IndexPart.IndexedTable last =
                        tables.get(edit.table().definition().name());
                if (last != null && !Edits.areOfOneTable(last, edit.table())) {
                    drop(last, change.place());
                }
                // A lost part of the index takes its tables with it, and perhaps the only mention of a pack.
                tables.compute(
                        edit.table().definition().name(),
                        (_, _) -> Edits.apply(edit, last)
                                .filter(table ->
                                        losses.isEmpty() || packs.keySet().containsAll(Index.packsOf(List.of(table))))
                                .orElse(null));
            }
        }
        namespaces.addAll(change.head().namespaces());
        place = change.place();
        asOfMillis = change.head().asOfMillis();
        logEnds = change.head().logEnds();
    }

    private void drop(IndexPart.@Nullable IndexedTable table, ChangePlace by) {
        if (table != null && !Index.imageOf(table).isHalfRestored()) {
            drops.add(new Drop(partOf(table), asOfMillis, by));
        }
    }

    /** Also forgets the packs that no table has rows in, which a run may then delete. */
    Frozen freeze() {
        IndexPart live = Index.partOf(
                tables.values().stream()
                        .map(table -> Map.entry(
                                HashSpace.positionOf(table.definition().name(), 0), table))
                        .sorted(Map.Entry.comparingByKey())
                        .map(Map.Entry::getValue)
                        .toList(),
                this::packAt);
        packs.values().retainAll(Set.copyOf(live.packs()));
        return new Frozen(new IndexPart(live.tables(), live.packs(), namespaces()), List.copyOf(drops), logEnds, place);
    }

    /** Once a finished run has them. */
    void forgetDropsThrough(ChangePlace included) {
        drops.removeIf(drop -> drop.place.precedesOrIs(included));
    }

    IndexPart partOf(IndexPart.IndexedTable table) {
        return Index.partOf(List.of(table), this::packAt);
    }

    private Copy packAt(String original) {
        return Objects.requireNonNull(packs.get(original), original);
    }

    boolean hasPack(Copy pack) {
        return pack.equals(packs.get(pack.original()));
    }

    IndexPart.@Nullable IndexedTable find(TableName table) {
        return tables.get(table);
    }

    Collection<IndexPart.IndexedTable> tables() {
        return tables.values();
    }

    List<SavedNamespace> namespaces() {
        return SavedNamespace.newestOf(namespaces.stream());
    }

    /** Each as a sentence without its stop. */
    List<String> losses() {
        return List.copyOf(losses);
    }

    ChangePlace place() {
        return place;
    }

    long asOfMillis() {
        return asOfMillis;
    }

    List<LogEnd> logEnds() {
        return logEnds;
    }
}
