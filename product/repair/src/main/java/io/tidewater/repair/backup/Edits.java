package io.tidewater.repair.backup;

import io.tidewater.api.table.Generation;
import io.tidewater.core.format.backup.Change;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedDefinition;
import io.tidewater.core.format.record.SavedMerge;
import io.tidewater.core.format.snapshot.SavedGeneration;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.repair.copy.LoggedPacks;
import io.tidewater.repair.copy.TabletImage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The difference between two entries of one table, whose size does not grow with the table's files. */
final class Edits {
    private Edits() {}

    static boolean areOfOneTable(IndexPart.IndexedTable one, IndexPart.IndexedTable other) {
        return one.definition().id().equals(other.definition().id());
    }

    static Change.Edit between(IndexPart.@Nullable IndexedTable last, IndexPart.IndexedTable now) {
        if (last == null || !areOfOneTable(last, now)) {
            return new Change.Edit(now, List.of(), List.of(), List.of());
        }
        var kept = new ArrayList<Integer>();
        var tablets = new ArrayList<IndexPart.IndexedTablet>();
        for (IndexPart.IndexedTablet tablet : now.tablets()) {
            List<SavedMerge> merges = tablet.merges();
            kept.add(overlapOf(last.tablets().get(tablets.size()).merges(), merges));
            tablets.add(withMerges(tablet, merges.subList(kept.getLast(), merges.size())));
        }
        return new Change.Edit(
                with(
                        now,
                        without(now.baseObjects(), last.baseObjects()),
                        without(now.mergedFiles(), last.mergedFiles()),
                        tablets),
                without(last.baseObjects(), now.baseObjects()),
                without(last.mergedFiles(), now.mergedFiles()),
                kept);
    }

    /** Nothing if the edit needs a last entry, and that is lost. */
    static Optional<IndexPart.IndexedTable> apply(Change.Edit edit, IndexPart.@Nullable IndexedTable last) {
        IndexPart.IndexedTable gains = edit.table();
        if (edit.keptMerges().isEmpty() || last == null) {
            return Optional.of(gains).filter(_ -> edit.keptMerges().isEmpty());
        }
        var tablets = new ArrayList<IndexPart.IndexedTablet>();
        for (IndexPart.IndexedTablet tablet : gains.tablets()) {
            List<SavedMerge> had = last.tablets().get(tablets.size()).merges();
            List<SavedMerge> kept = had.subList(had.size() - edit.keptMerges().get(tablets.size()), had.size());
            tablets.add(withMerges(tablet, joined(kept, tablet.merges())));
        }
        return Optional.of(with(
                gains,
                joined(without(last.baseObjects(), edit.lostFromBase()), gains.baseObjects()),
                joined(without(last.mergedFiles(), edit.lostFromMerged()), gains.mergedFiles()),
                tablets));
    }

    /** A tablet's merge of certain generations never changes. */
    private static int overlapOf(List<SavedMerge> had, List<SavedMerge> now) {
        for (int first = 0; first < had.size() && !now.isEmpty(); first++) {
            int count = had.size() - first;
            if (had.get(first).from() == now.getFirst().from()) {
                return count <= now.size()
                                && now.get(count - 1).to() == had.getLast().to()
                        ? count
                        : 0;
            }
        }
        return 0;
    }

    private static List<Copy> without(List<Copy> all, List<Copy> some) {
        if (some.isEmpty()) {
            return all;
        }
        if (all.equals(some)) {
            return List.of();
        }
        var left = new LinkedHashSet<>(all);
        some.forEach(left::remove);
        return List.copyOf(left);
    }

    private static <T> List<T> joined(List<T> first, List<T> rest) {
        return rest.isEmpty()
                ? List.copyOf(first)
                : Stream.concat(first.stream(), rest.stream()).toList();
    }

    private static IndexPart.IndexedTable with(
            IndexPart.IndexedTable table, List<Copy> base, List<Copy> merged, List<IndexPart.IndexedTablet> tablets) {
        return new IndexPart.IndexedTable(table.definition(), table.base(), table.baseRows(), base, merged, tablets);
    }

    private static IndexPart.IndexedTablet withMerges(IndexPart.IndexedTablet tablet, List<SavedMerge> merges) {
        return new IndexPart.IndexedTablet(
                tablet.streams(),
                tablet.lastToken(),
                tablet.keys(),
                tablet.transactions(),
                tablet.staged(),
                tablet.committed(),
                tablet.published(),
                merges,
                tablet.generations(),
                tablet.sealedThrough());
    }

    /** Whether the entry has this tablet as it is now. Rows that the cluster has packed since count as a change, which frees their copy. */
    static boolean isCurrent(IndexPart.IndexedTable entry, Tablet tablet, TabletImage now) {
        if (!entry.definition().id().equals(tablet.definition().id()) || tablet.isDropped()) {
            return false;
        }
        IndexPart.IndexedTablet had = entry.tablets().get(now.index());
        return had.streams().equals(now.streams())
                && had.lastToken() == now.lastToken()
                && had.published() == now.published()
                && had.sealedThrough() == now.sealedThrough()
                && had.merges().size() == now.merges().size()
                && had.keys().equals(now.keys())
                && had.transactions().equals(now.transactions())
                && had.staged().equals(now.staged())
                && Objects.requireNonNullElse(had.committed(), List.of()).equals(now.committed())
                && outlineOf(had.generations().stream().map(SavedGeneration::restore))
                        .equals(outlineOf(now.generations().stream()))
                && now.flaws().isEmpty()
                && (!tablet.isHome()
                        || (entry.definition().equals(SavedDefinition.of(tablet.definition()))
                                && entry.base()
                                        .equals(SavedBase.of(tablet.home().base()))));
    }

    private record Outline(long number, long rows, List<Generation.PackRange> packedByTheCluster) {}

    private static List<Outline> outlineOf(Stream<Generation> generations) {
        return generations
                .map(generation -> new Outline(
                        generation.number(),
                        generation.rows(),
                        generation.packed().stream()
                                .filter(range -> !range.key().startsWith(LoggedPacks.FOLDER))
                                .toList()))
                .toList();
    }
}
