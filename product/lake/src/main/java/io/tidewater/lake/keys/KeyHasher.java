package io.tidewater.lake.keys;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.security.SecureRandom;
import java.util.List;

/**
 * Gives a key of any columns an identity of 128 bits, by SipHash-1-3. Two keys with one identity would count as one, so the hash has a
 * secret, which each process draws for itself. Nobody can then prepare such a pair, and among a billion keys chance makes one less often
 * than once in 10^20 times. Identities are never stored with a table. Not thread-safe.
 */
final class KeyHasher {

    private static final long[] SECRET = new SecureRandom().longs(2).toArray();

    private long v0;
    private long v1;
    private long v2;
    private long v3;

    /**
     * Sets the identities of a batch's rows, from index {@code at} on. A value has the same identity before and after its column is
     * widened.
     */
    void hash(List<Field> fields, Column[] columns, long[] low, long[] high, int at) {
        var decimals = new boolean[columns.length];
        for (int i = 0; i < decimals.length; i++) {
            decimals[i] = fields.get(i).type() instanceof Type.Decimal;
        }
        for (int row = 0, rows = columns[0].size(); row < rows; row++) {
            v0 = SECRET[0] ^ 0x736f6d6570736575L;
            v1 = SECRET[1] ^ 0x646f72616e646f6dL ^ 0xee;
            v2 = SECRET[0] ^ 0x6c7967656e657261L;
            v3 = SECRET[1] ^ 0x7465646279746573L;
            for (int i = 0; i < columns.length; i++) {
                addValue(columns[i], decimals[i], row);
            }
            v2 ^= 0xee;
            low[at + row] = squeeze();
            v1 ^= 0xdd;
            high[at + row] = squeeze();
        }
    }

    private void addValue(Column column, boolean isDecimal, int row) {
        if (column instanceof Column.Bytes bytes) {
            int from = bytes.offsets()[row];
            if (isDecimal) {
                add(Long.reverseBytes(LittleEndian.getLong(bytes.data(), from)));
                add(Long.reverseBytes(LittleEndian.getLong(bytes.data(), from + Long.BYTES)));
            } else {
                addBytes(bytes.data(), from, bytes.offsets()[row + 1]);
            }
        } else if (column instanceof Column.Longs longs) {
            if (isDecimal) {
                add(longs.values()[row] >> (Long.SIZE - 1));
            }
            add(longs.values()[row]);
        } else if (column instanceof Column.Ints ints) {
            add(ints.values()[row]);
        } else {
            add(((Column.Booleans) column).values()[row] ? 1 : 0);
        }
    }

    /** The length comes first, so that the columns of a key cannot run into each other. */
    private void addBytes(byte[] data, int from, int to) {
        add(to - from);
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            add(LittleEndian.getLong(data, at));
        }
        if (at < to) {
            long rest = 0;
            for (int last = to - 1; last >= at; last--) {
                rest = (rest << Byte.SIZE) | (data[last] & 0xFF);
            }
            add(rest);
        }
    }

    private void add(long word) {
        v3 ^= word;
        round();
        v0 ^= word;
    }

    private long squeeze() {
        round();
        round();
        round();
        return v0 ^ v1 ^ v2 ^ v3;
    }

    private void round() {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
    }
}
