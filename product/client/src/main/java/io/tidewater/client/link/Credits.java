package io.tidewater.client.link;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.routing.Lanes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends one connection's appends as the node has room for them. Each stream keeps its order, and holds up no other. */
final class Credits {
    private record Key(
            TableName table,
            String tableId,
            int tablet,
            String stream,
            long token,
            int schemaId,
            RowFormat format,
            Call.Append.@Nullable Purpose purpose,
            @Nullable Long schemaHash,
            @Nullable String bearer) {
        // A record's own are slow until the JVM has fully compiled them, and would read every string.
        @Override
        public boolean equals(@Nullable Object object) {
            return object instanceof Key other
                    && token == other.token
                    && tablet == other.tablet
                    && schemaId == other.schemaId
                    && format == other.format
                    && purpose == other.purpose
                    && Objects.equals(schemaHash, other.schemaHash)
                    && Objects.equals(bearer, other.bearer)
                    && Objects.equals(tableId, other.tableId)
                    && Objects.equals(stream, other.stream)
                    && Objects.equals(table, other.table);
        }

        @Override
        public int hashCode() {
            return 31 * Objects.hashCode(tableId) + Objects.hashCode(stream);
        }

        Key in(RowFormat other) {
            return new Key(table, tableId, tablet, stream, token, schemaId, other, purpose, schemaHash, bearer);
        }
    }

    /** A stream's appends that have been asked for and not sent, in any format. */
    static final class Line {
        final Deque<Outgoing> asked = new ArrayDeque<>(0);
        long grantedNanos;

        Line(long nowNanos) {
            this.grantedNanos = nowNanos;
        }
    }

    /** A stream that has a number. */
    static final class Stream implements Lanes.Hint {
        final int number;
        final Line line;
        private final @Nullable String bearer;

        /** The {@link #identity} of the connection on which it has that number, until it loses it. */
        private @Nullable Object boundOn;

        /** When it was last searched for. A hint may have been used for a while since. */
        private long usedNanos;

        private Stream(int number, Line line, @Nullable String bearer, Object boundOn) {
            this.number = number;
            this.line = line;
            this.bearer = bearer;
            this.boundOn = boundOn;
        }
    }

    /** A hint is trusted for this long. Then the stream is searched for again, which marks it as used. */
    private static final long HINT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** A stream that has sent nothing for this long gives up its number before a connection takes more. */
    private static final long STALE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final int numbers;
    private final Writer writer;

    /** The one that was used longest ago comes first. */
    private final Map<Key, Stream> streams = new LinkedHashMap<>(16, 0.75f, true);

    /** Stands for the connection in hints, which may outlive it. */
    private final Object identity = new Object();

    /** How many appends wait in any stream's line. */
    private int inLines;

    private int allowance;
    private long unaskedBytes;

    interface Writer {
        /** Sends a frame for a call, or fails the call and returns false. */
        boolean write(Outgoing outgoing, Frame frame);

        void fail(Outgoing outgoing, TidewaterException why);
    }

    Credits(int allowance, int numbers, Writer writer) {
        this.numbers = numbers;
        this.allowance = allowance;
        this.writer = writer;
    }

    void send(Outgoing outgoing, Call.Append append) {
        Stream stream = isGood(outgoing.stream, append, outgoing.madeNanos) ? outgoing.stream : find(outgoing, append);
        outgoing.stream = stream;
        if (stream == null) {
            return;
        }
        int bytes = outgoing.rowBytes;
        if (outgoing.onRoom != null) {
            // It takes its place in the stream's order when its rows come.
            writer.write(outgoing, new Frame.Ask(outgoing.id, stream.number, outgoing.awaitedBytes));
        } else if (outgoing.granted) {
            joinLine(outgoing, stream.line);
            sendGranted(stream.line);
        } else if ((inLines == 0 || stream.line.asked.isEmpty()) && unaskedBytes + bytes <= allowance) {
            outgoing.unaskedBytes = bytes;
            unaskedBytes += bytes;
            write(outgoing);
        } else {
            joinLine(outgoing, stream.line);
            writer.write(outgoing, new Frame.Ask(outgoing.id, stream.number, bytes));
        }
    }

    private boolean isGood(@Nullable Stream hint, Call.Append append, long nowNanos) {
        return hint != null
                && identity.equals(hint.boundOn)
                && nowNanos - hint.usedNanos < HINT_NANOS
                && Objects.equals(hint.bearer, append.bearer());
    }

