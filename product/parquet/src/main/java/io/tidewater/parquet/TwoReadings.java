package io.tidewater.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.parquet.StoredField.Primitive;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/**
 * Finds the one page whose header {@link PageHeaders} cannot vouch for. Footers of release 0.3 and before do not count a chunk's pages
 * of dictionary indexes, and a short page can be valid both as indexes and as plain values. If the byte that says which is damaged,
 * only the checksum of the whole file shows it.
 */
final class TwoReadings {
    private TwoReadings() {}

    /** Whether the footer leaves the number of this chunk's pages of indexes open. */
    static boolean arePossibleIn(ColumnMetaData chunk) {
        return !chunk.isSetKey_value_metadata() && chunk.encodings.contains(Encoding.RLE_DICTIONARY);
    }

    /** Whether the last page of indexes, or the plain one after it, could be the other kind. The first page always holds indexes. */
    static boolean areIn(Primitive leaf, ColumnMetaData chunk, byte[] bytes, int from, int to) {
        try {
            var starts = new ArrayList<Integer>();
            int indexed = 0;
            for (var pages = new ByteArrayInputStream(bytes, from, to - from); pages.available() > 0; ) {
                int start = to - pages.available();
                PageHeader header = Pages.readHeader(pages);
                pages.skipNBytes(header.compressed_page_size);
                if (header.type == PageType.DATA_PAGE) {
                    starts.add(start);
                    indexed += header.data_page_header.encoding == Encoding.RLE_DICTIONARY ? 1 : 0;
                }
            }
            for (int page = Math.max(1, indexed - 1); page <= indexed && page < starts.size(); page++) {
                var rest = new ByteArrayInputStream(bytes, starts.get(page), to - starts.get(page));
                if (fitsBoth(leaf, new Pages(rest, chunk.codec).next().body())) {
                    return true;
                }
            }
            return false;
        } catch (IOException | RuntimeException malformed) {
            // Decoding meets the same fault, and names the file.
            return false;
        }
    }

    private static boolean fitsBoth(Primitive leaf, byte[] page) {
        int at = 0;
        for (int most : new int[] {leaf.levels().repetition(), leaf.levels().definition()}) {
            at += most == 0 ? 0 : Integer.BYTES + LittleEndian.getInt(page, at);
        }
        int length = page.length - at;
        int width = switch (leaf.element().type) {
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case FIXED_LEN_BYTE_ARRAY -> leaf.element().type_length;
            default -> 0;
        };
        PageHeaders.Run run = PageHeaders.runThatFills(page, at);
        if (run == null) {
            return false;
        }
        return width == 0
                ? length >= Integer.BYTES
                        && Integer.toUnsignedLong(LittleEndian.getInt(page, at)) <= length - Integer.BYTES
                : length % width == 0 && run.mayHold(length / width);
    }
}
