package io.tidewater.client.link;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.protocol.frame.Frame;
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
    static final class Stream {
        final int number;
        final Line line;
        long usedNanos;

        Stream(int number, Line line) {
            this.number = number;
            this.line = line;
        }
    }

    /** A stream that has sent nothing for this long gives up its number before a connection takes more. */
    private static final long STALE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final int numbers;
    private final Writer writer;

    /** The one that was used longest ago comes first. */
    private final Map<Key, Stream> streams = new LinkedHashMap<>(16, 0.75f, true);

    private int allowance;
    private long unaskedBytes;

    interface Writer {
        /** Sends a frame for a call, or fails the call and returns false. */
        boolean write(Outgoing outgoing, Frame frame);
    }

    Credits(int allowance, int numbers, Writer writer) {
        this.numbers = numbers;
        this.allowance = allowance;
        this.writer = writer;
    }

    void send(Outgoing outgoing, Call.Append append) {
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
            stream = bind(outgoing, key);
        }
        int bytes = append.rows().length;
        if (stream == null) {
            return;
        }
        stream.usedNanos = outgoing.madeNanos;
        outgoing.line = stream.line;
        if (outgoing.onRoom != null) {
            // It takes its place in the stream's order when its rows come.
            writer.write(outgoing, new Frame.Ask(outgoing.id, stream.number, outgoing.awaitedBytes));
        } else if (outgoing.granted) {
            outgoing.queue = stream;
            stream.line.asked.add(outgoing);
            sendGranted(stream);
        } else if (stream.line.asked.isEmpty() && unaskedBytes + bytes <= allowance) {
            outgoing.unaskedBytes = bytes;
            unaskedBytes += bytes;
            write(outgoing, stream);
        } else {
            outgoing.queue = stream;
            stream.line.asked.add(outgoing);
            writer.write(outgoing, new Frame.Ask(outgoing.id, stream.number, bytes));
        }
    }

    void allow(int bytes) {
        allowance = bytes;
    }

    void granted(Outgoing outgoing, long nowNanos) {
        outgoing.granted = true;
        if (outgoing.line != null) {
            outgoing.line.grantedNanos = nowNanos;
        }
        if (outgoing.onRoom != null) {
            outgoing.onRoom.run();
        }
        sendGranted(outgoing.queue);
    }

    /** The call has been answered or cancelled. */
    void ended(Outgoing outgoing) {
        unaskedBytes -= outgoing.unaskedBytes;
        if (outgoing.queue != null) {
            outgoing.queue.line.asked.remove(outgoing);
            sendGranted(outgoing.queue);
        }
    }

    private void sendGranted(@Nullable Stream stream) {
        while (stream != null && !stream.line.asked.isEmpty() && stream.line.asked.element().granted) {
            Outgoing next = stream.line.asked.remove();
            Stream own = next.queue;
            next.queue = null;
            if (own != null && !next.reply.isDone()) {
                write(next, own);
            }
        }
    }

    private void write(Outgoing outgoing, Stream stream) {
        var append = (Call.Append) outgoing.call;
        writer.write(
                outgoing,
                new Frame.Append(
                        outgoing.id,
                        stream.number,
                        append.offset(),
                        append.sequence(),
                        append.cursor(),
                        append.rows()));
    }

    /** Gives nothing if the call has been dealt with in another way. */
    private @Nullable Stream bind(Outgoing outgoing, Key key) {
        Iterator<Stream> oldest = streams.values().iterator();
        Stream stream =
                takesNewNumber(outgoing.madeNanos) ? new Stream(streams.size(), new Line(outgoing.madeNanos)) : null;
        boolean reused = stream == null;
        while (stream == null && oldest.hasNext()) {
            Stream candidate = oldest.next();
            stream = candidate.line.asked.isEmpty() ? candidate : null;
        }
        if (stream == null) {
            writer.write(outgoing, new Frame.Request(outgoing.id, outgoing.call));
            return null;
        }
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
        if (!writer.write(outgoing, new Frame.Bind(stream.number, shared))) {
            return null;
        }
        if (reused) {
            oldest.remove();
        }
        var bound = new Stream(stream.number, lineOf(key, outgoing.madeNanos));
        streams.put(key, bound);
        return bound;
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
