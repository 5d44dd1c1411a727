package io.tidewater.core.format.snapshot;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a delete began: the line between the rows that it may remove and later ones. The delete's filter is never stored.
 *
 * @param generations the last ones before the cut. The home has each tablet's, {@link #UNPLACED} until it has heard it, and none once
 *     all are published. Another tablet has only its own
 * @param through at the home, all stamps through this one are from before the cut. It is the greatest long until later rows are published
 * @param stragglers the stamps above that which are from before the cut too, since one tablet lagged behind another
 * @param rows how many the delete has removed
 */
public record SavedCut(
        String id, long atMillis, List<Long> generations, long through, List<Long> stragglers, long rows) {
    public static final long UNPLACED = -1;

    @JsonIgnore
    public boolean isPlaced() {
        return !generations.contains(UNPLACED);
    }

    /** Whether the base table has every row from before the cut. */
    @JsonIgnore
    public boolean isPublished() {
        return generations.isEmpty();
    }

    public SavedCut withGenerations(List<Long> others) {
        return new SavedCut(id, atMillis, List.copyOf(others), through, stragglers, rows);
    }

    /** After a commit with this sequence number has added rows from before the cut. */
    public SavedCut withEarlier(long sequence) {
        return sequence <= through
                ? this
                : new SavedCut(
                        id,
                        atMillis,
                        generations,
                        through,
                        Stream.concat(stragglers.stream(), Stream.of(sequence)).toList(),
                        rows);
    }

    public SavedCut withLater(long sequence) {
        return sequence > through ? this : new SavedCut(id, atMillis, generations, sequence - 1, stragglers, rows);
    }

    public SavedCut withRemoved(long more) {
        return new SavedCut(id, atMillis, generations, through, stragglers, rows + more);
    }
}
