package io.tidewater.core.shard.merge;

import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import java.util.ArrayList;
import java.util.List;

/** As much of a pass's rows as is read and made into files at a time. */
record PassChunk(int number, List<PackRange> packed, List<LoggedRows> logged) {
    long loggedBytes() {
        return logged.stream().mapToLong(LoggedRows::sizeBytes).sum();
    }

    /** Cuts the rows into pieces of at most this size, unless one range or batch alone is larger. */
    static List<PassChunk> cut(List<Generation> generations, long mostBytes) {
        var cutter = new Object() {
            final List<PassChunk> pieces = new ArrayList<>();
            long held;

            PassChunk withRoomFor(int bytes) {
                if (pieces.isEmpty() || held + bytes > mostBytes) {
                    pieces.add(new PassChunk(pieces.size(), new ArrayList<>(), new ArrayList<>()));
                    held = 0;
                }
                held += bytes;
                return pieces.getLast();
            }
        };
        for (Generation generation : generations) {
            generation
                    .packed()
                    .forEach(range -> cutter.withRoomFor(range.length()).packed.add(range));
            generation
                    .logged()
                    .forEach(batch ->
                            cutter.withRoomFor(batch.sizeBytes()).logged.add(batch));
        }
        return cutter.pieces;
    }
}
