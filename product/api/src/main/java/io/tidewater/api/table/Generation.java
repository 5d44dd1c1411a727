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
    /** A byte range of a pack that holds rows of this generation only. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"key", "offset", "length"})
    public record PackRange(String key, long offset, int length) {}

    /** One batch in the native encoding, from the log object at {@code position}. Readers share the buffer, and must not move it. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"position", "schema_id", "batch"})
    public record LoggedRows(long position, int schemaId, ByteBuffer batch) {
        /** In place of a schema id, for batches that a snapshot has left out. The buffer holds only their count of rows. */
        public static final int LEFT_OUT = -1;

        /** What stands for batches with so many rows. A count that no batch could have takes several. */
        public static List<LoggedRows> standIns(long position, long rows) {
            var counts = new ArrayList<LoggedRows>(1);
            for (long left = rows; left > 0; left -= Integer.MAX_VALUE) {
                int count = (int) Math.min(left, Integer.MAX_VALUE);
                var bare = new byte[Varint.sizeOf(count)];
                Varint.write(count, bare, 0);
                counts.add(new LoggedRows(position, LEFT_OUT, ByteBuffer.wrap(bare)));
            }
            return counts;
        }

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
