package io.tidewater.formats;

import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.arrow.ArrowReader;
import io.tidewater.formats.arrow.ArrowWriter;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.Rejections;
import io.tidewater.formats.json.TaggedRows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Applies the value rules on behalf of a client that has no copy of them. */
public final class RowConverter {
    /** Rows may take this much memory, plus a multiple of their size as sent, which the node has admitted. */
    private static final int LEAST_ALLOWANCE_BYTES = 16 << 20;

    private static final int GROWTH = 8;
    private static final int REJECTION_OVERHEAD = 100;

    private RowConverter() {}

    /** Fails with {@code BAD_ROWS} only for what is wrong with every row. Thread-safe. */
    public static Reply.Converted convert(Call.ConvertRows call) {
        int limit = (int)
                Math.min(Limits.MAX_DECOMPRESSED_BYTES, LEAST_ALLOWANCE_BYTES + (long) GROWTH * call.rows().length);
        try {
            Reply.Converted converted = fit(call, limit);
            return converted.rejected().isEmpty()
                    ? converted
                    : newColumns(call, limit).orElse(converted);
        } catch (BadRowException inEveryRow) {
            return newColumns(call, limit).orElseThrow(() -> inEveryRow);
        }
    }

    private static Optional<Reply.Converted> newColumns(Call.ConvertRows call, int limit) {
        if (!call.findColumns()) {
            return Optional.empty();
        }
        Optional<Schema> found = call.tagged()
                ? TaggedRows.newColumns(call.rows(), call.schema(), limit)
                : RowFormats.newColumns(RowFormat.ARROW, call.rows(), call.schema());
        return found.map(columns -> new Reply.Converted(List.of(), new byte[0], columns));
    }

    private static Reply.Converted fit(Call.ConvertRows call, int limit) {
        List<Reply.Converted.Rejected> rejected = new ArrayList<>();
        Budget messages = new Budget(limit);
        Rejections rejections = bad -> {
            String message = String.valueOf(bad.atRow(-1).getMessage());
            messages.spendBytes((long) REJECTION_OVERHEAD + message.length());
            rejected.add(new Reply.Converted.Rejected(bad.row(), message));
            return call.setAside();
        };
        Set<Integer> gained = Set.copyOf(Objects.requireNonNullElse(call.gainedIds(), List.of()));
        var rounding = new Rounding(call.cutNanoseconds(), gained::contains);
        RowBatch fitted = call.tagged()
                ? TaggedRows.decode(call.rows(), call.schema(), limit, rounding, rejections)
                : ArrowReader.decodeFrame(call.rows(), call.schema(), limit, call.declared(), rounding, rejections);
        return new Reply.Converted(rejected, toArrow(call.unrounded() ? fitted.unrounded() : fitted), null);
    }

    static byte[] toArrow(RowBatch batch) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream((int) batch.sizeBytes());
        try {
            ArrowWriter writer = new ArrowWriter(bytes, batch.schema());
            writer.write(batch);
            writer.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
