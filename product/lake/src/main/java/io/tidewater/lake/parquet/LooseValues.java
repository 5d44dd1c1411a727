package io.tidewater.lake.parquet;

import io.tidewater.api.rows.Varint;
import io.tidewater.parquet.BitUnpacker;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A segment of a block's column that is not a page yet: its levels, some values in the plain encoding, and, if there
 * are fewer of those than it has values, an index into them for each. Nothing in it is compressed.
 */
final class LooseValues {
    /** These bound what reading a segment allocates. One huge row can exceed them, and then becomes a page. */
    static final int MOST_SLOTS = 2 * OpenPage.FULL_SLOTS;

    static final int MOST_BYTES = 4 * OpenPage.FULL_BYTES;

    private final ByteBuffer bytes;
    private final byte[] values;
    private final int width;
    private final int present;
    private final int count;
    private final int start;
    private final int end;

    /** Writes the open page, whose values are in the dictionary if it is {@code indexed}. */
    static void write(Leaf leaf, Workspace work, boolean indexed, ByteSink out) {
        OpenPage page = work.page;
        PageWriter.writeLevels(leaf, work, out);
        if (leaf.isBoolean()) {
            PageWriter.writeBooleans(page.values, work, out);
        } else if (indexed) {
            out.writeVarint(work.dictionary.size());
            out.writeSized(work.dictionary.entries());
            BitPacker.writeHybrid(page.indexes(0), page.present, BitUnpacker.bitsFor(work.dictionary.size() - 1), out);
        } else {
            out.writeVarint(page.present);
            out.writeSized(page.values);
        }
    }

    /** Adds the levels at the start of a segment to the open page, and moves past them. */
    static void readLevels(Leaf leaf, int slots, ByteBuffer segment, Workspace work) {
        if (slots > MOST_SLOTS) {
            throw new IllegalArgumentException("a segment has too many values");
        }
        if (leaf.maxRepetition() > 0) {
            work.page.repetitions.read(segment, slots, leaf.maxRepetition(), work);
        }
        if (leaf.maxDefinition() > 0) {
            work.page.definitions.read(segment, slots, leaf.maxDefinition(), work);
        }
    }

    /** The values that follow a segment's levels. */
    LooseValues(ByteBuffer segment, int width, int present) {
        this.bytes = segment;
        this.width = width;
        this.present = present;
        this.count = Varint.read(segment);
        ByteBuffer distinct = PageBlocks.sized(segment);
        this.values = distinct.array();
        this.start = distinct.arrayOffset();
        this.end = start + distinct.remaining();
        if (count > present) {
            throw new IllegalArgumentException("a segment has more distinct values than values");
        }
    }

    /**
     * Adds the values to the open page as indexes into the chunk's dictionary, and gives the bytes that they would take
     * if plain. Gives -1 if the dictionary has no room, or would not pay.
     */
    long addIndexed(Workspace work) {
        OpenPage page = work.page;
        int[] entries = work.integers(count);
        boolean isFirstSample = count == present && work.dictionary.size() == 0;
        if (!(isFirstSample
                ? work.dictionary.lookUpIfRepeating(values, start, count, width, entries, Integer.MAX_VALUE)
                : work.dictionary.lookUp(values, start, count, width, entries))) {
            return -1;
        }
        int[] indexes = page.indexes(page.present + present);
        if (count == present) {
            System.arraycopy(entries, 0, indexes, page.present, count);
            return (long) end - start;
        }
        int[] own = readIndexes(work);
        long plainBytes = 0;
        for (int i = 0; i < present; i++) {
            int entry = entries[own[i]];
            indexes[page.present + i] = entry;
            plainBytes += work.dictionary.lengthOf(entry);
        }
        return plainBytes;
    }

    /** Adds the values to the open page in the plain encoding. */
    void addPlain(Workspace work) {
        ByteSink out = work.page.values;
        if (count == present) {
            out.write(values, start, end - start);
            return;
        }
        int[] starts = work.integers(count + 1);
        starts[0] = start;
        for (int i = 0; i < count; i++) {
            starts[i + 1] = starts[i] + Leaf.lengthAt(values, starts[i], width);
        }
        out.gather(values, starts, readIndexes(work), present);
    }

    private int[] readIndexes(Workspace work) {
        int[] own = work.otherIntegers(present);
        int from = bytes.arrayOffset() + bytes.position();
        new BitUnpacker(bytes.array(), from, from + bytes.remaining(), BitUnpacker.bitsFor(count - 1))
                .read(own, present);
        int highest = 0;
        for (int i = 0; i < present; i++) {
            highest = Math.max(highest, own[i]);
        }
        Objects.checkIndex(highest, count);
        return own;
    }
}
