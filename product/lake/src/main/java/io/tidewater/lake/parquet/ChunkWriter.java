package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.Varint;
import io.tidewater.api.schema.Type;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/** Encodes one column of one row group as checksummed version 1 pages, which every reader knows. */
final class ChunkWriter {
    /** Small enough that a page stays in the processor's cache from shredding to compression. */
    private static final int PAGE_BYTES = 256 << 10;

    private static final int PAGE_SLOTS = 1 << 16;
    private static final int MAX_ROWS_PER_STEP = 512;

    private final Leaf leaf;
    private final Workspace work;
    private final OpenPage page;
    private final Shredder shredder;
    private final Bounds bounds;
    private boolean triesDictionary;
    private int dictionaryEncodedPages;
    private int plainPages;
    private long slots;
    private long nulls;
    private long uncompressedBytes;

    ChunkWriter(Leaf leaf, Workspace work, boolean dictionaries) {
        this.leaf = leaf;
        this.work = work;
        this.page = work.page;
        this.shredder = new Shredder(leaf, page);
        this.bounds = Bounds.of(leaf);
        this.triesDictionary = dictionaries && leaf.type().kind() != Type.Kind.BOOLEAN;
        page.clear();
        work.dictionary.clear();
        work.pages.truncate(0);
    }

    void add(RowBatch batch, int fromRow, int toRow, long rowBytes) throws IOException {
        int step = Math.clamp(PAGE_BYTES / rowBytes, 1, MAX_ROWS_PER_STEP);
        for (int row = fromRow; row < toRow; row += step) {
            if (page.values.size() >= PAGE_BYTES || page.slots >= PAGE_SLOTS) {
                closePage();
            }
            shredder.add(batch, row, Math.min(toRow, row + step));
        }
    }

    /** Ends a chunk without a dictionary as one column of a block, which {@link #addSaved} reads. */
    void saveTo(ByteSink block) throws IOException {
        closePage();
        block.writeVarint(Math.toIntExact(slots));
        block.writeVarint(Math.toIntExact(nulls));
        block.writeVarint(Math.toIntExact(Math.max(0, bounds.nans())));
        block.writeVarint(plainPages);
        block.writeVarint(Math.toIntExact(uncompressedBytes));
        work.body.truncate(0);
        bounds.writeExtremes(work.body);
        for (ByteSink bytes : List.of(work.body, work.pages)) {
            block.writeVarint(bytes.size());
            block.write(bytes.array(), 0, bytes.size());
        }
    }

    /** Takes the pages of the block's next column as they are. */
    void addSaved(ByteBuffer block) {
        slots += Varint.read(block);
        nulls += Varint.read(block);
        bounds.addNans(Varint.read(block));
        plainPages += Varint.read(block);
        uncompressedBytes += Varint.read(block);
        work.body.truncate(0);
        PageBlocks.copyBytes(block, work.body);
        bounds.add(work.body);
        PageBlocks.copyBytes(block, work.pages);
    }

    /** Writes the chunk, which starts at {@code offset} in its file. */
    ColumnMetaData finish(OutputStream out, long offset) throws IOException {
        if (page.slots > 0) {
            closePage();
        }
        int dataBytes = work.pages.size();
        if (dictionaryEncodedPages > 0) {
            addDictionaryPage();
        }
        // The dictionary is known last and stored first.
        int dictionaryBytes = work.pages.size() - dataBytes;
        out.write(work.pages.array(), dataBytes, dictionaryBytes);
        out.write(work.pages.array(), 0, dataBytes);

        List<PageEncodingStats> pageCounts = pageCounts();
        var encodings = new ArrayList<>(List.of(Encoding.RLE, Encoding.PLAIN));
        var chunk = new ColumnMetaData(
                leaf.element().type,
                encodings,
                leaf.path(),
                CompressionCodec.ZSTD,
                slots,
                uncompressedBytes,
                work.pages.size(),
                offset + dictionaryBytes);
        if (dictionaryEncodedPages > 0) {
            encodings.add(Encoding.RLE_DICTIONARY);
            chunk.setDictionary_page_offset(offset);
        }
        return chunk.setEncoding_stats(pageCounts).setStatistics(statistics());
    }

