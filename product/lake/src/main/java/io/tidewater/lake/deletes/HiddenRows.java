package io.tidewater.lake.deletes;

import java.util.BitSet;

/**
 * The rows of one data file that readers do not get, by their positions. Nobody may change the two sets, which have no row in common.
 *
 * @param superseded those in whose place another row of the same key stands
 * @param markers standing rows which say that their key is deleted
 */
public record HiddenRows(BitSet superseded, BitSet markers) {

    public static final HiddenRows NONE = new HiddenRows(new BitSet(), new BitSet());

    /** With these rows superseded too. A marker among them no longer counts as one. */
    public HiddenRows superseding(BitSet rows) {
        var all = (BitSet) superseded.clone();
        all.or(rows);
        var standing = (BitSet) markers.clone();
        standing.andNot(rows);
        return new HiddenRows(all, standing);
    }

    public boolean isEmpty() {
        return superseded.isEmpty() && markers.isEmpty();
    }

    /** Both kinds, in a new set. */
    public BitSet all() {
        var all = (BitSet) superseded.clone();
        all.or(markers);
        return all;
    }

    /** The rows that are not superseded, markers included, in a new set. */
    public BitSet standingAmong(long rows) {
        var standing = (BitSet) superseded.clone();
        standing.flip(0, Math.toIntExact(rows));
        return standing;
    }

    int heapBytes() {
        return 200 + (superseded.size() + markers.size()) / Byte.SIZE;
    }
}
