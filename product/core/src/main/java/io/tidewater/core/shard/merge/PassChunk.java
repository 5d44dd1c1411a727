package io.tidewater.core.shard.merge;

import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.runtime.Settings;
import java.util.ArrayList;
import java.util.List;

/** As much of a pass's rows as is read and made into files at a time. */
record PassChunk(int number, List<PackRange> packed, List<LoggedRows> logged) {
    /** A core encodes this much in under 200 ms, and a tablet that is sealed for its size usually has less. */
    private static final long MOST_BYTES = 20 << 20;

    static long mostBytes(Settings settings) {
        return Math.clamp(settings.passBytes() / 2, 1, MOST_BYTES);
    }

    long loggedBytes() {
        return logged.stream().mapToLong(LoggedRows::sizeBytes).sum();
    }

    /** Cuts the rows into pieces of about one size. That is at most this, unless one range or batch alone is larger. */
    static List<PassChunk> cut(List<Generation> generations, long mostBytes) {
        long total = 0;
        for (Generation generation : generations) {
            total += generation.packed().stream().mapToLong(PackRange::length).sum()
                    + generation.logged().stream()
                            .mapToLong(LoggedRows::sizeBytes)
                            .sum();
        }
        long evenBytes = Math.ceilDiv(total, Math.max(1, Math.ceilDiv(total, mostBytes)));
        var cutter = new Object() {
            final List<PassChunk> pieces = new ArrayList<>();
            long held;

            PassChunk withRoomFor(int bytes) {
                if (pieces.isEmpty() || held >= evenBytes || held + bytes > mostBytes) {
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
