package io.tidewater.lake.keys;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.PrimaryKey;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one data file, in the order of its rows. They follow from that immutable file alone (rule K7), so they never go stale.
 * Nobody may change them once they are filled.
 *
 * @param low each key's identity, or one half of it if keys are {@linkplain KeyHasher hashed}
 * @param high the other half. Empty unless keys are hashed
 * @param versions empty unless the table has a version column
 * @param deletes the rows in which {@code _delete} is true. Absent if that column was not read
 * @param ascends whether each key is a whole number above the one before, as with ids that a database has counted out
 */
@SuppressWarnings("ArrayRecordComponent")
record FileKeys(
        long[] low, long[] high, long[] versions, @Nullable BitSet deletes, boolean ascends) {

    /** With room for so many rows. */
    static FileKeys blank(KeyColumns columns, long rows) {
        int count = Math.toIntExact(rows);
        return new FileKeys(
                new long[count],
                new long[columns.isHashed() ? count : 0],
                new long[columns.hasVersions() ? count : 0],
                columns.readsDeletes() ? new BitSet() : null,
                false);
    }

    /**
     * Takes the keys of some stored rows, and returns the index after the last.
     *
     * @param first the index in the file of the first of them
     */
    int fill(KeyColumns columns, Iterator<RowBatch> batches, int first) {
        PrimaryKey key = columns.key();
        var hasher = new KeyHasher();
        int at = first;
        while (batches.hasNext()) {
            RowBatch batch = batches.next();
            Column[] parts =
                    key.fieldIds().stream().map(id -> columnOf(batch, id)).toArray(Column[]::new);
            if (columns.isHashed()) {
                hasher.hash(columns.ofKey(), parts, low, high, at);
            } else {
                copy(parts[0], low, at);
            }
            if (key.versionFieldId() != null) {
                copy(columnOf(batch, key.versionFieldId()), versions, at);
            }
            if (deletes != null && key.deleteFieldId() != null) {
                boolean[] flags = ((Column.Booleans) columnOf(batch, key.deleteFieldId())).values();
                for (int row = 0; row < flags.length; row++) {
                    if (flags[row]) {
                        deletes.set(at + row);
                    }
                }
            }
            at += batch.rowCount();
        }
        return at;
    }

    /** As the node's disk keeps them, without {@link #deletes}. Only this process can read that, since its hashes have a secret. */
    byte[] encode() {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(encodedBytes())).order(ByteOrder.nativeOrder());
        bytes.asLongBuffer().put(low).put(high).put(versions);
        return bytes.array();
    }

    /** Fills blank keys with what {@link #encode} gave. */
    FileKeys decode(byte[] encoded) {
        ByteBuffer.wrap(encoded)
                .order(ByteOrder.nativeOrder())
                .asLongBuffer()
                .get(low)
                .get(high)
                .get(versions);
        return filled();
    }

    long encodedBytes() {
        return Long.BYTES * ((long) low.length + high.length + versions.length);
    }

    /** What to use once every row has been filled in. */
    FileKeys filled() {
        int row = 1;
        while (row < low.length && low[row - 1] < low[row]) {
            row++;
        }
        return new FileKeys(low, high, versions, deletes, high.length == 0 && row >= low.length);
    }

    /** The rows in which {@code _delete} is true, which are none if the table has no such column. */
    BitSet markers() {
        return deletes == null ? new BitSet() : deletes;
    }

    int rows() {
        return low.length;
    }

    int heapBytes() {
        return (int) Math.min(Integer.MAX_VALUE, 300 + encodedBytes() + (deletes == null ? 0 : rows() / Byte.SIZE));
    }

    /** A file keeps the names and types that its columns had when it was written. */
    private static Column columnOf(RowBatch batch, int fieldId) {
        for (int i = 0; i < batch.schema().size(); i++) {
            if (batch.schema().field(i).id() == fieldId) {
                return batch.column(i);
            }
        }
        throw new TidewaterException(
                ErrorCode.CORRUPT, "a data file lacks column " + fieldId + ", which its table's key needs");
    }

    private static void copy(Column numbers, long[] into, int at) {
        if (numbers instanceof Column.Longs longs) {
            System.arraycopy(longs.values(), 0, into, at, longs.size());
        } else {
            int[] ints = ((Column.Ints) numbers).values();
            for (int row = 0; row < ints.length; row++) {
                into[at + row] = ints[row];
            }
        }
    }
}
