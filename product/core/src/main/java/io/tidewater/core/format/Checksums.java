package io.tidewater.core.format;

import java.util.zip.CRC32C;

/** The checksum of everything that a node stores. */
public final class Checksums {
    private Checksums() {}

    public static int crc32c(byte[] bytes, int offset, int length) {
        var crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
