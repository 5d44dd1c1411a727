package io.tidewater.lake.stamp;

import com.github.luben.zstd.Zstd;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.Zstandard;
import io.tidewater.core.format.Checksums;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.PrimitiveIterator;
import java.util.function.LongPredicate;
import org.apache.avro.io.BinaryData;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * For each row of a file, in order, its stamp: the sequence number of the commit that added it. Rule R13: a row keeps its
 * stamp through every rewrite. They are held encoded, since rows in another order than they came have a run each. Immutable.
 */
public final class Stamps {
    private static final int LONGEST_RUN_BYTES = 30;

    private final byte[] runs;
    private final long rows;
    private final long oldest;
    private final long newest;

    private Stamps(byte[] runs, long rows, long oldest, long newest) {
        this.runs = runs;
        this.rows = rows;
        this.oldest = oldest;
        this.newest = newest;
    }

    public static Stamps of(long stamp, long rows) {
        return new Builder().add(stamp, rows).build();
    }

    public static Stamps concat(List<Stamps> parts) {
        var all = new Builder();
        parts.forEach(part -> forEachRun(part.runs, (stamp, from, to) -> all.add(stamp, to - from)));
        return all.build();
    }

    /** Reads what {@link #encode} gave for the file with this key, which has so many rows. */
    public static Stamps decode(String key, long rows, byte[] stored) {
        int length = stored.length - Integer.BYTES;
        if (length <= 0 || LittleEndian.getInt(stored, length) != Checksums.crc32c(stored, 0, length)) {
            throw new TidewaterException(ErrorCode.CORRUPT, "cannot read " + key + ": its stamps fail their checksum");
        }
        byte[] runs = new byte[Math.toIntExact(Zstd.getFrameContentSize(stored, 0, length))];
        Zstandard.decompress(stored, 0, length, runs, 0);
        var all = new Builder();
        forEachRun(runs, (stamp, from, to) -> all.add(stamp, to - from));
        if (all.rows != rows) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT, "cannot read " + key + ": it has " + rows + " rows and " + all.rows + " stamps");
        }
        return all.build();
    }

    /** Empty if all rows have one stamp, which the file's name then says. */
    public byte[] encode() {
        if (oldest >= newest) {
            return new byte[0];
        }
        byte[] frame = Zstd.compress(runs, 1);
        byte[] stored = Arrays.copyOf(frame, frame.length + Integer.BYTES);
        LittleEndian.putInt(stored, frame.length, Checksums.crc32c(frame, 0, frame.length));
        return stored;
    }

    public long rows() {
        return rows;
    }

    public long oldest() {
        return oldest;
    }

    public long newest() {
        return newest;
    }

    /** Of the rows from {@code start} up to, but not including, {@code end}. */
    public Stamps slice(long start, long end) {
        if (end > rows) {
            throw new IllegalStateException("row " + end + " has no stamp: there are " + rows);
        }
        var some = new Builder();
        forEachRun(runs, (stamp, from, to) -> some.add(stamp, Math.min(to, end) - Math.max(from, start)));
        return some.build();
    }

    /** The rows whose stamps are above this one. */
    public BitSet after(long since) {
        return rowsWith(stamp -> stamp > since);
    }

    public BitSet rowsWith(LongPredicate wanted) {
        var found = new BitSet();
        forEachRun(
                runs, (stamp, from, to) -> found.set(Math.toIntExact(from), Math.toIntExact(to), wanted.test(stamp)));
        return found;
    }

    /** Of only these rows. */
    public Stamps select(BitSet chosen) {
        var some = new Builder();
        forEachRun(
                runs,
                (stamp, from, to) -> some.add(
                        stamp,
                        chosen.get(Math.toIntExact(from), Math.toIntExact(to)).cardinality()));
        return some.build();
    }

    public PrimitiveIterator.OfLong ofEachRow() {
        var runs = new Runs(this.runs);
        return new PrimitiveIterator.OfLong() {
            private long row;

            @Override
            public boolean hasNext() {
                return row < rows;
            }

            @Override
            public long nextLong() {
                if (row++ == runs.to && !runs.advance()) {
                    throw new NoSuchElementException("row " + row + " has no stamp");
                }
                return runs.stamp;
            }
        };
    }

    private interface Run {
        void accept(long stamp, long from, long to);
    }

    private static void forEachRun(byte[] encoded, Run each) {
        for (var runs = new Runs(encoded); runs.advance(); ) {
            each.accept(runs.stamp, runs.from, runs.to);
        }
    }

    /** Stands at one run after another. */
    private static final class Runs {
        private final BinaryDecoder in;
        private long first;
        long stamp;
        long from;
        long to;

        Runs(byte[] encoded) {
            in = DecoderFactory.get().binaryDecoder(encoded, null);
        }

        boolean advance() {
            try {
                if (in.isEnd()) {
                    return false;
                }
                first = to == 0 ? in.readLong() : first;
                long head = in.readLong();
                stamp = first + (head >> 1);
                from = to;
                to += (head & 1) == 0 ? 1 : in.readLong();
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Takes rows in their order. Used once. */
    public static final class Builder {
        private byte[] runs = new byte[LONGEST_RUN_BYTES];
        private int size;
        private long rows;
        private long oldest = Long.MAX_VALUE;
        private long newest;
        private long first;
        private long openStamp;
        private long openRows;

        /** A count below 1 adds nothing. */
        public Builder add(long stamp, long count) {
            if (count > 0) {
                if (stamp != openStamp) {
                    endRun();
                    openStamp = stamp;
                }
                openRows += count;
                rows += count;
            }
            return this;
        }

        private void endRun() {
            if (openRows == 0) {
                return;
            }
            if (runs.length - size < LONGEST_RUN_BYTES) {
                runs = Arrays.copyOf(runs, 2 * runs.length);
            }
            if (size == 0) {
                first = openStamp;
                put(first);
            }
            put(2 * (openStamp - first) + (openRows > 1 ? 1 : 0));
            if (openRows > 1) {
                put(openRows);
            }
            oldest = Math.min(oldest, openStamp);
            newest = Math.max(newest, openStamp);
            openRows = 0;
        }

        private void put(long number) {
            size += BinaryData.encodeLong(number, runs, size);
        }

        public Stamps build() {
            endRun();
            return new Stamps(Arrays.copyOf(runs, size), rows, oldest, newest);
        }
    }
}
