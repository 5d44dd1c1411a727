package io.tidewater.protocol.frame;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.cbor.CBORGenerator;
import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Frames as bytes, with their calls and replies in one of two encodings. Thread-safe. */
public final class FrameCodec {
    /** A refusal may quote text that is not valid Unicode, and must still get through. */
    public static final FrameCodec CBOR =
            new FrameCodec(Wire.CBOR, Wire.CBOR.writer().with(CBORGenerator.Feature.LENIENT_UTF_ENCODING), null);

    static final int HEADER_BYTES = 9;

    /** An append's stream number, offset, sequence and cursor length. */
    static final int APPEND_BYTES = 22;

    static final int CALL = 1;
    static final int BIND = 2;
    static final int APPEND = 3;
    static final int ASK = 4;
    static final int CANCEL = 5;
    static final int PING = 6;
    static final int CALL_WITH_ROWS = 7;
    static final int HELLO = 16;
    static final int REPLY = 17;
    static final int APPENDED = 18;
    static final int GO = 19;
    static final int ROUTES = 20;
    static final int ALIVE = 21;
    static final int REPLY_WITH_ROWS = 22;
    static final int ALLOWANCE = 23;
    static final int PATIENCE = 24;

    private static final byte[] NOTHING = {};

    /** Takes a frame's bytes, piece by piece. */
    public interface Out {
        void put(byte[] bytes);

        /** The rows are only lent, and their position must stay. */
        default void putRows(ByteBuffer rows) {
            put(Frame.Append.keep(rows));
        }
    }

    private final ObjectMapper mapper;
    private final ObjectWriter replies;
    private final @Nullable Function<byte[], Call<?>> callReader;

    /** A node greets every job of a burst in the same words. */
    private volatile @Nullable Greeting lastGreeting;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Greeting(Frame.Hello hello, byte[] bytes) {}

    private FrameCodec(ObjectMapper mapper, ObjectWriter replies, @Nullable Function<byte[], Call<?>> callReader) {
        this.mapper = mapper;
        this.replies = replies;
        this.callReader = callReader;
    }

    public static FrameCodec json() {
        return new FrameCodec(Wire.JSON, Wire.JSON.writer(), null);
    }

    /** The same with another reader of calls, which throws a {@link TidewaterException} for one that is wrong. */
    public FrameCodec readingCallsWith(Function<byte[], Call<?>> reader) {
        return new FrameCodec(mapper, replies, reader);
    }

    /** Gives the frame's bytes in pieces, of which an append's rows are one. If it throws, it has given none. */
    public void encode(Frame frame, Out out) {
        if (frame instanceof Frame.Append append) {
            encodeAppend(append, out);
        } else if (frame instanceof Frame.Answer answer
                && answer.reply() instanceof Reply.Appended appended
                && appended.unverified() == null
                && appended.stamp() == null) {
            out.put(start(APPENDED, answer.id(), Long.BYTES, 0)
                    .putLong(appended.nextOffset())
                    .array());
        } else if (frame instanceof Frame.Answer answer && answer.reply() instanceof Reply.Converted converted) {
            encodeWithRows(answer, converted.rows(), out);
        } else if (frame instanceof Frame.Answer answer && answer.reply() instanceof Reply.Scanned scanned) {
            encodeWithRows(answer, scanned.rows(), out);
        } else if (frame instanceof Frame.Answer answer) {
            encodeAnswer(answer.id(), encode(answer.reply()), out);
        } else if (frame instanceof Frame.Request request) {
            whole(CALL, request.id(), bytesOf(mapper.writer(), request.call()), out);
        } else if (frame instanceof Frame.Bind bind) {
            whole(BIND, bind.stream(), bytesOf(mapper.writer(), bind.shared()), out);
        } else if (frame instanceof Frame.Ask ask) {
            out.put(start(ASK, ask.id(), Short.BYTES + Integer.BYTES, 0)
                    .putShort((short) ask.stream())
                    .putInt(ask.bytes())
                    .array());
        } else if (frame instanceof Frame.Hello hello) {
            whole(HELLO, 0, bytesOf(hello), out);
        } else if (frame instanceof Frame.News news) {
            whole(ROUTES, 0, encode(news.routes()), out);
        } else if (frame instanceof Frame.Cancel cancel) {
            whole(CANCEL, cancel.id(), NOTHING, out);
        } else if (frame instanceof Frame.Ping ping) {
            whole(PING, ping.id(), NOTHING, out);
        } else if (frame instanceof Frame.Allowance allowance) {
            out.put(start(ALLOWANCE, 0, Integer.BYTES, 0)
                    .putInt(allowance.bytes())
                    .array());
        } else if (frame instanceof Frame.Patience patience) {
            out.put(start(PATIENCE, 0, Integer.BYTES, 0)
                    .putInt(patience.millis())
                    .array());
        } else if (frame instanceof Frame.Go go) {
            whole(GO, go.id(), NOTHING, out);
        } else {
            whole(ALIVE, ((Frame.Alive) frame).id(), NOTHING, out);
        }
    }

    /** The costly half of encoding an answer, for another thread or for a reply that many share. */
    public byte[] encode(Reply reply) {
        return bytesOf(replies, reply);
    }

    public static void encodeAnswer(int id, byte[] reply, Out out) {
        whole(REPLY, id, reply, out);
    }