    Bounds bounds() {
        return bounds;
    }

    private void closePage() throws IOException {
        ByteSink body = work.body;
        body.truncate(0);
        addLevels(page.repetitions, leaf.maxRepetition());
        addLevels(page.definitions, leaf.maxDefinition());
        Encoding encoding = addValues();
        var header = new DataPageHeader(page.slots, encoding, Encoding.RLE, Encoding.RLE);
        addPage(new PageHeader().setType(PageType.DATA_PAGE).setData_page_header(header), body);
        slots += page.slots;
        nulls += page.slots - page.present;
        page.clear();
    }

    private void addLevels(ByteSink levels, int maxLevel) {
        if (maxLevel > 0) {
            int lengthAt = work.body.extend(Integer.BYTES);
            BitPacker.writeHybrid(widen(levels), page.slots, BitPacker.bitsFor(maxLevel), work.body);
            LittleEndian.putInt(work.body.array(), lengthAt, work.body.size() - lengthAt - Integer.BYTES);
        }
    }

    private Encoding addValues() {
        boolean indexed = page.present > 0 && triesDictionary && addIndexes();
        // Comparing strings is slow enough to do once for each dictionary entry instead.
        if (!indexed || leaf.width() != Leaf.VARIABLE) {
            bounds.add(page.values);
        }
        if (indexed) {
            dictionaryEncodedPages++;
            return Encoding.RLE_DICTIONARY;
        }
        if (leaf.type().kind() == Type.Kind.BOOLEAN) {
            BitPacker.pack(widen(page.values), page.present, 1, work.body);
        } else {
            work.body.write(page.values.array(), 0, page.values.size());
        }
        plainPages++;
        return Encoding.PLAIN;
    }

    private boolean addIndexes() {
        int[] indexes = work.integers(page.present);
        // Some readers cannot go back to the dictionary after a plain page.
        triesDictionary = plainPages == 0 && work.dictionary.encode(page, leaf.width(), indexes);
        if (triesDictionary) {
            int bits = Math.max(1, BitPacker.bitsFor(work.dictionary.size() - 1));
            work.body.write(bits);
            BitPacker.writeHybrid(indexes, page.present, bits, work.body);
        }
        return triesDictionary;
    }

    private int[] widen(ByteSink bytes) {
        int[] integers = work.integers(bytes.size());
        byte[] source = bytes.array();
        for (int i = 0, count = bytes.size(); i < count; i++) {
            integers[i] = source[i];
        }
        return integers;
    }

    private void addDictionaryPage() throws IOException {
        if (leaf.width() == Leaf.VARIABLE) {
            bounds.add(work.dictionary.entries());
        }
        var header = new DictionaryPageHeader(work.dictionary.size(), Encoding.PLAIN);
        addPage(
                new PageHeader().setType(PageType.DICTIONARY_PAGE).setDictionary_page_header(header),
                work.dictionary.entries());
    }

    private void addPage(PageHeader header, ByteSink body) throws IOException {
        ByteSink compressed = work.compress(body);
        var crc = new CRC32();
        crc.update(compressed.array(), 0, compressed.size());
        header.setUncompressed_page_size(body.size())
                .setCompressed_page_size(compressed.size())
                .setCrc((int) crc.getValue());
        int start = work.pages.size();
        Util.writePageHeader(header, work.pages);
        uncompressedBytes += work.pages.size() - start + body.size();
        work.pages.write(compressed.array(), 0, compressed.size());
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

    /** Few engines read the count of NaNs, and those that sort NaN highest would prune by bounds that omit it. */
    private Statistics statistics() {
        var statistics = new Statistics().setNull_count(nulls);
        if (bounds.nans() != ColumnSummary.UNCOUNTED) {
            statistics.setNan_count(bounds.nans());
        }
        byte[] lower = bounds.lower();
        byte[] upper = bounds.upper();
        if (lower != null && upper != null && bounds.nans() <= 0) {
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
