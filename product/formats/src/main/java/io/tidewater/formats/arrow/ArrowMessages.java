package io.tidewater.formats.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.formats.batch.Budget;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/** The messages of an Arrow IPC stream or file: the schema, then dictionaries and record batches. */
abstract sealed class ArrowMessages permits StreamMessages, FileMessages {
    static final int CONTINUATION = -1;
    static final int METADATA_ENTRIES_READ = 16;

    private static final ByteBuffer OLD_COMPRESSION = UTF_8.encode("ARROW:experimental_compression");

    /** Far above a schema of the most columns, with pandas's description of each. */
    private static final int MAX_HEADER_BYTES = 16 << 20;

    record Frame(Message header, ByteBuffer body) {}

    /** Called once, first. */
    abstract Schema readSchema(Budget budget) throws IOException;

    /** The next message, paid for from the budget, or null at the end. */
    abstract @Nullable Frame next(Budget budget) throws IOException;

    /** Exactly the next so many bytes, little-endian and on the heap. */
    abstract ByteBuffer read(int length) throws IOException;

    /** The message that starts here, or null if the end marker does. */
    final @Nullable Frame readFrame(Budget budget) throws IOException {
        int length = read(4).getInt();
        if (length == CONTINUATION) {
            length = read(4).getInt();
        }
        if (length == 0) {
            return null;
        }
        Message header = Message.getRootAsMessage(readHeader(length, budget));
        checkVersion(header);
        budget.spendBytes(header.bodyLength());
        return new Frame(header, read((int) header.bodyLength()));
    }

    /** Other versions lay their buffers out differently, and would read as wrong values rather than fail. */
    private static void checkVersion(Message header) {
        if (header.version() != MetadataVersion.V4 && header.version() != MetadataVersion.V5) {
            throw malformed("its metadata version is " + (header.version() + 1) + ", not 4 or 5");
        }
        for (int i = 0; i < Math.min(header.customMetadataLength(), METADATA_ENTRIES_READ); i++) {
            if (OLD_COMPRESSION.equals(header.customMetadata(i).keyAsByteBuffer())) {
                throw new BadRowException(
                        "the input is compressed as Arrow 0.17 did it: save it again with a later one");
            }
        }
    }

    final ByteBuffer readHeader(int length, Budget budget) throws IOException {
        if (length < 0 || length > MAX_HEADER_BYTES) {
            throw malformed("it does not consist of messages, or it was cut short");
        }
        budget.spendBytes(length);
        return read(length);
    }

    static BadRowException malformed(String reason) {
        return new BadRowException("the input is not valid Arrow IPC: " + reason);
    }
}
