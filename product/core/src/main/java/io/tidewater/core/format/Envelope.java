package io.tidewater.core.format;

import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Zstandard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.function.IntFunction;

/**
 * The wrapping of everything that the core stores: {@code "TW"}, a kind, the format version, the stored and the
 * original length, the payload, and a CRC-32C of all that. Thread-safe.
 */
public enum Envelope {
    CLUSTER('C'),
    HEARTBEAT('H'),
    MAP('A'),
    LOG('L'),
    SNAPSHOT('S'),
    /** A pack is a row of these, so that any range of it can be checked alone. Its pages are compressed already. */
    PACK_BLOCK('P'),
    MERGE_LIST('M'),
    FILE_LIST('D'),
    /** The index of a backup, and the runs of a backup or a restore. */
    BACKUP('B'),
    TRASH_FATE('F'),
    TRASH('T');

    private static final short MAGIC = 'T' << 8 | 'W';
    private static final int HEADER_BYTES = 12;
    private static final int CHECKSUM_BYTES = 4;
    public static final int OVERHEAD_BYTES = HEADER_BYTES + CHECKSUM_BYTES;

    /**
     * A log object lives for seconds and every row is in one, so it is compressed lightly: this level looks for matches
     * only here and there, and codes no entropy. See journal/decisions/speed/steady-cpu.md.
     */
    private static final int LOG_LEVEL = -200;

    /** Below this, compressing a log object costs more than sending the bytes: see journal/decisions/speed/uncompressed-log.md. */
    private static final double LEAST_SAVING = 0.15;

    private final byte kind;

    Envelope(char kind) {
        this.kind = (byte) kind;
    }

    /** Stores a value that every running cluster allows. */
    public byte[] write(Object value) {
        return write(value, Levels.LOWEST);
    }

