package io.tidewater.lake.parquet;

import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.lz4.Lz4HadoopStreams;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.tidewater.api.Limits;
import io.tidewater.core.format.Zstandard;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.brotli.dec.BrotliInputStream;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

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
        PageHeader header = readHeader();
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

    /** The library's own way would make room for any length that a damaged header states. */
    private PageHeader readHeader() throws IOException {
        var header = new PageHeader();
        try {
            header.read(new TCompactProtocol(new TIOStreamTransport(chunk), chunk.available(), chunk.available()));
        } catch (TException e) {
            throw new IOException("a page's header is malformed", e);
        }
        return header;
    }

    private long decompress(byte[] in, byte[] out, int from) throws IOException {
        int inLength = in.length - from;
        int outLength = out.length - from;
        var stored = new ByteArrayInputStream(in, from, inLength);
        // Writers disagree on whether LZ4 has Hadoop's framing. That starts with a length's high byte, and a bare block
        // with a count of literals, at least 1, in its high four bits.
        boolean bareLz4 = codec == CompressionCodec.LZ4 && (in[from] & 0xF0) != 0;
        return switch (bareLz4 ? CompressionCodec.LZ4_RAW : codec) {
            case ZSTD -> Zstandard.decompress(in, from, inLength, out, from);
            case SNAPPY -> new SnappyDecompressor().decompress(in, from, inLength, out, from, outLength);
            case LZ4_RAW -> new Lz4Decompressor().decompress(in, from, inLength, out, from, outLength);
            case LZ4 -> fill(new Lz4HadoopStreams(outLength).createInputStream(stored), out, from);
            case GZIP -> fill(new GZIPInputStream(stored, 8 << 10), out, from);
            case BROTLI -> fill(new BrotliInputStream(stored), out, from);
            default ->
                throw new IOException("it is compressed with " + codec + "; save it with snappy, gzip, zstd or lz4");
        };
    }

    private static int fill(InputStream decompressed, byte[] out, int from) throws IOException {
        try (decompressed) {
            return decompressed.readNBytes(out, from, out.length - from);
        }
    }
}
