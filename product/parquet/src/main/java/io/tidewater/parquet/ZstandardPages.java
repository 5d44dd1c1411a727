package io.tidewater.parquet;

import io.airlift.compress.zstd.ZstdDecompressor;
import io.tidewater.api.rows.Zstandard;
import java.util.HexFormat;

/** The shaded jars leave zstd-jni out, since it cannot be relocated. They use the program's own if it works, or else plain Java. */
final class ZstandardPages {
    private static final String FRAME_OF_ONE_BYTE = "28b52ffd200109000000";
    private static final boolean NATIVE = nativeWorks();

    private ZstandardPages() {}

    static int decompress(byte[] in, byte[] out, int from) {
        return NATIVE
                ? Zstandard.decompress(in, from, in.length - from, out, from)
                : new ZstdDecompressor().decompress(in, from, in.length - from, out, from, out.length - from);
    }

    private static boolean nativeWorks() {
        byte[] frame = HexFormat.of().parseHex(FRAME_OF_ONE_BYTE);
        try {
            return Zstandard.decompress(frame, 0, frame.length, new byte[1], 0) == 1;
        } catch (LinkageError missingOrTooOld) {
            return false;
        }
    }
}
