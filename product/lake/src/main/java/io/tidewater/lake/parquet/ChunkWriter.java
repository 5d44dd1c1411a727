package io.tidewater.lake.parquet;

import io.tidewater.api.rows.Varint;
import io.tidewater.lake.compat.ParquetStatistics;
import io.tidewater.parquet.BitUnpacker;
import io.tidewater.parquet.ColumnSummary;
import io.tidewater.parquet.PageHeaders;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;

/**
 * Joins the segments that {@link ColumnSaver} wrote into one column of one row group. Finished pages are copied. Loose
 * values are gathered into pages here, under one dictionary for as long as that pays.
 */
final class ChunkWriter {
    /** A page keeps its indexes if they and its new entries take at most this share of its plain size. */
    private static final double DICTIONARY_SHARE = 0.85;

    /** Hashing a value takes about as long as uploading so many bytes, which a dictionary must save while cores are scarce. */
    private static final int LEAST_SAVED_BYTES = 3;

    /** A segment's pages, which stay in their block until the chunk is written, and how many bytes of other pages precede them. */
    private record Finished(int after, ByteBuffer pages) {}

    private final Leaf leaf;
    private final Workspace work;
    private final OpenPage page;
    private final Dictionary dictionary;
    private final Bounds bounds;
    private final List<Finished> finished = new ArrayList<>();

    /** Whether the open page holds indexes. Some readers cannot go back to the dictionary after a plain page. */
    private boolean indexing;

    private long plainBytesIndexed;
    private int entriesInClosedPages;
    private int dictionaryEncodedPages;
    private int plainPages;
    private long slots;
    private long nulls;
    private long uncompressedBytes;

    ChunkWriter(Leaf leaf, Workspace work) {
        this.leaf = leaf;
        this.work = work;
        this.page = work.page;
        this.dictionary = work.dictionary;
        this.bounds = Bounds.of(leaf);
        this.indexing = !leaf.isBoolean();
        page.clear();
        dictionary.clear();
        work.pages.truncate(0);
    }

    /** Takes the column at the position of a little-endian block, which moves past it. */
    void addSegments(ByteBuffer block) {
        for (int segments = block.getInt(); segments > 0; segments--) {
            addSegment(block);
        }
    }

    private void addSegment(ByteBuffer block) {
        int ownSlots = Varint.read(block);
        int ownNulls = Varint.read(block);
        slots += ownSlots;
        nulls += ownNulls;
        bounds.addNans(Varint.read(block));
        int pages = Varint.read(block);
        uncompressedBytes += Varint.read(block);
        ByteBuffer extremes = PageBlocks.sized(block);
        bounds.add(extremes.array(), extremes.arrayOffset(), extremes.arrayOffset() + extremes.remaining());
        if (pages == 0) {
            addLoose(PageBlocks.sized(block), ownSlots, ownSlots - ownNulls);
        } else {
            closePage();
            indexing = false;
            plainPages += pages;
            finished.add(new Finished(work.pages.size(), PageBlocks.sized(block)));
        }
    }

    /** Adds rows in which the leaf is null, and lies in no list or map that is not. */
    void addNulls(int definition, int rows) {
        indexing = false;
        slots += rows;
        nulls += rows;
        for (int left = rows, some; left > 0; left -= some) {
            if (page.isFull()) {
                closePage();
            }
            some = Math.min(left, OpenPage.FULL_SLOTS - page.slots);
            page.slots += some;
            page.repetitions.add(0, some);
            page.definitions.add(definition, some);
        }
    }

    private void addLoose(ByteBuffer segment, int ownSlots, int present) {
        if (page.isFull() || plainBytesIndexed >= LooseValues.MOST_BYTES) {
            closePage();
        }
        LooseValues.readLevels(leaf, ownSlots, segment, work);
        if (leaf.isBoolean()) {
            work.unpackBytes(BitUnpacker.behindLength(segment, 1), present, page.values);
        } else {
            var values = new LooseValues(segment, leaf.width(), present);
            long plainBytes = indexing ? values.addIndexed(work) : -1;
            if (plainBytes < 0) {
                stopIndexing();
                values.addPlain(work);
            } else {
                plainBytesIndexed += plainBytes;
            }
        }
        page.slots += ownSlots;
        page.present += present;
        if (indexing
                && (Dictionary.isHopeless(dictionary.size() - entriesInClosedPages, page.present) || isTooSlow())) {
            stopIndexing();
        }
    }