    /** Any frame but an append, or nothing for a kind that a later release has added. */
    @Nullable
    Frame decode(int kind, int id, byte[] body) {
        var fields = ByteBuffer.wrap(body);
        try {
            return switch (kind) {
                case CALL, BIND -> decodeCall(id, kind == BIND, body);
                case CALL_WITH_ROWS -> withRows(decodeCall(id, false, headOf(body)), rowsOf(body));
                case ASK -> new Frame.Ask(id, fields.getChar(), fields.getInt());
                case CANCEL -> new Frame.Cancel(id);
                case PING -> new Frame.Ping(id);
                case HELLO -> read(body, Frame.Hello.class);
                case REPLY -> new Frame.Answer(id, read(body, Reply.class));
                case REPLY_WITH_ROWS -> new Frame.Answer(id, withRows(read(headOf(body), Reply.class), rowsOf(body)));
                case APPENDED -> new Frame.Answer(id, new Reply.Appended(fields.getLong()));
                case GO -> new Frame.Go(id);
                case ALLOWANCE -> new Frame.Allowance(fields.getInt());
                case PATIENCE -> new Frame.Patience(fields.getInt());
                case ROUTES -> new Frame.News(read(body, Reply.Routes.class));
                case ALIVE -> new Frame.Alive(id);
                default -> null;
            };
        } catch (RuntimeException unreadable) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "a frame of kind " + kind + " is malformed", unreadable);
        }
    }

    private Frame decodeCall(int id, boolean binding, byte[] body) {
        try {
            Call<?> call = callReader != null ? callReader.apply(body) : read(body, Call.class);
            return binding ? new Frame.Bind(id, call) : new Frame.Request(id, call, body.length);
        } catch (TidewaterException wrong) {
            return new Frame.Invalid(id, binding, Reply.Failure.of(wrong));
        }
    }

    private static Frame withRows(Frame frame, byte[] rows) {
        if (!(frame instanceof Frame.Request request)) {
            return frame;
        }
        if (request.call() instanceof Call.ConvertRows call) {
            return new Frame.Request(
                    request.id(),
                    new Call.ConvertRows(
                            call.table(),
                            call.schema(),
                            call.tagged(),
                            call.setAside(),
                            call.unrounded(),
                            rows,
                            call.findColumns(),
                            call.declared(),
                            call.cutNanoseconds(),
                            call.gainedIds()));
        }
        return new Frame.Invalid(
                request.id(),
                false,
                Reply.Failure.of(ErrorCode.BAD_REQUEST, "only convert_rows may be followed by rows"));
    }

    private static Reply withRows(Reply reply, byte[] rows) {
        return reply instanceof Reply.Scanned scanned
                ? new Reply.Scanned(scanned.tableId(), scanned.resume(), rows)
                : new Reply.Converted(
                        ((Reply.Converted) reply).rejected(), rows, ((Reply.Converted) reply).newColumns());
    }

    private void encodeWithRows(Frame.Answer answer, byte[] rows, Out out) {
        byte[] reply = encode(withRows(answer.reply(), NOTHING));
        out.put(start(REPLY_WITH_ROWS, answer.id(), Integer.BYTES + reply.length, rows.length)
                .putInt(reply.length)
                .put(reply)
                .array());
        out.put(rows);
    }

    private static byte[] headOf(byte[] body) {
        return Arrays.copyOfRange(body, Integer.BYTES, startOfRows(body));
    }

    private static byte[] rowsOf(byte[] body) {
        return Arrays.copyOfRange(body, startOfRows(body), body.length);
    }

    private static int startOfRows(byte[] body) {
        int length = ByteBuffer.wrap(body).getInt();
        return Objects.checkFromIndexSize(Integer.BYTES, length, body.length) + length;
    }

    private <T> T read(byte[] body, Class<T> type) {
        try {
            T value = mapper.readValue(body, type);
            if (value == null) {
                throw new IOException("it is null");
            }
            return value;
        } catch (IOException unreadable) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "the body is malformed", unreadable);
        }
    }

    private static void encodeAppend(Frame.Append append, Out out) {
        String cursor = append.cursor();
        byte[] text = cursor == null ? NOTHING : cursor.getBytes(UTF_8);
        if (cursor != null && !cursor.equals(new String(text, UTF_8))) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "cursor is not valid Unicode");
        }
        out.put(start(
                        APPEND,
                        append.id(),
                        APPEND_BYTES + text.length,
                        append.rows().remaining())
                .putShort((short) append.stream())
                .putLong(append.offset())
                .putLong(append.sequence())
                .putInt(cursor == null ? -1 : text.length)
                .put(text)
                .array());
        out.putRows(append.rows());
    }

    private static void whole(int kind, int id, byte[] body, Out out) {
        out.put(start(kind, id, 0, body.length).array());
        out.put(body);
    }

    /** A header with room for {@code fields} bytes, which a piece of {@code rest} bytes will follow. */
    private static ByteBuffer start(int kind, int id, int fields, int rest) {
        if (kind < HELLO && rest > Limits.MAX_REQUEST_BYTES - fields) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a call may have at most " + Limits.MAX_REQUEST_BYTES + " bytes");
        }
        return ByteBuffer.allocate(HEADER_BYTES + fields)
                .putInt(fields + rest)
                .put((byte) kind)
                .putInt(id);
    }

    private byte[] bytesOf(Frame.Hello hello) {
        Greeting last = lastGreeting;
        if (last == null || !last.hello.equals(hello)) {
            last = new Greeting(hello, bytesOf(replies, hello));
            lastGreeting = last;
        }
        return last.bytes;
    }

    private static byte[] bytesOf(ObjectWriter writer, Object value) {
        try {
            return writer.writeValueAsBytes(value);
        } catch (JsonProcessingException unencodable) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, unencodable.getOriginalMessage(), unencodable);
        }
    }
}
