package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.parquet.BitUnpacker;
import java.util.zip.CRC32;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/**
 * Adds checksummed version 1 pages, which every reader knows, to a workspace's finished pages. Each method that adds one
 * gives its size before compression.
 */
final class PageWriter {
    private PageWriter() {}

    /** The open page, from its plain values. */
    static int writePlain(Leaf leaf, Workspace work) {
        OpenPage page = work.page;
        if (leaf.maxDefinition() == 0 && !leaf.isBoolean()) {
            return writeData(Encoding.PLAIN, page.values, work);
        }
        work.body.truncate(0);
        writeLevels(leaf, work, work.body);
        if (leaf.isBoolean()) {
            BitPacker.pack(widen(page.values, work), page.present, 1, work.body);
        } else {
            work.body.write(page.values.array(), 0, page.values.size());
        }
        return writeData(Encoding.PLAIN, work.body, work);
    }

    /** The open page, from its indexes into the dictionary. */
    static int writeIndexed(Leaf leaf, Workspace work) {
        work.body.truncate(0);
        writeLevels(leaf, work, work.body);
        int bits = Math.max(1, BitUnpacker.bitsFor(work.dictionary.size() - 1));
        work.body.write(bits);
        BitPacker.writeHybrid(work.page.indexes(0), work.page.present, bits, work.body);
        return writeData(Encoding.RLE_DICTIONARY, work.body, work);
    }

    static int writeDictionary(Workspace work) {
        var header = new DictionaryPageHeader(work.dictionary.size(), Encoding.PLAIN);
        return write(
                new PageHeader().setType(PageType.DICTIONARY_PAGE).setDictionary_page_header(header),
                work.dictionary.entries(),
                work);
    }

    /** The open page's levels, as a page starts with them. */
    static void writeLevels(Leaf leaf, Workspace work, ByteSink out) {
        if (leaf.maxRepetition() > 0) {
            work.page.repetitions.write(leaf.maxRepetition(), work, out);
        }
        if (leaf.maxDefinition() > 0) {
            work.page.definitions.write(leaf.maxDefinition(), work, out);
        }
    }

    /** Packs booleans of a byte each, behind their length. */
    static void writeBooleans(ByteSink numbers, Workspace work, ByteSink out) {
        int lengthAt = out.extend(Integer.BYTES);
        if (numbers.size() > 0) {
            BitPacker.writeHybrid(widen(numbers, work), numbers.size(), 1, out);
        }
        LittleEndian.putInt(out.array(), lengthAt, out.size() - lengthAt - Integer.BYTES);
    }

    private static int[] widen(ByteSink bytes, Workspace work) {
        return bytes.widen(0, bytes.size(), work.integers(bytes.size()));
    }

    private static int writeData(Encoding encoding, ByteSink body, Workspace work) {
        var header = new DataPageHeader(work.page.slots, encoding, Encoding.RLE, Encoding.RLE);
        return write(new PageHeader().setType(PageType.DATA_PAGE).setData_page_header(header), body, work);
    }

    private static int write(PageHeader header, ByteSink body, Workspace work) {
        ByteSink compressed = work.compress(body);
        var crc = new CRC32();
        crc.update(compressed.array(), 0, compressed.size());
        header.setUncompressed_page_size(body.size())
                .setCompressed_page_size(compressed.size())
                .setCrc((int) crc.getValue());
        int start = work.pages.size();
        work.headers.write(header);
        int headerBytes = work.pages.size() - start;
        work.pages.write(compressed.array(), 0, compressed.size());
        return headerBytes + body.size();
    }
}