    /** Gives nothing if the call has been dealt with in another way. */
    private @Nullable Stream find(Outgoing outgoing, Call.Append append) {
        var key = new Key(
                append.table(),
                append.tableId(),
                append.tablet(),
                append.stream(),
                append.token(),
                append.schemaId(),
                append.format(),
                append.purpose(),
                append.schemaHash(),
                append.bearer());
        Stream stream = streams.get(key);
        if (stream == null) {
            stream = bind(outgoing, append, key);
        }
        if (stream != null) {
            stream.usedNanos = outgoing.madeNanos;
        }
        return stream;
    }

    private void joinLine(Outgoing outgoing, Line line) {
        outgoing.inLine = true;
        line.asked.add(outgoing);
        inLines++;
    }

    private void leaveLine(Outgoing outgoing, Line line) {
        outgoing.inLine = false;
        line.asked.remove(outgoing);
        inLines--;
    }

    void allow(int bytes) {
        allowance = bytes;
    }

    void granted(Outgoing outgoing, long nowNanos) {
        outgoing.granted = true;
        Stream stream = outgoing.stream;
        if (stream != null) {
            stream.line.grantedNanos = nowNanos;
        }
        if (outgoing.onRoom != null) {
            outgoing.onRoom.run();
        }
        if (stream != null && outgoing.inLine) {
            sendGranted(stream.line);
        }
    }

    /** The call has been answered or cancelled. */
    void ended(Outgoing outgoing) {
        unaskedBytes -= outgoing.unaskedBytes;
        if (outgoing.inLine) {
            Line line = Objects.requireNonNull(outgoing.stream).line;
            leaveLine(outgoing, line);
            sendGranted(line);
        }
    }

    private void sendGranted(Line line) {
        while (!line.asked.isEmpty() && line.asked.element().granted) {
            Outgoing next = line.asked.element();
            leaveLine(next, line);
            if (!next.waiter.isOver()) {
                write(next);
            }
        }
    }

    private void write(Outgoing outgoing) {
        var append = (Call.Append) outgoing.call;
        writer.write(
                outgoing,
                new Frame.Append(
                        outgoing.id,
                        Objects.requireNonNull(outgoing.stream).number,
                        append.offset(),
                        append.sequence(),
                        append.cursor(),
                        outgoing.takeRows()));
    }

    private @Nullable Stream bind(Outgoing outgoing, Call.Append append, Key key) {
        Iterator<Stream> oldest = streams.values().iterator();
        Stream replaced = null;
        if (!takesNewNumber(outgoing.madeNanos)) {
            while (replaced == null && oldest.hasNext()) {
                Stream candidate = oldest.next();
                replaced = candidate.line.asked.isEmpty() ? candidate : null;
            }
            if (replaced == null) {
                sendAsCall(outgoing, append);
                return null;
            }
        }
        int number = replaced == null ? streams.size() : replaced.number;
        var shared = new Call.Append(
                key.table,
                key.tableId,
                key.tablet,
                key.stream,
                key.token,
                0,
                0,
                key.schemaId,
                null,
                key.format,
                new byte[0],
                key.purpose,
                key.schemaHash,
                key.bearer);
        if (!writer.write(outgoing, new Frame.Bind(number, shared))) {
            return null;
        }
        if (replaced != null) {
            replaced.boundOn = null;
            oldest.remove();
        }
        var bound = new Stream(number, lineOf(key, outgoing.madeNanos), key.bearer, identity);
        streams.put(key, bound);
        return bound;
    }

    /** Every number is in use. An ask needs one, so its sender is told to try again. */
    private void sendAsCall(Outgoing outgoing, Call.Append append) {
        if (outgoing.onRoom != null) {
            writer.fail(outgoing, new TidewaterException(ErrorCode.BUSY, "too many streams are waiting for room"));
            return;
        }
        byte[] rows = Frame.Append.keep(outgoing.takeRows());
        writer.write(
                outgoing,
                new Frame.Request(
                        outgoing.id, append.withBatch(append.offset(), append.sequence(), append.cursor(), rows)));
    }

    private boolean takesNewNumber(long now) {
        if (streams.size() < Frame.STREAM_NUMBERS) {
            return true;
        }
        Stream oldest = streams.values().iterator().next();
        return streams.size() < numbers && (!oldest.line.asked.isEmpty() || now - oldest.usedNanos < STALE_NANOS);
    }

    /** A stream has a number for each format that it sends, and one order. */
    private Line lineOf(Key key, long nowNanos) {
        for (RowFormat format : RowFormat.values()) {
            Stream same = streams.get(key.in(format));
            if (same != null) {
                return same.line;
            }
        }
        return new Line(nowNanos);
    }
}
