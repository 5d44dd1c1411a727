package io.tidewater.core.shard.merge;

import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.Block;
import io.tidewater.core.runtime.Settings;
import java.util.ArrayList;
import java.util.List;

/** As much of a pass's rows as is read and made into files at a time, in the order in which they were logged. */
record PassChunk(int number, List<Span> spans) {
    /** Neighbouring rows: first those in these ranges of packs, and then these batches. */
    record Span(List<PackRange> packed, List<LoggedRows> logged) {}

    /** A core encodes this much in under 200 ms, and a tablet that is sealed for its size usually has less. */
    private static final long MOST_BYTES = 20 << 20;

    static long mostBytes(Settings settings) {
        return Math.clamp(settings.passBytes() / 2, 1, MOST_BYTES);
    }

    PassChunk(int number, List<PackRange> packed, List<LoggedRows> logged) {
        this(number, List.of(new Span(packed, logged)));
    }

    List<PackRange> packed() {
        return spans.stream().flatMap(span -> span.packed.stream()).toList();
    }

    long loggedBytes() {
        return spans.stream()
                .flatMap(span -> span.logged.stream())
                .mapToLong(LoggedRows::sizeBytes)
                .sum();
    }

    /** @param fetched the contents of {@link #packed} */
    List<Block> blocks(List<CheckedRange> fetched) {
        var blocks = new ArrayList<Block>();
        int from = 0;
        for (Span span : spans) {
            blocks.addAll(UnmergedRows.blocksOf(fetched.subList(from, from + span.packed.size()), span.logged));
            from += span.packed.size();
        }
        return blocks;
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

            Span withRoomFor(int bytes, boolean packed) {
                if (pieces.isEmpty() || held >= evenBytes || held + bytes > mostBytes) {
                    pieces.add(new PassChunk(pieces.size(), new ArrayList<>()));
                    held = 0;
                }
                held += bytes;
                List<Span> spans = pieces.getLast().spans;
                if (spans.isEmpty() || (packed && !spans.getLast().logged.isEmpty())) {
                    spans.add(new Span(new ArrayList<>(), new ArrayList<>()));
                }
                return spans.getLast();
            }
        };
        for (Generation generation : generations) {
            generation
                    .packed()
                    .forEach(range ->
                            cutter.withRoomFor(range.length(), true).packed.add(range));
            generation
                    .logged()
                    .forEach(batch ->
                            cutter.withRoomFor(batch.sizeBytes(), false).logged.add(batch));
        }
        return cutter.pieces;
    }
}