    /**
     * Stores a value as CBOR, and throws if it holds something that a cluster at this level does not allow. The envelope names
     * the lowest version that has all of it.
     */
    public byte[] write(Object value, int level) {
        return Scratch.using(scratch -> {
            int needed;
            try {
                needed = Cbor.write(scratch, value);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (needed > level) {
                throw new IllegalStateException(
                        "a " + noun() + " object needs level " + needed + ", and the cluster is at " + level);
            }
            return wrap(scratch, Math.max(needed, Math.min(level, Levels.FIRST)));
        });
    }

    /**
     * The value in the object {@code key}, or {@link ErrorCode#CORRUPT} naming it. A record or a field that this release does
     * not know is refused, since passing over it could lose rows. Only formats 1 and 2 have fields that have been dropped.
     */
    public <T> T read(String key, byte[] stored, Class<T> type) {
        return read(key, stored, type, versionAt(ByteBuffer.wrap(stored)) >= Levels.FIRST);
    }

    /** The same for a type that has only some of the object's fields. */
    public <T> T readPart(String key, byte[] stored, Class<T> type) {
        return read(key, stored, type, false);
    }

    private <T> T read(String key, byte[] stored, Class<T> type, boolean whole) {
        return Scratch.using(scratch -> {
            var buffer = ByteBuffer.wrap(stored);
            ByteBuffer payload = open(key, buffer, scratch::room);
            if (buffer.hasRemaining()) {
                throw corrupt(key, "has bytes after its end");
            }
            try {
                return Cbor.read(payload, type, whole);
            } catch (UnrecognizedPropertyException e) {
                throw unknown(key, "field", e.getPropertyName());
            } catch (InvalidTypeIdException e) {
                throw unknown(key, "record", e.getTypeId());
            } catch (IOException | RuntimeException e) {
                throw unreadable(key, e);
            }
        });
    }

    /** The format version of the envelope at the buffer's position, which stays. {@link #open} checks the rest. */
    public static int versionAt(ByteBuffer buffer) {
        return buffer.remaining() < HEADER_BYTES ? 0 : Byte.toUnsignedInt(buffer.get(buffer.position() + 3));
    }

    /** Whether an object of one envelope is not what was stored. One that only a later release can read is not damaged. */
    public static boolean isDamaged(byte[] stored) {
        int end = stored.length - CHECKSUM_BYTES;
        return stored.length < OVERHEAD_BYTES
                || ByteBuffer.wrap(stored).getInt(end) != Checksums.crc32c(stored, 0, end);
    }

    /** For an object whose envelope is sound and whose payload is not. */
    public static TidewaterException unreadable(String key, Exception cause) {
        return new TidewaterException(
                ErrorCode.CORRUPT, "object " + key + " cannot be read: " + cause.getMessage(), cause);
    }

    public byte[] wrap(byte[] payload) {
        if (this == PACK_BLOCK) {
            var out = ByteBuffer.allocate(OVERHEAD_BYTES + payload.length);
            wrapInPlace(out, () -> out.put(payload));
            return out.array();
        }
        return Scratch.using(scratch -> {
            scratch.writeBytes(payload);
            return wrap(scratch, Levels.FIRST);
        });
    }

    private byte[] wrap(Scratch payload, int version) {
        byte[] out =
                mayBePlain(version) ? compressIfItPays(payload) : payload.compress(1, HEADER_BYTES, CHECKSUM_BYTES);
        seal(out, 0, out.length - OVERHEAD_BYTES, payload.size(), version);
        return out;
    }

    /** Such a payload is not compressed if its two lengths are equal. */
    private boolean mayBePlain(int version) {
        return this == LOG && version >= Levels.FIRST;
    }

    private static byte[] compressIfItPays(Scratch payload) {
        if (payload.estimateSaving(LOG_LEVEL) >= LEAST_SAVING) {
            byte[] out = payload.compress(LOG_LEVEL, HEADER_BYTES, CHECKSUM_BYTES);
            if (out.length - OVERHEAD_BYTES < payload.size()) {
                return out;
            }
        }
        return payload.copy(HEADER_BYTES, CHECKSUM_BYTES);
    }

    /** Adds an envelope to the buffer, round what {@code payload} puts there. It is not compressed. */
    public void wrapInPlace(ByteBuffer out, Runnable payload) {
        int start = out.position();
        out.position(start + HEADER_BYTES);
        payload.run();
        int length = out.position() - start - HEADER_BYTES;
        out.position(seal(out.array(), out.arrayOffset() + start, length, length, Levels.FIRST) - out.arrayOffset());
    }

    /** Fills in the header and the checksum, and gives where the envelope ends. */
    private int seal(byte[] out, int start, int stored, int length, int version) {
        int end = start + HEADER_BYTES + stored;
        ByteBuffer.wrap(out)
                .position(start)
                .putShort(MAGIC)
                .put(kind)
                .put((byte) version)
                .putInt(stored)
                .putInt(length)
                .putInt(end, Checksums.crc32c(out, start, end - start));
        return end + CHECKSUM_BYTES;
    }

    /** The payload of the envelope at the buffer's position, which moves past it. */
    public ByteBuffer open(String key, ByteBuffer buffer) {
        return open(key, buffer, byte[]::new);
    }

    private ByteBuffer open(String key, ByteBuffer buffer, IntFunction<byte[]> room) {
        int start = buffer.position();
        int version = versionAt(buffer);
        int stored = check(key, buffer);
        int length = buffer.getInt(start + 8);
        if (this == PACK_BLOCK || (mayBePlain(version) && stored == length)) {
            return buffer.slice(start + HEADER_BYTES, stored);
        }
        int from = buffer.arrayOffset() + start + HEADER_BYTES;
        if (length < 0 || Zstd.getFrameContentSize(buffer.array(), from, stored) != length) {
            throw corrupt(key, "states the wrong length");
        }
        byte[] payload = room.apply(length);

        try {
            Zstandard.decompress(buffer.array(), from, stored, payload, 0);
        } catch (ZstdException e) {
            throw corrupt(key, "does not decompress");
        }
        return ByteBuffer.wrap(payload, 0, length);
    }

    /** Checks the envelope at the buffer's position, moves past it, and gives its stored length. */
    private int check(String key, ByteBuffer buffer) {
        int start = buffer.position();
        if (buffer.remaining() < HEADER_BYTES + CHECKSUM_BYTES
                || buffer.getShort(start) != MAGIC
                || buffer.get(start + 2) != kind) {
            throw corrupt(key, "is not a Tidewater " + noun() + " object");
        }
        int version = versionAt(buffer);
        if (version < 1 || version > Levels.NEWEST) {
            throw corrupt(
                    key,
                    "has format version " + version + ", and this release reads versions 1 to " + Levels.NEWEST
                            + ": upgrade Tidewater");
        }
        int stored = buffer.getInt(start + 4);
        if (stored <= 0 || stored > buffer.remaining() - HEADER_BYTES - CHECKSUM_BYTES) {
            throw corrupt(key, "is cut short");
        }
        int end = start + HEADER_BYTES + stored;
        if (buffer.getInt(end) != Checksums.crc32c(buffer.array(), buffer.arrayOffset() + start, end - start)) {
            throw corrupt(key, "fails its checksum");
        }
        buffer.position(end + CHECKSUM_BYTES);
        return stored;
    }

    private String noun() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    private static TidewaterException unknown(String key, String what, String name) {
        return corrupt(key, "has a " + what + " \"" + name + "\" that this release does not know: upgrade Tidewater");
    }

    private static TidewaterException corrupt(String key, String how) {
        return new TidewaterException(ErrorCode.CORRUPT, "object " + key + " " + how);
    }
}
