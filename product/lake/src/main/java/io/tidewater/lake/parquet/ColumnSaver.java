package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.core.port.Lake.Effort;

/**
 * Writes one column of a block, as segments of about a page. Values that do not repeat become a finished page at once.
 * The others stay <em>loose</em>, with each distinct value once: only the file will know the whole dictionary, and a
 * page of a few values would be slow to compress and to read. {@link ChunkWriter} takes both kinds.
 */
final class ColumnSaver {
    /** Fewer bytes than this are not worth a page of their own. */
    private static final int LEAST_PAGE_BYTES = 4 << 10;

    /** If this share of a segment's values are distinct, a file's dictionary would hardly pay either. */
    private static final double DISTINCT_SHARE = 0.95;

    private static final int MAX_ROWS_PER_STEP = 512;

    private final Leaf leaf;
    private final Workspace work;
    private final OpenPage page;
    private final ByteSink block;
    private final Shredder shredder;
    private final int countAt;
    private final boolean copies;
    private int segments;
    private boolean repeats = true;

    ColumnSaver(Leaf leaf, Workspace work, ByteSink block, Effort effort) {
        this.copies = effort == Effort.COPY;
        this.leaf = leaf;
        this.work = work;
        this.page = work.page;
        this.block = block;
        this.shredder = new Shredder(leaf, page);
        this.countAt = block.extend(Integer.BYTES);
        page.clear();
    }

    void add(RowBatch batch, int fromRow, int toRow, long rowBytes) {
        int step = Math.clamp(OpenPage.FULL_BYTES / rowBytes, 1, MAX_ROWS_PER_STEP);
        for (int row = fromRow; row < toRow; row += step) {
            var _ = pageWithRoom();
            shredder.add(batch, row, Math.min(toRow, row + step));
        }
    }

    /** The open page, to which the caller may add up to another full page's worth of whole rows. */
    OpenPage pageWithRoom() {
        if (page.isFull()) {
            closeSegment();
        }
        return page;
    }

    void finish() {
        closeSegment();
        LittleEndian.putInt(block.array(), countAt, segments);
    }

    private void closeSegment() {
        boolean small = page.values.size() < LEAST_PAGE_BYTES;
        // Every leaf of a list repeats its levels, and only a finished page compresses them.
        boolean mostlyLevels = small && leaf.maxRepetition() > 0 && page.definitions.entries() >= LEAST_PAGE_BYTES;
        boolean fits =
                !mostlyLevels && page.slots <= LooseValues.MOST_SLOTS && page.values.size() <= LooseValues.MOST_BYTES;
        // A few numbers take little room as they are, and the pass would hash them again.
        boolean indexed =
                fits && repeats && !copies && !leaf.isBoolean() && !(small && leaf.width() != Leaf.VARIABLE) && index();
        boolean loose = fits && (copies || indexed || small || leaf.isBoolean());
        repeats &= loose;

        Bounds bounds = Bounds.of(leaf);
        // Comparing strings is slow enough to do once for each distinct one instead.
        bounds.add(indexed && leaf.width() == Leaf.VARIABLE ? work.dictionary.entries() : page.values);
        block.writeVarint(page.slots);
        block.writeVarint(page.slots - page.present);
        block.writeVarint(Math.toIntExact(Math.max(0, bounds.nans())));
        block.writeVarint(loose ? 0 : 1);
        work.pages.truncate(0);
        int uncompressedBytes = 0;
        if (loose) {
            LooseValues.write(leaf, work, indexed, work.pages);
        } else {
            uncompressedBytes = PageWriter.writePlain(leaf, work);
        }
        block.writeVarint(uncompressedBytes);
        work.body.truncate(0);
        bounds.writeExtremes(work.body);
        block.writeSized(work.body);
        block.writeSized(work.pages);
        segments++;
        page.clear();
    }

    private boolean index() {
        work.dictionary.clear();
        int count = page.present;
        return count > 0
                && work.dictionary.lookUpIfRepeating(
                        page.values.array(), 0, count, leaf.width(), page.indexes(count), count * DISTINCT_SHARE);
    }
}
