package io.tidewater.core.shard.state;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.table.Merge;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.SavedCut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import java.util.Optional;

/**
 * A tablet's cuts, one for each recent delete. No merge and no commit has rows from both sides of one, so a row's stamp says which
 * side it is on (rule R14).
 */
public final class Cuts {
    // These are part of the format, since they decide what logged records come to.
    private static final int MOST_CUTS = 1000;
    private static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();

    private enum Side {
        BEFORE,
        AFTER,
        BOTH
    }

    private final boolean isHome;

    /** Oldest first. */
    private final List<SavedCut> cuts;

    Cuts(boolean isHome, List<SavedCut> saved) {
        this.isHome = isHome;
        this.cuts = new ArrayList<>(saved);
    }

    public List<SavedCut> entries() {
        return List.copyOf(cuts);
    }

    public Optional<SavedCut> named(String id) {
        return cuts.stream().filter(cut -> cut.id().equals(id)).findAny();
    }

    /** The last of this tablet's generations that may share a merge with that one. */
    public long lastBeside(long generation) {
        long last = Long.MAX_VALUE;
        for (SavedCut cut : cuts) {
            if (!cut.isPublished() && cut.generations().getFirst() >= generation) {
                last = Math.min(last, cut.generations().getFirst());
            }
        }
        return last;
    }

    /**
     * Those of these merges that the home's next commit may add together. Each tablet's must be in order. A tablet's wait while the
     * home does not know where it is cut.
     */
    public List<Merge> firstTogether(List<Merge> merges) {
        if (cuts.isEmpty()) {
            return merges;
        }
        List<SavedCut> open = cuts.stream().filter(cut -> !cut.isPublished()).toList();
        var together = new ArrayList<Merge>();
        var stopped = new BitSet();
        for (Merge merge : merges) {
            var span = LogRecord.Span.of(merge);
            var first = together.isEmpty() ? span : LogRecord.Span.of(together.getFirst());
            if (open.stream()
                    .anyMatch(cut -> cut.generations().get(span.tablet()) == SavedCut.UNPLACED
                            || sideOf(cut, span) != sideOf(cut, first))) {
                stopped.set(span.tablet());
            } else if (!stopped.get(span.tablet())) {
                together.add(merge);
            }
        }
        return together;
    }

    /** A repeat leaves the cut where it is. Either clock may be wrong, so a cut is dated by the later and aged by the earlier. */
    void make(LogRecord.MakeCut record, Generations own, int tablets, long nodeMillis) {
        String id = record.id();
        long storeMillis = Objects.requireNonNullElse(record.storeMillis(), nodeMillis);
        if (named(id).isPresent()) {
            return;
        }
        own.seal();
        var generations = new ArrayList<>(Collections.nCopies(isHome ? tablets : 1, SavedCut.UNPLACED));
        generations.set(0, own.sealedThrough());
        while (!cuts.isEmpty()
                && (cuts.size() >= MOST_CUTS
                        || Math.min(nodeMillis, storeMillis) - cuts.getFirst().atMillis() > KEPT_MILLIS)) {
            cuts.removeFirst();
        }
        cuts.add(new SavedCut(
                id, Math.max(nodeMillis, storeMillis), List.copyOf(generations), Long.MAX_VALUE, List.of(), 0));
    }

    /** If the tablet's later rows are published already, they passed for earlier ones. The cut is then forgotten, and its delete fails. */
    void place(LogRecord.Placed placed, List<Long> published) {
        named(placed.id())
                .filter(cut -> !cut.isPublished() && cut.generations().get(placed.index()) == SavedCut.UNPLACED)
                .ifPresent(cut -> {
                    var generations = new ArrayList<>(cut.generations());
                    generations.set(placed.index(), placed.generation());
                    if (published.get(placed.index()) > placed.generation()) {
                        cuts.remove(cut);
                    } else {
                        cuts.set(cuts.indexOf(cut), cut.withGenerations(generations));
                    }
                });
    }

    /** Notes which side of each cut a version's new rows are on. One that has them on both is forgotten. */
    void follow(LogRecord.Published version) {
        LogRecord.Removed removed = version.removed();
        for (ListIterator<SavedCut> each = cuts.listIterator(); each.hasNext(); ) {
            SavedCut cut = each.next();
            if (removed != null && cut.id().equals(removed.cut())) {
                each.set(cut.withRemoved(removed.rows()));
            } else if (version.commit() != null || !version.added().isEmpty()) {
                Side side = version.added().stream()
                        .map(span -> sideOf(cut, span))
                        .reduce((one, other) -> one == other ? one : Side.BOTH)
                        .orElse(Side.AFTER);
                switch (side) {
                    case BEFORE -> each.set(cut.withEarlier(version.base().sequence()));
                    case AFTER -> each.set(cut.withLater(version.base().sequence()));
                    case BOTH -> each.remove();
                }
            }
        }
    }

    /** Notes the cuts whose earlier rows are all in the base table. */
    void settle(List<Long> published) {
        cuts.replaceAll(cut ->
                cut.isPlaced() && Receipt.reaches(published, cut.generations()) ? cut.withGenerations(List.of()) : cut);
    }

    /** See {@link Reconciler}. */
    void forgetAll() {
        cuts.clear();
    }

    /** A version with merges of a tablet that is not placed was made before the home's cut, and so before that tablet's. */
    private static Side sideOf(SavedCut cut, LogRecord.Span span) {
        if (cut.isPublished()) {
            return Side.AFTER;
        }
        long last = cut.generations().get(span.tablet());
        if (last == SavedCut.UNPLACED || span.to() <= last) {
            return Side.BEFORE;
        }
        return span.from() > last ? Side.AFTER : Side.BOTH;
    }
}
