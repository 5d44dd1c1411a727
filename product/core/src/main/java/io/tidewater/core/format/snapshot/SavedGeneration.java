package io.tidewater.core.format.snapshot;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.rows.Varint;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;

/** A {@link Generation} as it is stored. */
public record SavedGeneration(
        long number, long rows, long bytes, long openedAtMillis, List<SavedRange> packed, List<SavedRows> logged) {
    /** A {@link PackRange} as it is stored. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"key", "offset", "length"})
    public record SavedRange(String key, long offset, int length) {}

    /** {@link LoggedRows} as they are stored. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"position", "schema_id", "batch"})
    public record SavedRows(long position, int schemaId, ByteBuffer batch) {
        static SavedRows of(LoggedRows rows) {
            return new SavedRows(rows.position(), rows.schemaId(), rows.batch());
        }
    }

    /** The batches are converted when they are read, so that a snapshot costs the loop nothing for each. */
    public static SavedGeneration of(Generation generation) {
        List<SavedRange> packed = generation.packed().stream()
                .map(range -> new SavedRange(range.key(), range.offset(), range.length()))
                .toList();
        List<LoggedRows> batches = generation.logged();
        var logged = new AbstractList<SavedRows>() {
            @Override
            public SavedRows get(int index) {
                return SavedRows.of(batches.get(index));
            }

            @Override
            public int size() {
                return batches.size();
            }
        };
        return new SavedGeneration(
                generation.number(),
                generation.rows(),
                generation.bytes(),
                generation.openedAtMillis(),
                packed,
                logged);
    }

    public Generation restore() {
        return new Generation(
                number,
                rows,
                bytes,
                openedAtMillis,
                packed.stream()
                        .map(range -> new PackRange(range.key(), range.offset(), range.length()))
                        .toList(),
                logged.stream()
                        .map(saved -> new LoggedRows(saved.position(), saved.schemaId(), saved.batch()))
                        .toList());
    }

    /** With their count of rows in place of the batches that are only in the log, at the last one's position. */
    SavedGeneration withoutRows() {
        long all = logged.stream()
                .mapToLong(saved -> Varint.read(saved.batch().duplicate()))
                .sum();
        List<LoggedRows> leftOut = logged.isEmpty()
                ? List.of()
                : LoggedRows.standIns(logged.getLast().position(), all);
        return new SavedGeneration(
                number,
                rows,
                bytes,
                openedAtMillis,
                packed,
                leftOut.stream().map(SavedRows::of).toList());
    }
}
