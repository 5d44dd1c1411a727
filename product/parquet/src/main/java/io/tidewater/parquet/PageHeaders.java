package io.tidewater.parquet;

import java.io.IOException;
import java.io.InputStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/** A page's checksum leaves out its header. So in Tidewater's own files, headers are held against the footer, which has one. */
final class PageHeaders {
    private PageHeaders() {}

    /** It sees a chunk's every header first, since a scan may stop before the last. */
    static void check(ColumnMetaData chunk, InputStream pages) throws IOException {
        long slots = 0;
        int indexed = 0;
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
                indexed += data.encoding == Encoding.RLE_DICTIONARY ? 1 : 0;
            }
        }
        require(slots == chunk.num_values);
        if (chunk.isSetEncoding_stats()) {
            require(indexed
                    == chunk.encoding_stats.stream()
                            .filter(pagesOfAKind -> pagesOfAKind.encoding == Encoding.RLE_DICTIONARY)
                            .mapToInt(pagesOfAKind -> pagesOfAKind.count)
                            .sum());
        }
    }

    private static void require(boolean agrees) throws IOException {
        if (!agrees) {
            throw new IOException("a page's header disagrees with the footer");
        }
    }
}
