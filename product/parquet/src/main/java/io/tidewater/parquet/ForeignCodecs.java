package io.tidewater.parquet;

import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.lz4.Lz4HadoopStreams;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** Compression that only other writers use. It is a class apart, so that a client does without these libraries. */
final class ForeignCodecs {
    private ForeignCodecs() {}

    static long decompress(CompressionCodec codec, byte[] in, byte[] out, int from) throws IOException {
        int inLength = in.length - from;
        int outLength = out.length - from;
        var stored = new ByteArrayInputStream(in, from, inLength);
        // Writers disagree on whether LZ4 has Hadoop's framing. That starts with a length's high byte, and a bare block
        // with a count of literals, at least 1, in its high four bits.
        boolean bareLz4 = codec == CompressionCodec.LZ4 && (in[from] & 0xF0) != 0;
        return switch (bareLz4 ? CompressionCodec.LZ4_RAW : codec) {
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
