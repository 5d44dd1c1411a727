package io.tidewater.protocol.frame;

import static io.tidewater.protocol.frame.FrameCodec.APPEND_BYTES;
import static io.tidewater.protocol.frame.FrameCodec.HEADER_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Reply;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one connection's bytes apart, however they are cut. A small append that has come in one piece is read in place, so that a
 * relay need not copy its rows. Those of any other are gathered in an array of their own.
 */
public final class FrameReader {
    /** A body up to this size is held unasked, and is decoded in about a millisecond at worst. */
    public static final int SMALL_BYTES = 64 << 10;

    public interface Sink {
        void receive(Frame frame);

        /** Whether to hold a body that is larger than {@link #SMALL_BYTES}. If not, it is skipped. */
        default boolean mayHold(int id, int bytes) {
            return true;
        }

        /** A large call, which may be decoded on any thread. */
        default void receiveLarge(Supplier<Frame> call) {
            receive(call.get());
        }
    }

    private enum Part {
        HEADER,
        BODY,
        APPEND_FIELDS,
        CURSOR,
        ROWS,
        SKIPPED
    }

    private final FrameCodec codec;
    private final boolean atNode;
    private final Sink sink;
    private final ByteBuffer fields = ByteBuffer.allocate(APPEND_BYTES);
    private Part part = Part.HEADER;
    private byte[] target = fields.array();
    private int wanted = HEADER_BYTES;
    private int filled;
    private int length;
    private int kind;
    private int id;
    private byte @Nullable [] cursor;

    /** With {@code atNode} the frames are a client's, which have a size limit. */
    public FrameReader(FrameCodec codec, boolean atNode, Sink sink) {
        this.codec = codec;
        this.atNode = atNode;
        this.sink = sink;
    }

    /** Throws a {@link TidewaterException} if the bytes are no frames, after which the connection is of no use. */
    public void feed(ByteBuffer bytes) {
        while (true) {
            if (atNode && !isMidFrame() && readInPlace(bytes)) {
                continue;
            }
            if (!isMidFrame() && !bytes.hasRemaining()) {
                return;
            }
            int count = Math.min(wanted - filled, bytes.remaining());
            if (part == Part.SKIPPED) {
                bytes.position(bytes.position() + count);
            } else {
                bytes.get(target, filled, count);
            }
            filled += count;
            if (filled < wanted) {
                return;
            }
            advance();
        }
    }

    /** Whether a frame has begun and not ended. */
    public boolean isMidFrame() {
        return part != Part.HEADER || filled > 0;
    }

    /** Returns whether the bytes began with a whole small append. */
    private boolean readInPlace(ByteBuffer bytes) {
        int header = bytes.position();
        int body = header + HEADER_BYTES;
        if (bytes.limit() - body < APPEND_BYTES || bytes.get(header + Integer.BYTES) != FrameCodec.APPEND) {
            return false;
        }
        int bodyBytes = bytes.getInt(header);
        if (bodyBytes < APPEND_BYTES || bodyBytes > Math.min(SMALL_BYTES, bytes.limit() - body)) {
            return false;
        }
        kind = FrameCodec.APPEND;
        length = bodyBytes;
        id = bytes.getInt(header + Integer.BYTES + 1);
        int cursorBytes = cursorBytesOf(bytes, body);
        int rows = body + APPEND_BYTES;
        cursor = null;
        if (cursorBytes >= 0) {
            cursor = new byte[cursorBytes];
            bytes.get(rows, cursor);
            rows += cursorBytes;
        }
        int end = body + bodyBytes;
        Frame frame = appendOf(bytes, body, bytes.slice(rows, end - rows));
        bytes.position(end);
        sink.receive(frame);
        return true;
    }

    private int cursorBytesOf(ByteBuffer bytes, int body) {
        int cursorBytes = bytes.getInt(body + APPEND_BYTES - Integer.BYTES);
        require(cursorBytes >= -1 && cursorBytes <= length - APPEND_BYTES, "its cursor's length is wrong");
        return cursorBytes;
    }

    private void advance() {
        byte[] full = target;
        switch (part) {
            case HEADER -> beginBody();
            case APPEND_FIELDS -> {
                int cursorBytes = cursorBytesOf(fields, 0);
                cursor = null;
                expect(
                        cursorBytes < 0 ? Part.ROWS : Part.CURSOR,
                        cursorBytes < 0 ? length - APPEND_BYTES : cursorBytes);
            }
            case CURSOR -> {
                cursor = full;
                expect(Part.ROWS, length - APPEND_BYTES - full.length);
            }
            case ROWS -> {
                expect(Part.HEADER, HEADER_BYTES);
                sink.receive(appendOf(fields, 0, ByteBuffer.wrap(full)));
            }
            case BODY -> {
                expect(Part.HEADER, HEADER_BYTES);
                deliver(kind, id, full);
            }
            case SKIPPED -> expect(Part.HEADER, HEADER_BYTES);
        }
    }

    private void beginBody() {
        length = fields.getInt(0);
        kind = Byte.toUnsignedInt(fields.get(Integer.BYTES));
        id = fields.getInt(Integer.BYTES + 1);
        require(length >= 0 && (!atNode || length <= Limits.MAX_REQUEST_BYTES), "it is too long");
        require(kind != FrameCodec.APPEND || length >= APPEND_BYTES, "it is too short for an append");
        boolean carriesACall = isCall(kind) || kind == FrameCodec.APPEND;
        require(!atNode || carriesACall || length <= SMALL_BYTES, "it is too long for its kind");
        if (atNode == (kind >= FrameCodec.HELLO) || (length > SMALL_BYTES && !sink.mayHold(id, length))) {
            expect(Part.SKIPPED, length);
        } else if (kind == FrameCodec.APPEND) {
            expect(Part.APPEND_FIELDS, APPEND_BYTES);
        } else {
            expect(Part.BODY, length);
        }
    }

    private void expect(Part next, int bytes) {
        part = next;
        wanted = bytes;
        filled = 0;
        target = next == Part.BODY || next == Part.CURSOR || next == Part.ROWS ? new byte[bytes] : fields.array();
    }

    private void deliver(int ofKind, int ofId, byte[] body) {
        if (isCall(ofKind) && body.length > SMALL_BYTES) {
            sink.receiveLarge(() -> Objects.requireNonNull(codec.decode(ofKind, ofId, body)));
            return;
        }
        Frame frame = codec.decode(ofKind, ofId, body);
        if (frame != null) {
            sink.receive(frame);
        }
    }

    private static boolean isCall(int kind) {
        return kind == FrameCodec.CALL || kind == FrameCodec.CALL_WITH_ROWS;
    }

    private Frame appendOf(ByteBuffer bytes, int body, ByteBuffer rows) {
        String text = cursor == null ? null : new String(cursor, UTF_8);
        // A decoder that reports faults costs more than a small batch's rows do. This one puts U+FFFD for each.
        if (text != null && text.indexOf(0xFFFD) >= 0 && !Arrays.equals(text.getBytes(UTF_8), cursor)) {
            return new Frame.Invalid(id, false, Reply.Failure.of(ErrorCode.BAD_REQUEST, "cursor is not valid UTF-8"));
        }
        return new Frame.Append(
                id,
                bytes.getChar(body),
                bytes.getLong(body + Short.BYTES),
                bytes.getLong(body + Short.BYTES + Long.BYTES),
                text,
                rows);
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "a frame of kind " + kind + " is malformed: " + otherwise);
        }
    }
}
