package io.tidewater.formats.arrow;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.formats.batch.Budget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/** The stream form: one message after another, and an end marker. */
final class StreamMessages extends ArrowMessages {
    private static final int FIRST_READ_BYTES = 1 << 20;

    private final PushbackInputStream in;
    private final int firstReadBytes;

    /** The format lets a writer leave it out, but nothing else tells a whole file or pipe from one whose writer died. */
    private final boolean needsEndMarker;

    StreamMessages(InputStream in) {
        this(in, FIRST_READ_BYTES, true);
    }

    StreamMessages(byte[] whole, boolean needsEndMarker) {
        this(new ByteArrayInputStream(whole), Math.max(1, whole.length), needsEndMarker);
    }

    private StreamMessages(InputStream in, int firstReadBytes, boolean needsEndMarker) {
        this.needsEndMarker = needsEndMarker;
        this.in = new PushbackInputStream(in);
        this.firstReadBytes = firstReadBytes;
    }

    @Override
    Schema readSchema(Budget budget) throws IOException {
        Frame first = hasMore() ? next(budget) : null;
        if (first == null || first.header().headerType() != MessageHeader.Schema) {
            throw malformed("it does not start with a schema");
        }
        return (Schema) first.header().header(new Schema());
    }

    @Override
    @Nullable
    Frame next(Budget budget) throws IOException {
        boolean more = hasMore();
        if (!more && needsEndMarker) {
            throw new BadRowException(
                    "the Arrow stream has no end marker: it was cut short, or its writer was not closed");
        }
        Frame frame = more ? readFrame(budget) : null;
        if (frame == null && hasMore()) {
            throw malformed("more bytes follow the end of the stream");
        }
        return frame;
    }

    private boolean hasMore() throws IOException {
        int next = in.read();
        if (next >= 0) {
            in.unread(next);
        }
        return next >= 0;
    }

    /** Grows as bytes arrive, so that a false length allocates little. */
    @Override
    ByteBuffer read(int length) throws IOException {
        byte[] bytes = new byte[Math.min(length, firstReadBytes)];
        int filled = in.readNBytes(bytes, 0, bytes.length);
        while (filled == bytes.length && filled < length) {
            bytes = Arrays.copyOf(bytes, (int) Math.min(4L * filled, length));
            filled += in.readNBytes(bytes, filled, bytes.length - filled);
        }
        if (filled < length) {
            throw malformed("it ends early");
        }
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
