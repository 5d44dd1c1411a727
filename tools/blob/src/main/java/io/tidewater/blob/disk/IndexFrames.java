package io.tidewater.blob.disk;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The format of the index's files: a run of frames, each a length, a CRC-32C, a version and a batch of changes. A
 * change gives a key its object, or none.
 */
final class IndexFrames {
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private IndexFrames() {}

    static byte[] encode(Map<String, Optional<StoredObject>> changes) throws IOException {
        var bytes = new ByteArrayOutputStream();
        var out = new DataOutputStream(bytes);
        out.writeByte(VERSION);
        for (var change : changes.entrySet()) {
            out.writeUTF(change.getKey());
            out.writeBoolean(change.getValue().isPresent());
            if (change.getValue().isPresent()) {
                StoredObject object = change.getValue().get();
                out.writeLong(object.file());
                out.writeLong(object.offset());
                out.writeLong(object.length());
                out.writeUTF(object.tag());
                out.writeLong(object.modifiedMillis());
            }
        }
        byte[] body = bytes.toByteArray();
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(body.length)
                .putInt(checksum(body))
                .put(body)
                .array();
    }

    /** How far a file was whole, and how many changes that part held. */
    record Replayed(long bytes, long changes) {}

    /**
     * Applies a file's changes. Each frame is synced before the next is written, so a power loss can tear only the last,
     * which nobody was told about. A bad frame with more behind it is damage, and is refused.
     */
    static Replayed replay(Path file, Map<String, StoredObject> objects) throws IOException {
        long size = Files.size(file);
        long position = 0;
        long changes = 0;
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            while (size - position >= HEADER_BYTES) {
                int length = in.readInt();
                int checksum = in.readInt();
                long end = position + HEADER_BYTES + length;
                if (length <= 0 || end > size) {
                    break;
                }
                byte[] body = in.readNBytes(length);
                if (checksum(body) != checksum) {
                    if (end < size) {
                        throw damaged(file, position);
                    }
                    break;
                }
                changes += apply(file, body, objects);
                position = end;
            }
        }
        return new Replayed(position, changes);
    }

    static IOException damaged(Path file, long position) {
        return new IOException(file + " is damaged at byte " + position);
    }

    private static int apply(Path file, byte[] body, Map<String, StoredObject> objects) throws IOException {
        var in = new DataInputStream(new ByteArrayInputStream(body));
        if (in.readByte() != VERSION) {
            throw new IOException(file + " was written by a newer version of Tidewater");
        }
        int changes = 0;
        for (; in.available() > 0; changes++) {
            String key = in.readUTF();
            if (in.readBoolean()) {
                objects.put(
                        key,
                        new StoredObject(in.readLong(), in.readLong(), in.readLong(), in.readUTF(), in.readLong()));
            } else {
                objects.remove(key);
            }
        }
        return changes;
    }

    private static int checksum(byte[] body) {
        var crc = new CRC32C();
        crc.update(body);
        return (int) crc.getValue();
    }
}
