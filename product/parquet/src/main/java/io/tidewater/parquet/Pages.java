package io.tidewater.parquet;

import io.tidewater.api.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import shaded.parquet.org.apache.thrift.TException;

/** The pages of one column chunk, checked and decompressed. */
final class Pages {
    record Page(PageHeader header, byte[] body) {}

    private final InputStream chunk;
    private final CompressionCodec codec;

    /** @param chunk its {@code available()} is exactly what is left of it */
    Pages(InputStream chunk, CompressionCodec codec) {
        this.chunk = chunk;
        this.codec = codec;
    }

    Page next() throws IOException {
        if (chunk.available() == 0) {
            throw new IOException("a column ends before its rows do");
        }
        PageHeader header = readHeader(chunk);
        if (header.compressed_page_size > chunk.available()
                || header.uncompressed_page_size > Limits.MAX_FILE_BATCH_BYTES) {
            throw new IOException("a page claims to be too large");
        }
        byte[] stored = new byte[header.compressed_page_size];
        chunk.readNBytes(stored, 0, stored.length);
        if (header.isSetCrc()) {
            var crc = new CRC32();
            crc.update(stored);
            if ((int) crc.getValue() != header.crc) {
                throw new IOException("a page fails its checksum");
            }
        }
        DataPageHeaderV2 v2 = header.data_page_header_v2;
        if (codec == CompressionCodec.UNCOMPRESSED || (v2 != null && !v2.is_compressed)) {
            return new Page(header, stored);
        }
        // A version 2 page leaves its levels uncompressed.
        int levels = v2 == null ? 0 : v2.repetition_levels_byte_length + v2.definition_levels_byte_length;
        // Fewer than four bytes of Zstandard cannot stand for more than one block of 128 KiB.
        if (codec == CompressionCodec.ZSTD && header.uncompressed_page_size > (long) stored.length << 15) {
            throw new IOException("a page claims to be too large");
        }
        byte[] body = new byte[header.uncompressed_page_size];
        System.arraycopy(stored, 0, body, 0, levels);
        if (levels < body.length && decompress(stored, body, levels) != body.length - levels) {
            throw new IOException("a page is shorter than its header says");
        }
        return new Page(header, body);
    }

    static PageHeader readHeader(InputStream chunk) throws IOException {
        var header = new PageHeader();
        try {
            header.read(ThriftInput.of(chunk, chunk.available()));
        } catch (TException e) {
            throw new IOException("a page's header is malformed", e);
        }
        return header;
    }

    private long decompress(byte[] in, byte[] out, int from) throws IOException {
        return codec == CompressionCodec.ZSTD
                ? ZstandardPages.decompress(in, out, from)
                : ForeignCodecs.decompress(codec, in, out, from);
    }
}