    private boolean isTooSlow() {
        return work.copies()
                && page.present >= Dictionary.MIN_SAMPLE
                && plainBytesIndexed - dictionary.bytesFrom(entriesInClosedPages)
                        < (long) LEAST_SAVED_BYTES * page.present;
    }

    /** Turns the open page's indexes into values, and forgets the entries that only it used. */
    private void stopIndexing() {
        if (indexing) {
            indexing = false;
            dictionary.expand(page.indexes(0), page.present, page.values);
            dictionary.truncate(entriesInClosedPages);
            plainBytesIndexed = 0;
        }
    }

    private void closePage() {
        if (page.slots == 0) {
            return;
        }
        long indexBytes = (long) page.present * BitUnpacker.bitsFor(dictionary.size() - 1) / Byte.SIZE;
        if (indexing
                && dictionary.bytesFrom(entriesInClosedPages) + indexBytes >= plainBytesIndexed * DICTIONARY_SHARE) {
            stopIndexing();
        }
        if (indexing) {
            uncompressedBytes += PageWriter.writeIndexed(leaf, work);
            dictionaryEncodedPages++;
            entriesInClosedPages = dictionary.size();
        } else {
            uncompressedBytes += PageWriter.writePlain(leaf, work);
            plainPages++;
        }
        plainBytesIndexed = 0;
        page.clear();
    }

    /** Writes the chunk, which starts at {@code offset} in its file. */
    ColumnMetaData finish(OutputStream out, long offset) throws IOException {
        closePage();
        int dataBytes = work.pages.size();
        if (dictionaryEncodedPages > 0) {
            uncompressedBytes += PageWriter.writeDictionary(work);
        }
        // The dictionary is known last and stored first.
        int dictionaryBytes = work.pages.size() - dataBytes;
        out.write(work.pages.array(), dataBytes, dictionaryBytes);
        long storedBytes = work.pages.size();
        int written = 0;
        for (Finished each : finished) {
            out.write(work.pages.array(), written, each.after - written);
            ByteBuffer pages = each.pages;
            out.write(pages.array(), pages.arrayOffset(), pages.remaining());
            storedBytes += pages.remaining();
            written = each.after;
        }
        out.write(work.pages.array(), written, dataBytes - written);

        var encodings = new ArrayList<>(List.of(Encoding.RLE, Encoding.PLAIN));
        var chunk = new ColumnMetaData(
                leaf.element().type,
                encodings,
                leaf.path(),
                CompressionCodec.ZSTD,
                slots,
                uncompressedBytes,
                storedBytes,
                offset + dictionaryBytes);
        if (dictionaryEncodedPages > 0) {
            encodings.add(Encoding.RLE_DICTIONARY);
            chunk.setDictionary_page_offset(offset);
            if (dictionaryEncodedPages + plainPages > 1) {
                chunk.addToKey_value_metadata(PageHeaders.countOfIndexed(dictionaryEncodedPages));
            }
        }
        if (ParquetStatistics.mayCountPages(leaf.type())) {
            chunk.setEncoding_stats(pageCounts());
        }
        return chunk.setStatistics(statistics());
    }

    Bounds bounds() {
        return bounds;
    }

    /** Tells a reader whether the dictionary holds every value, so that it may prune by the dictionary. */
    private List<PageEncodingStats> pageCounts() {
        var counts = new ArrayList<PageEncodingStats>(3);
        if (dictionaryEncodedPages > 0) {
            counts.add(new PageEncodingStats(PageType.DICTIONARY_PAGE, Encoding.PLAIN, 1));
            counts.add(new PageEncodingStats(PageType.DATA_PAGE, Encoding.RLE_DICTIONARY, dictionaryEncodedPages));
        }
        if (plainPages > 0) {
            counts.add(new PageEncodingStats(PageType.DATA_PAGE, Encoding.PLAIN, plainPages));
        }
        return counts;
    }

    private Statistics statistics() {
        var statistics = new Statistics().setNull_count(nulls);
        if (bounds.nans() != ColumnSummary.UNCOUNTED) {
            statistics.setNan_count(bounds.nans());
        }
        byte[] lower = bounds.lower();
        byte[] upper = bounds.upper();
        if (lower != null && upper != null && ParquetStatistics.mayBound(leaf.type(), lower, upper, bounds.nans())) {
            boolean exact = leaf.width() != Leaf.VARIABLE;
            statistics
                    .setMin_value(lower)
                    .setMax_value(upper)
                    .setIs_min_value_exact(exact)
                    .setIs_max_value_exact(exact);
        }
        return statistics;
    }
}
