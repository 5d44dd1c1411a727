package io.tidewater.bench.history;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/**
 * Every acknowledgement of one stream, in order. They are kept as variable-length differences, about five bytes each,
 * because a ten-minute run has twenty million.
 */
public record AckLog(int stream, byte[] bytes) {
    /** Not thread-safe. */
    public static final class Writer {
        private final int stream;
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private int lastFlush;
        private long lastRows;
        private long lastMicros;

        public Writer(int stream) {
            this.stream = stream;
        }

        /** An append of this flush was acknowledged, which makes {@code rows} rows of the stream in all. */
        public void add(int flush, long rows, long micros) {
            write(flush - lastFlush);
            write(rows - lastRows);
            write(micros - lastMicros);
            lastFlush = flush;
            lastRows = rows;
            lastMicros = micros;
        }

        public AckLog log() {
            return new AckLog(stream, bytes.toByteArray());
        }

        private void write(long difference) {
            long rest = difference;
            for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
                bytes.write((int) rest | 0x80);
            }
            bytes.write((int) rest);
        }
    }

    /** Starts before the first acknowledgement, and stays on the last. */
    public static final class Cursor {
        private final ByteBuffer bytes;
        private int flush;
        private long rows;
        private long micros;

        private Cursor(byte[] bytes) {
            this.bytes = ByteBuffer.wrap(bytes);
        }

        public boolean advance() {
            if (!bytes.hasRemaining()) {
                return false;
            }
            flush += (int) read();
            rows += read();
            micros += read();
            return true;
        }

        public int flush() {
            return flush;
        }

        public long rows() {
            return rows;
        }

        public long micros() {
            return micros;
        }

        private long read() {
            long value = 0;
            for (int shift = 0; ; shift += 7) {
                byte next = bytes.get();
                value |= (next & 0x7fL) << shift;
                if (next >= 0) {
                    return value;
                }
            }
        }
    }

    public Cursor cursor() {
        return new Cursor(bytes);
    }

    public long rowsBefore(long micros) {
        long rows = 0;
        for (Cursor ack = cursor(); ack.advance() && ack.micros() < micros; ) {
            rows = ack.rows();
        }
        return rows;
    }
}
