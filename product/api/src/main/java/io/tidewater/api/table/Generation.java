package io.tidewater.api.table;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.rows.Varint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An unmerged generation and where its rows lie: older ones in packs, the rest only in the log.
 *
 * @param bytes the size of its rows before compression
 * @param openedAtMillis the owner's wall time when its first row was logged
 */
public record Generation(
        long number, long rows, long bytes, long openedAtMillis, List<PackRange> packed, List<LoggedRows> logged) {
    /**
     * With one entry in place of the batches that are only in the log: their count of rows, at the last one's position.
     * A count that no batch could have takes several.
     */
    public Generation withoutRows() {
        var leftOut = new ArrayList<LoggedRows>();
        for (long left = logged.stream().mapToLong(LoggedRows::rowCount).sum(); left > 0; left -= Integer.MAX_VALUE) {
            int count = (int) Math.min(left, Integer.MAX_VALUE);
            var bare = new byte[Varint.sizeOf(count)];
            Varint.write(count, bare, 0);
            leftOut.add(new LoggedRows(
                    logged.get(logged.size() - 1).position(), LoggedRows.LEFT_OUT, ByteBuffer.wrap(bare)));
        }
        return new Generation(number, rows, bytes, openedAtMillis, packed, List.copyOf(leftOut));
    }

    /** A byte range of a pack that holds rows of this generation only. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"key", "offset", "length"})
    public record PackRange(String key, long offset, int length) {}

    /** One batch in the native encoding, from the log object at {@code position}. Readers share the buffer, and must not move it. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"position", "schema_id", "batch"})
    public record LoggedRows(long position, int schemaId, ByteBuffer batch) {
        /** In place of a schema id: see {@link Generation#withoutRows}. */
        private static final int LEFT_OUT = -1;

        public boolean leftOut() {
            return schemaId == LEFT_OUT;
        }

        public int rowCount() {
            return Varint.read(batch.duplicate());
        }

        public int sizeBytes() {
            return batch.remaining();
        }
    }
}
