package io.tidewater.api.cluster;

import io.tidewater.api.table.TableName;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;

/** The ring of 2^32 positions that shards divide. Every client computes the same positions. */
public final class HashSpace {
    public static final long SIZE = 1L << 32;

    private HashSpace() {}

    /**
     * Reversing the bits of the index spaces tablets round the ring from their table's hash without knowing how many
     * there are, so that a request can be routed from its own fields.
     */
    public static long positionOf(TableName table, int tablet) {
        return Integer.toUnsignedLong(hash(table.toString()) + Integer.reverse(tablet));
    }

    public static long positionOf(String namespace) {
        return Integer.toUnsignedLong(hash(namespace));
    }

    public static int tabletOf(String stream, int tablets) {
        return Integer.remainderUnsigned(hash(stream), tablets);
    }

    /** CRC-32 of the UTF-8 bytes, then MurmurHash3's finalizer, because CRCs of similar names share low bits. */
    private static int hash(String text) {
        var crc = new CRC32();
        crc.update(text.getBytes(StandardCharsets.UTF_8));
        return mix((int) crc.getValue());
    }

    /** Makes every bit of the result depend on every bit of the value. */
    public static int mix(int value) {
        int hash = (value ^ (value >>> 16)) * 0x85ebca6b;
        hash = (hash ^ (hash >>> 13)) * 0xc2b2ae35;
        return hash ^ (hash >>> 16);
    }
}
