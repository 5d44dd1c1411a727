package io.tidewater.simulator.lake;

import io.tidewater.api.filter.Filter;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Removal;
import io.tidewater.lake.stamp.Stamps;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A round of a removal from a {@link ToyLake} table: what becomes of each file that it changes. Filters may name only {@code id}. */
record ToySifting(Map<String, List<Piece>> pieces, boolean more) implements Lake.Sifted {

    /** @param dropped whether the change drops it */
    record Piece(Lake.Upload file, Stamps stamps, boolean dropped) {}

    /** @param contents the rows of each of the version's files */
    static ToySifting of(
            Metadata version, List<byte[]> contents, Removal removal, boolean drops, int mostFiles, String keyPrefix) {
        var pieces = new LinkedHashMap<String, List<Piece>>();
        for (int file = 0; file < contents.size(); file++) {
            long[] ids = ToyLake.idsIn(contents.get(file));
            Stamps stamps = version.stamps().get(file).decode();
            BitSet doomed = passing(ids, removal.rows());
            doomed.and(stamps.rowsWith(removal.stamps()::contains));
            var spared = (BitSet) doomed.clone();
            spared.flip(0, ids.length);
            if (doomed.isEmpty()
                    || (spared.isEmpty()
                            ? !drops
                            : passing(ids, removal.pressing()).isEmpty())) {
                continue;
            }
            if (pieces.size() == mostFiles) {
                return new ToySifting(pieces, true);
            }
            pieces.put(
                    version.files().get(file),
                    Stream.of(
                                    pieceOf(keyPrefix + "c" + file, ids, stamps, spared, false),
                                    pieceOf(keyPrefix + "x" + file, ids, stamps, doomed, drops))
                            .filter(piece -> piece.stamps.rows() > 0)
                            .toList());
        }
        return new ToySifting(pieces, false);
    }

    private static Piece pieceOf(String stem, long[] ids, Stamps stamps, BitSet rows, boolean dropped) {
        byte[] bytes =
                ToyLake.dataFileOf(rows.stream().mapToLong(row -> ids[row]).toArray());
        return new Piece(new Lake.Upload(stem + ToyLake.DATA_SUFFIX, bytes), stamps.select(rows), dropped);
    }

    static BitSet passing(long[] ids, Filter filter) {
        var passed = new BitSet();
        Arrays.stream(filter.matchingRows(Rows.timed(Rows.TIMED_SCHEMA, ids))).forEach(passed::set);
        return passed;
    }

    Stamps droppedStamps() {
        return Stamps.concat(pieces.values().stream()
                .flatMap(List::stream)
                .filter(Piece::dropped)
                .map(Piece::stamps)
                .toList());
    }

    @Override
    public List<Lake.Upload> uploads() {
        return pieces.values().stream().flatMap(List::stream).map(Piece::file).toList();
    }

    @Override
    public boolean changesFiles() {
        return !pieces.isEmpty();
    }
}
