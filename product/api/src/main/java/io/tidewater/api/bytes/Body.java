package io.tidewater.api.bytes;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The bytes of an object that is to be stored. They may lie in memory that is used again after {@link #release}, so a body
 * never lends that memory out: each reader copies what it needs. A copy either gets the right bytes or throws
 * {@link IllegalStateException}, so a hedge or a retry that outlives its request cannot send another object's bytes. Thread-safe.
 */
public interface Body {
    Body EMPTY = of(new byte[0]);

    /** The array must not change afterwards. */
    static Body of(byte[] bytes) {
        return new InArray(bytes);
    }

    int size();

    /** The CRC-32C of all the bytes. It can be had after a release too. */
    int checksum();

    /** Fills the rest of {@code target} with the bytes that start at {@code from}. */
    void copyTo(int from, ByteBuffer target);

    /** All the bytes, in an array that the caller must not change. */
    byte[] toArray();

    /** Says that the store needs the bytes no longer. Whoever began the upload calls it when that ends. A repeat does nothing. */
    default void release() {}

    /** A body that is simply an array. */
    @SuppressWarnings("ArrayRecordComponent") // Two bodies are equal only if they share their array.
    record InArray(byte[] toArray) implements Body {
        @Override
        public int size() {
            return toArray.length;
        }

        @Override
        public int checksum() {
            var crc = new CRC32C();
            crc.update(toArray);
            return (int) crc.getValue();
        }

        @Override
        public void copyTo(int from, ByteBuffer target) {
            target.put(toArray, from, target.remaining());
        }
    }
}
