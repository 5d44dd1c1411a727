package io.tidewater.protocol.frame;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What travels on a connection between a client and a node. docs/connection.md gives the bytes and the rules. */
public sealed interface Frame {
    /** Stream numbers lie below this, which bounds what a node remembers for a connection. */
    int STREAM_NUMBERS = 1024;

    /** The same on a node's connection, which carries the streams of thousands of jobs. */
    int PEER_STREAM_NUMBERS = 32_768;

    /** Whether a node passes a client's call on to its owner. */
    static boolean isRelayed(Call<?> call) {
        return call instanceof Call.Routed && !(call instanceof Call.BetweenNodes);
    }

    /** {@code bytes} is its size as it came, or 0 if it was not read off a socket. */
    record Request(int id, Call<?> call, int bytes) implements Frame {
        public Request(int id, Call<?> call) {
            this(id, call, 0);
        }
    }

    /** Gives a number to what a stream's appends share: all of {@code shared} but offset, sequence, cursor and rows. */
    record Bind(int stream, Call<?> shared) implements Frame {}

    /** Its rows may be a part of the bytes that it was read from, and are then only lent to its receiver. Nobody moves their position. */
    record Append(
            int id,
            int stream,
            long offset,
            long sequence,
            @Nullable String cursor,
            ByteBuffer rows) implements Frame {
        public Append(int id, int stream, long offset, long sequence, @Nullable String cursor, byte[] rows) {
            this(id, stream, offset, sequence, cursor, ByteBuffer.wrap(rows));
        }

        /** The same frame, with rows of its own. */
        public Append kept() {
            return new Append(id, stream, offset, sequence, cursor, keep(rows));
        }

        /** The rows as an array that may be kept. Rows that fill an array are not lent, and so are not copied. */
        public static byte[] keep(ByteBuffer rows) {
            if (rows.hasArray() && rows.arrayOffset() == 0 && rows.array().length == rows.remaining()) {
                return rows.array();
            }
            byte[] copy = new byte[rows.remaining()];
            rows.get(rows.position(), copy);
            return copy;
        }
    }

    /** Asks for room for an append's rows. */
    record Ask(int id, int stream, int bytes) implements Frame {}

    record Cancel(int id) implements Frame {}

    record Ping(int id) implements Frame {}

    /**
     * A node's first frame.
     *
     * @param node its address as routes spell it
     * @param allowance the bytes of rows that may be unanswered without an {@link Ask}
     * @param protocol the number of the {@link ProtocolVersion}, which version 1 leaves out
     */
    record Hello(
            String node,
            int allowance,
            Reply.Routes routes,
            @Nullable Integer protocol) implements Frame {
        public Hello(String node, int allowance, Reply.Routes routes) {
            this(node, allowance, routes, null);
        }
    }

    record Answer(int id, Reply reply) implements Frame {}

    /** Grants an {@link Ask}. */
    record Go(int id) implements Frame {}

    /** Replaces the allowance that {@link Hello} gave. */
    record Allowance(int bytes) implements Frame {}

    /** The routes that have changed, and all live nodes. */
    record News(Reply.Routes routes) implements Frame {}

    /** The answer to the {@link Ping} with this id, or with 0 a keep-alive. */
    record Alive(int id) implements Frame {}

    /** Most nodes are behind, so another would serve no sooner. For this long, the sender counts as neither silent nor slow. */
    record Patience(int millis) implements Frame {}

    /** Never sent: what a reader makes of a {@link Request} or a {@link Bind} whose call is wrong. */
    record Invalid(int id, boolean binding, Reply.Failure why) implements Frame {}
}
