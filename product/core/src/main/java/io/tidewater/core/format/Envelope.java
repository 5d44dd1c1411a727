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
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The wrapping of everything that the core stores: {@code "TW"}, a kind, the format version, the stored and the
 * original length, the payload, and a CRC-32C of all that. Thread-safe.
 */
public enum Envelope {
    CLUSTER('C'),
    HEARTBEAT('H'),
    MAP('A'),
    LOG('L'),
    /** A log object with streams' batches, from level 5. Its payload is a {@linkplain #writeWithBody body and a head}. */
    FLAT_LOG('R'),
    SNAPSHOT('S'),
    /** A pack is a row of these, so that any range of it can be checked alone. Its pages are compressed already. */
    PACK_BLOCK('P'),
    MERGE_LIST('M'),
    FILE_LIST('D'),
    /** The index of a backup, and the runs of a backup or a restore. */
    BACKUP('B'),
    USAGE('U'),
    TRASH_FATE('F'),
    TRASH('T');

    /** The level that added {@link #FLAT_LOG}. */
    public static final int FLAT_LOG_LEVEL = 5;

    private static final short MAGIC = 'T' << 8 | 'W';
    private static final int HEADER_BYTES = 12;
    private static final int CHECKSUM_BYTES = 4;
    public static final int OVERHEAD_BYTES = HEADER_BYTES + CHECKSUM_BYTES;

    /**
     * A log object lives for seconds and every row is in one, so it is compressed lightly: this level looks for matches
     * only here and there, and codes no entropy. See journal/decisions/speed/steady-cpu.md.
     */
    private static final int LOG_LEVEL = -200;

    /** This one halves most rows, for about 4 ns a byte: see journal/decisions/speed/bytes-on-a-full-link.md. */
    private static final int FULL_LINK_LEVEL = 1;

    /** Below this, compressing a log object costs more than sending the bytes: see journal/decisions/speed/uncompressed-log.md. */
    private static final double LEAST_SAVING = 0.15;

    private final byte kind;

    /** A value, and the raw bytes that were stored beside it. */
    public record WithBody<T>(T value, ByteBuffer body) {}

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
            int version = writeValue(scratch, value, level);
            return wrap(scratch, version);
        });
    }

    /**
     * Stores the body's length, a body that {@code fill} lays out in place, and then a value as {@link #write(Object, int)} does.
     * Gives the stored bytes, and the body, which shares their array unless they are compressed.
     *
     * @param linkIsFull whether bytes are scarcer than cores
     */
    public WithBody<byte[]> writeWithBody(
            Object value, int level, boolean linkIsFull, int bodyBytes, Consumer<ByteBuffer> fill) {
        return Scratch.using(scratch -> {
            int version = writeValue(scratch, value, level);
            int bodyAt = HEADER_BYTES + Integer.BYTES;
            byte[] plain = scratch.copy(Math.addExact(bodyAt, bodyBytes), CHECKSUM_BYTES);
            ByteBuffer body = ByteBuffer.wrap(plain)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(HEADER_BYTES, bodyBytes)
                    .slice(bodyAt, bodyBytes);
            fill.accept(body);
            int length = plain.length - OVERHEAD_BYTES;
            byte[] out = compressIfItPays(
                    scratch,
                    linkIsFull ? FULL_LINK_LEVEL : LOG_LEVEL,
                    ByteBuffer.wrap(plain, HEADER_BYTES, length),
                    () -> plain);
            seal(out, 0, out.length - OVERHEAD_BYTES, length, version);
            return new WithBody<>(out, body);
        });
    }

    /** Writes the CBOR, and gives the version that its envelope must name. */
    private int writeValue(Scratch out, Object value, int level) {
        int needed;
        try {
            needed = Math.max(Cbor.write(out, value), this == FLAT_LOG ? FLAT_LOG_LEVEL : 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (needed > level) {
            throw new IllegalStateException(
                    "a " + noun() + " object needs level " + needed + ", and the cluster is at " + level);
        }
        return Math.max(needed, Math.min(level, Levels.FIRST));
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
        return Scratch.using(scratch -> readValue(key, openWhole(key, stored, scratch::room), type, whole));
    }

    /** Reads what {@link #writeWithBody} stored. */
    public <T> WithBody<T> readWithBody(String key, byte[] stored, Class<T> type) {
        ByteBuffer payload = openWhole(key, stored, byte[]::new).order(ByteOrder.LITTLE_ENDIAN);
        int bodyBytes = payload.remaining() < Integer.BYTES ? -1 : payload.getInt();
        if (bodyBytes < 0 || bodyBytes > payload.remaining()) {
            throw corrupt(key, "states the wrong length");
        }
        ByteBuffer body = payload.slice(Integer.BYTES, bodyBytes);
        return new WithBody<>(
                readValue(key, payload.position(Integer.BYTES + bodyBytes).slice(), type, true), body);
    }

    /** Whether the object says that it is of this kind. Only reading it checks the rest. */
    public boolean isKindOf(byte[] stored) {
        return stored.length >= HEADER_BYTES && stored[2] == kind;
    }

    private ByteBuffer openWhole(String key, byte[] stored, IntFunction<byte[]> room) {
        var buffer = ByteBuffer.wrap(stored);
        ByteBuffer payload = open(key, buffer, room);
        if (buffer.hasRemaining()) {
            throw corrupt(key, "has bytes after its end");
        }
        return payload;
    }

    private static <T> T readValue(String key, ByteBuffer payload, Class<T> type, boolean whole) {
        try {
            return Cbor.read(payload, type, whole);
        } catch (UnrecognizedPropertyException e) {
            throw unknown(key, "field", e.getPropertyName());
        } catch (InvalidTypeIdException e) {
            throw unknown(key, "record", e.getTypeId());
        } catch (IOException | RuntimeException e) {
            throw unreadable(key, e);
        }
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
        byte[] out = mayBePlain(version)
                ? compressIfItPays(
                        payload, LOG_LEVEL, payload.contents(), () -> payload.copy(HEADER_BYTES, CHECKSUM_BYTES))
                : payload.compress(1, payload.contents(), HEADER_BYTES, CHECKSUM_BYTES);
        seal(out, 0, out.length - OVERHEAD_BYTES, payload.size(), version);
        return out;
    }

    /** Such a payload is not compressed if its two lengths are equal. */
    private boolean mayBePlain(int version) {
        return (this == LOG || this == FLAT_LOG) && version >= Levels.FIRST;
    }

    private static byte[] compressIfItPays(Scratch scratch, int level, ByteBuffer payload, Supplier<byte[]> plain) {
        if (scratch.estimateSaving(level, payload) >= LEAST_SAVING) {
            byte[] out = scratch.compress(level, payload, HEADER_BYTES, CHECKSUM_BYTES);
            if (out.length - OVERHEAD_BYTES < payload.remaining()) {
                return out;
            }
        }
        return plain.get();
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
