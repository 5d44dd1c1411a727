package io.tidewater.repair.backup;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedDefinition;
import io.tidewater.core.format.record.SavedMerge;
import io.tidewater.core.format.snapshot.SavedGeneration;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.TabletImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Between tables and their entries in a backup's index. */
final class Index {
    /** In a backup that release 0.4 made, this ends the id of a run whose notes list dropped tables. */
    private static final String WITH_DROPPED = "+dropped";

    private static final int TABLES_IN_A_PART = 1000;

    private Index() {}

    static IndexPart partOf(List<IndexPart.IndexedTable> tables, Function<String, Copy> packs) {
        return new IndexPart(tables, packsOf(tables).stream().map(packs).toList(), List.of());
    }

    /** The same tables, in parts of a size to store. */
    static List<IndexPart> inParts(IndexPart all) {
        var packs = new HashMap<String, Copy>();
        all.packs().forEach(pack -> packs.put(pack.original(), pack));
        return all.tables().stream()
                .gather(Gatherers.windowFixed(TABLES_IN_A_PART))
                .map(some -> partOf(some, key -> Objects.requireNonNull(packs.get(key), key)))
                .toList();
    }

    /** Whether the run has dropped tables that cannot be listed. */
    static boolean lacksItsNotes(Runs.Run finished) {
        return finished.entry().id().endsWith(WITH_DROPPED)
                && finished.result().droppedParts().isEmpty();
    }

    /** A run of release 0.4 comes with its notes, unless those are lost: the tables that the cluster had can be read without them. */
    static CompletableFuture<Optional<Runs.Run>> lastFinished(ObjectStore backup, Runs runs) {
        return runs.lastFinished().thenCompose(last -> {
            if (last.isEmpty()) {
                return CompletableFuture.completedFuture(last);
            }
            long number = last.get().number();
            String key = IndexPart.keyOfNotes(number);
            return backup.find(key).thenApply(found -> {
                try {
                    return found.map(bytes -> new Runs.Run(number, Envelope.BACKUP.read(key, bytes, RunEntry.class)))
                            .filter(noted ->
                                    noted.entry().id().equals(last.get().entry().id()))
                            .or(() -> last);
                } catch (TidewaterException damaged) {
                    return last;
                }
            });
        });
    }

    /** Without the entries that are superseded. */
    static CompletableFuture<IndexPart> read(ObjectStore backup, Runs.Run run, int part, Workshop shop) {
        String key = IndexPart.keyOf(run.number(), part);
        return Unreadable.ifDamaged(
                        key,
                        backup.get(key)
                                .thenApplyAsync(
                                        bytes -> Envelope.BACKUP.read(key, bytes, IndexPart.class), shop.background()))
                .thenApply(all -> only(
                        all,
                        table -> !run.result()
                                .supersedes(part, table.definition().name())));
    }

    static IndexPart only(IndexPart part, Predicate<IndexPart.IndexedTable> wanted) {
        List<IndexPart.IndexedTable> kept =
                part.tables().stream().filter(wanted).toList();
        if (kept.size() == part.tables().size()) {
            return part;
        }
        Set<String> packs = Set.copyOf(packsOf(kept));
        return new IndexPart(
                kept,
                part.packs().stream()
                        .filter(pack -> packs.contains(pack.original()))
                        .toList(),
                part.namespaces());
    }

    static List<String> packsOf(List<IndexPart.IndexedTable> tables) {
        return tables.stream()
                .flatMap(table -> table.tablets().stream())
                .flatMap(tablet -> tablet.generations().stream())
                .flatMap(generation -> generation.packed().stream())
                .map(SavedGeneration.SavedRange::key)
                .distinct()
                .toList();
    }

    static IndexPart.IndexedTable entryOf(TableImage image, Shelf.Base base, List<Copy> mergedFiles) {
        return new IndexPart.IndexedTable(
                SavedDefinition.of(image.definition()),
                SavedBase.of(image.base()),
                base.rows(),
                base.objects(),
                mergedFiles,
                image.tablets().stream().map(Index::entryOf).toList());
    }

    private static IndexPart.IndexedTablet entryOf(TabletImage tablet) {
        return new IndexPart.IndexedTablet(
                tablet.streams(),
                tablet.lastToken(),
                tablet.keys(),
                tablet.transactions(),
                tablet.staged(),
                tablet.committed(),
                tablet.published(),
                tablet.merges().stream().map(SavedMerge::of).toList(),
                tablet.generations().stream().map(SavedGeneration::of).toList(),
                tablet.sealedThrough());
    }

    static TableImage imageOf(IndexPart.IndexedTable table) {
        return new TableImage(
                table.definition().restore(),
                table.base().restore(),
                IntStream.range(0, table.tablets().size())
                        .mapToObj(index -> imageOf(index, table.tablets().get(index)))
                        .toList());
    }

    private static TabletImage imageOf(int index, IndexPart.IndexedTablet tablet) {
        return new TabletImage(
                index,
                tablet.streams(),
                tablet.lastToken(),
                tablet.keys(),
                tablet.transactions(),
                tablet.staged(),
                Objects.requireNonNullElse(tablet.committed(), List.of()),
                tablet.published(),
                tablet.merges().stream().map(SavedMerge::restore).toList(),
                tablet.generations().stream().map(SavedGeneration::restore).toList(),
                tablet.sealedThrough(),
                List.of());
    }
}
