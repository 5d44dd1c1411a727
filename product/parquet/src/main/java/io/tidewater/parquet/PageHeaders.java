package io.tidewater.parquet;

import io.tidewater.api.rows.Varint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** A page's checksum leaves out its header. So in Tidewater's own files, headers are held against the footer, which has one. */
public final class PageHeaders {
    private static final String INDEXED_PAGES = "tidewater.indexed-pages";

    private PageHeaders() {}

    /** For a chunk's metadata. Parquet's own counts will not do: Spark prunes some types wrongly by them, and pyarrow hides them. */
    public static KeyValue countOfIndexed(int pages) {
        return new KeyValue(INDEXED_PAGES).setValue(Integer.toString(pages));
    }

    /** It sees a chunk's every header first, since a scan may stop before the last. */
    static void check(ColumnMetaData chunk, InputStream pages) throws IOException {
        long slots = 0;
        int indexed = 0;
        int dataPages = 0;
        while (pages.available() > 0) {
            PageHeader header = Pages.readHeader(pages);
            require(header.isSetCrc() && header.compressed_page_size >= 0);
            pages.skipNBytes(header.compressed_page_size);
            if (header.type != PageType.DICTIONARY_PAGE) {
                DataPageHeader data = header.data_page_header;
                require(header.type == PageType.DATA_PAGE
                        && data.encoding != Encoding.RLE
                        && chunk.encodings.contains(data.encoding));
                slots += data.num_values;
                if (data.encoding == Encoding.RLE_DICTIONARY) {
                    // No plain page comes before one of indexes.
                    require(indexed++ == dataPages);
                }
                dataPages++;
            }
        }
        require(slots == chunk.num_values && chunk.encodings.contains(Encoding.RLE_DICTIONARY) == (indexed > 0));
        require(!chunk.isSetKey_value_metadata() || chunk.key_value_metadata.contains(countOfIndexed(indexed)));
        if (chunk.isSetEncoding_stats()) {
            require(indexed
                    == chunk.encoding_stats.stream()
                            .filter(pagesOfAKind -> pagesOfAKind.encoding == Encoding.RLE_DICTIONARY)
                            .mapToInt(pagesOfAKind -> pagesOfAKind.count)
                            .sum());
        }
    }

    /** Footers of 0.3 and before may not count pages. A page's indexes are a single run that fills it, unlike its plain values. */
    static void checkIndexes(byte[] page, int from) throws IOException {
        require(runThatFills(page, from) != null);
    }

    /** The header of a run of indexes. Packed ones come in groups of eight, the last of which may be partly used. */
    record Run(long length, boolean isPacked) {
        boolean mayHold(int values) {
            return length == (isPacked ? (values + 7) / 8 : values);
        }
    }

    /** Null unless the page's bytes from here on are one run of indexes. */
    static @Nullable Run runThatFills(byte[] page, int from) {
        var rest = ByteBuffer.wrap(page, from, page.length - from);
        int bits;
        long header;
        try {
            bits = rest.get();
            header = Varint.read(rest);
        } catch (RuntimeException cutShort) {
            return null;
        }
        var run = new Run(header / 2, header % 2 == 1);
        return rest.remaining() == (run.isPacked ? run.length * bits : (bits + 7) / Byte.SIZE) ? run : null;
    }

    private static void require(boolean agrees) throws IOException {
        if (!agrees) {
            throw new IOException("a page's header disagrees with the footer");
        }
    }
}
