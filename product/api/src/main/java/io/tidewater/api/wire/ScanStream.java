package io.tidewater.api.wire;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FilePart;
import io.tidewater.api.schema.Schema;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A scan's response in the native format. Only an end or a count proves success, so a stream that is cut anywhere is an
 * error and never a short result.
 *
 * <pre>
 * stream = schema (batch | part)... (end | count | error)
 * frame  = kind:byte length:int32 payload      big-endian
 * </pre>
 */
public final class ScanStream {
    /** The size of the frame that {@link Writer#finish} writes. */
    public static final int END_BYTES = 1 + Integer.BYTES + Long.BYTES;

    public static final String CONTENT_TYPE = "application/vnd.tidewater.scan";

    /** The response header that holds the token with which another node carries a scan on. */
    public static final String RESUME_HEADER = "Tidewater-Resume";

    /** The response header that tells the scanned table from a later one of the same name. */
    public static final String TABLE_ID_HEADER = "Tidewater-Table-Id";

    /** Iceberg's schema JSON. */
    private static final byte SCHEMA = 'S';

    /** See {@link BatchCodec}. */
    private static final byte BATCH = 'B';

    /** In place of a batch: one message of an Arrow stream, the first of which is its schema. */
    private static final byte ARROW = 'A';

    /** The length of a {@link FilePart}'s JSON as an int32, that JSON with empty {@code bytes}, and the bytes. */
    private static final byte PART = 'P';

    /** The number of rows sent, as an int64. */
    private static final byte END = 'E';

    /** The number of rows that matched a counting scan, as an int64. */
    private static final byte COUNT = 'C';

    /** A {@link Reply.Failure} as JSON. */
    private static final byte ERROR = 'X';

    private ScanStream() {}

    /** Writes one stream. It neither buffers nor closes its output. */
    public static final class Writer {
        private final OutputStream out;
        private long rows;

        public Writer(OutputStream out, Schema schema) throws IOException {
            this.out = out;
            frame(SCHEMA, Wire.JSON.writeValueAsBytes(schema));
        }

        public void write(RowBatch batch) throws IOException {
            frame(BATCH, BatchCodec.encodeToBuffer(batch));
            rows += batch.rowCount();
        }

        public void writeArrow(byte[] message, int rowCount) throws IOException {
            frame(ARROW, message);
            rows += rowCount;
        }

        public void write(FilePart part) throws IOException {
            byte[] head = Wire.JSON.writeValueAsBytes(part.withBytes(new byte[0]));
            out.write(ByteBuffer.allocate(1 + 2 * Integer.BYTES)
                    .put(PART)
                    .putInt(Integer.BYTES + head.length + part.bytes().length)
                    .putInt(head.length)
                    .array());
            out.write(head);
            out.write(part.bytes());
            rows += part.to() - part.from();
        }

        public void finish() throws IOException {
            frame(END, ByteBuffer.allocate(Long.BYTES).putLong(rows).array());
        }

        /** Ends a counting scan, in place of batches and {@link #finish}. */
        public void finishWithCount(long count) throws IOException {
            frame(COUNT, ByteBuffer.allocate(Long.BYTES).putLong(count).array());
        }

        public void fail(Throwable cause) throws IOException {
            frame(ERROR, Wire.JSON.writeValueAsBytes(Reply.Failure.of(cause)));
        }

        private void frame(byte kind, byte[] payload) throws IOException {
            frame(kind, ByteBuffer.wrap(payload));
        }

        private void frame(byte kind, ByteBuffer payload) throws IOException {
            out.write(ByteBuffer.allocate(1 + Integer.BYTES)
                    .put(kind)
                    .putInt(payload.limit())
                    .array());
            out.write(payload.array(), payload.arrayOffset(), payload.limit());
        }
    }

    /** Reads one stream. Every way in which it can fail is a {@link TidewaterException}. */
    public static final class Reader {
        private final DataInputStream in;
        private final Schema schema;
        private long rows;
        private boolean ended;

        private record Frame(byte kind, byte[] payload) {}

        public Reader(InputStream source) {
            this.in = new DataInputStream(source);
            Frame first = readFrame();
            if (first.kind() != SCHEMA) {
                throw malformed("it does not start with a schema");
            }
            this.schema = parse(first, Schema.class);
        }

        public Schema schema() {
            return schema;
        }

        /** The next batch of a response that was asked for without files, or null after the last. */
        public @Nullable RowBatch next() {
            return next(batch -> batch, part -> {
                throw malformed("it has a file that was not asked for");
            });
        }

        /** What is made of the next batch or part, or null after the last. */
        public <T> @Nullable T next(Function<RowBatch, T> ofBatch, Function<FilePart, T> ofPart) {
            if (ended) {
                return null;
            }
            Frame frame = readFrame();
            if (frame.kind() == BATCH) {
                RowBatch batch = BatchCodec.decode(schema, frame.payload());
                rows += batch.rowCount();
                return ofBatch.apply(batch);
            }
            if (frame.kind() == PART) {
                FilePart part = partIn(frame.payload());
                rows += part.to() - part.from();
                return ofPart.apply(part);
            }
            if (frame.kind() == SCHEMA || frame.payload().length != Long.BYTES) {
                throw malformed("it has a misplaced frame");
            }
            long total = ByteBuffer.wrap(frame.payload()).getLong();
            if (frame.kind() == END && total != rows) {
                throw malformed("it held " + rows + " rows and should have held " + total);
            }
            rows = total;
            ended = true;
            return null;
        }

        /** Reads to the end, and gives the number of rows in the whole stream or the count that it carries. */
        public long count() {
            while (!ended) {
                next();
            }
            return rows;
        }

        private Frame readFrame() {
            Frame frame;
            try {
                byte kind = in.readByte();
                int length = in.readInt();
                if (length < 0
                        || (kind != SCHEMA
                                && kind != BATCH
                                && kind != PART
                                && kind != END
                                && kind != COUNT
                                && kind != ERROR)) {
                    throw malformed("it has an unknown frame");
                }
                // This allocates as bytes arrive, so a wrong length costs no memory.
                frame = new Frame(kind, in.readNBytes(length));
                if (frame.payload().length < length) {
                    throw new EOFException();
                }
            } catch (IOException cut) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "the scan was cut off after " + rows + " rows: run it again", cut);
            }
            if (frame.kind() == ERROR) {
                throw parse(frame, Reply.Failure.class).toException();
            }
            return frame;
        }

        private static FilePart partIn(byte[] payload) {
            int length = payload.length < Integer.BYTES
                    ? -1
                    : ByteBuffer.wrap(payload).getInt();
            if (length < 0 || length > payload.length - Integer.BYTES) {
                throw malformed("a file's frame is too short");
            }
            int end = Integer.BYTES + length;
            return parse(new Frame(PART, Arrays.copyOfRange(payload, Integer.BYTES, end)), FilePart.class)
                    .withBytes(Arrays.copyOfRange(payload, end, payload.length));
        }

        private static <T> T parse(Frame frame, Class<T> type) {
            try {
                return Wire.JSON.readValue(frame.payload(), type);
            } catch (IOException unreadable) {
                throw malformed(String.valueOf(unreadable.getMessage()));
            }
        }

        private static TidewaterException malformed(String why) {
            return new TidewaterException(ErrorCode.CORRUPT, "the scan's response is damaged: " + why);
        }
    }
}
