package io.tidewater.api.rows;

import java.util.zip.CRC32C;

/**
 * Works out both hashes that a {@link BatchDigest} has of a text or a binary: its CRC-32C, and a chain of mixes of its words.
 *
 * <p>Most values are short and of uneven length, so they cost more in wrongly predicted ends of loops than in arithmetic. One loop
 * therefore makes both hashes, and the bytes after the last whole word take no loop. The checksum's table look-ups run while the
 * processor waits for the chain's multiplications.
 */
final class BytesHasher {
    /** From here the processor's own instruction for the checksum repays a second loop. */
    private static final int LEAST_LONG_BYTES = 256;

    private static final int REVERSED_POLYNOMIAL = 0x82F63B78;

    /** At {@code 256 * n + b}: what the byte {@code b} adds to the checksum when {@code n} bytes follow it. */
    private static final int[] TABLE = new int[Long.BYTES << Byte.SIZE];

    static {
        for (int i = 0; i < TABLE.length; i++) {
            int crc = i < 256 ? i : TABLE[i - 256];
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                crc = crc >>> 1 ^ (-(crc & 1) & REVERSED_POLYNOMIAL);
            }
            TABLE[i] = crc;
        }
    }

    private long chained;

    /** Gives the value's checksum in the high half and its length in the low. {@link #chained} then has its second hash. */
    long hash(byte[] bytes, int start, int length) {
        int end = start + length;
        boolean isShort = length < LEAST_LONG_BYTES;
        long hash = length;
        int crc = -1;
        int at = start;
        // Written so that the compiler sees no counted loop, which it would split into three with an end each.
        for (int words = length >>> 3; words != 0; words--, at += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, at);
            hash = BatchHasher.mix(hash + word);
            if (isShort) {
                crc = checksumOf(word ^ Integer.toUnsignedLong(crc));
            }
        }
        int restBits = (length & 7) * Byte.SIZE;
        long rest = atTop(wordAt(bytes, at), restBits);
        chained = BatchHasher.mix(hash + Long.reverseBytes(rest));
        long before = Integer.toUnsignedLong(crc);
        crc = isShort ? ~(checksumOf(rest ^ atTop(before, restBits)) ^ (int) (before >>> restBits)) : checksumOf(bytes, start, end);
        return (long) crc << Integer.SIZE | length;
    }

    long chained() {
        return chained;
    }

    /** Moves so many low bits to the top of the word, which may be none. */
    private static long atTop(long word, int bits) {
        return word << 1 << (Long.SIZE - 1 - bits);
    }

    /** Has zeros for what lies beyond the array. */
    private static long wordAt(byte[] bytes, int at) {
        if (at <= bytes.length - Long.BYTES) {
            return LittleEndian.getLong(bytes, at);
        }
        long word = 0;
        for (int i = bytes.length - 1; i >= at; i--) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[i]);
        }
        return word;
    }

    private static int checksumOf(long word) {
        int low = (int) word;
        int high = (int) (word >>> Integer.SIZE);
        return (TABLE[7 << 8 | low & 0xFF] ^ TABLE[6 << 8 | low >>> 8 & 0xFF])
                ^ (TABLE[5 << 8 | low >>> 16 & 0xFF] ^ TABLE[4 << 8 | low >>> 24])
                ^ (TABLE[3 << 8 | high & 0xFF] ^ TABLE[2 << 8 | high >>> 8 & 0xFF])
                ^ (TABLE[1 << 8 | high >>> 16 & 0xFF] ^ TABLE[high >>> 24]);
    }

    private static int checksumOf(byte[] bytes, int start, int end) {
        var crc = new CRC32C();
        crc.update(bytes, start, end - start);
        return (int) crc.getValue();
    }
}
