package io.tidewater.kafka;

import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.client.stream.StreamWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One partition's rows for one table. They have a stream, whose cursor is just after the last record that it has dealt with. */
final class TableFeed {
    private static final int BATCH_BYTES = 1 << 20;

    /** It fits beside a batch that is almost full, with room for the encoding. */
    static final int MOST_ROW_BYTES = Limits.MAX_BATCH_BYTES - 2 * BATCH_BYTES;

    private record Batch(RowBatch rows, String cursor) {}

    private final @Nullable Debezium events;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final List<Batch> unsent = new ArrayList<>();
    private StreamWriter writer;
    private @Nullable CompletableFuture<StreamWriter> refitting;
    private Fitting fitting;
    private int fittedSchemaId;
    private RowBatchBuilder builder;
    private long builderBytes;
    private Cursor taken;
    private Cursor cutAt;

    private Note note;

    TableFeed(StreamWriter writer, @Nullable Debezium events, Destination destination, DeadLetters deadLetters) {
        this.events = events;
        this.writer = writer;
        this.destination = destination;
        this.deadLetters = deadLetters;
        fitting = new Fitting(writer.table(), destination.settings());
        fittedSchemaId = writer.table().schemaId();
        builder = fitting.builder(writer.schema());
        taken = stored();
        cutAt = taken;
        note = events == null
                ? Note.NONE
                : Note.parse(Objects.toString(writer.cursor(), "").replaceFirst("\\S* ?", ""));
    }

    Cursor stored() {
        return Cursor.parse(writer.cursor());
    }

    /** Takes the rows that it has not had before, and says how many bytes they added. */
    long add(List<Row> rows) {
        finishRefit();
        long bytes = 0;
        boolean refitted = false;
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            Cursor after = Cursor.after(row.record());
            if (!after.isAfter(taken)) {
                continue;
            }
            if (taken.hasLaterLeaderThan(after)) {
                throw Stops.earlierLeader(row.record(), writer.table().name());
            }
            Note next = events == null ? Note.NONE : events.admit(row, note, fitting.names());
            Optional<BadRowException> misfit = tryToAdd(row);
            // A look at the table that changes nothing is the last, since all these rows were written before it.
            while (misfit.isPresent() && !refitted) {
                int schemaId = writer.table().schemaId();
                refitting = destination.refit(writer, rows.subList(i, rows.size()));
                finishRefit();
                refitted = writer.table().schemaId() == schemaId;
                misfit = tryToAdd(row);
            }
            long rowBytes = builder.sizeBytes() - builderBytes;
            if (rowBytes > MOST_ROW_BYTES) {
                RowBatch all = builder.build();
                cut(all.slice(0, all.rowCount() - 1));
                misfit = Optional.of(
                        new BadRowException("it takes " + rowBytes + " bytes, and the limit is " + MOST_ROW_BYTES));
            } else {
                builderBytes += rowBytes;
                bytes += rowBytes;
            }
            misfit.ifPresent(why -> deadLetters.report(row.record(), why));
            taken = after;
            note = next.columns().equals(note.columns()) ? next : Debezium.withColumnsOf(row, next, fitting.names());
            if (builderBytes >= BATCH_BYTES) {
                cut(builder.build());
            }
        }
        return bytes;
    }

    private Optional<BadRowException> tryToAdd(Row row) {
        try {
            fitting.check(row);
            builder.addRow(fitting.valuesOf(row));
            return Optional.empty();
        } catch (BadRowException bad) {
            String hint = "set " + SinkSettings.CUT_NANOSECONDS + " to true";
            return Optional.of((bad.isOfNanoseconds() ? bad.withHint(hint) : bad).atRow(-1));
        }
    }

    private void finishRefit() {
        if (refitting != null) {
            writer = Waits.await(refitting, "Tidewater");
            refitting = null;
            if (writer.table().schemaId() != fittedSchemaId) {
                var newest = new Fitting(writer.table(), destination.settings());
                fitting.confirmNames(newest);
                cut(builder.build());
                fitting = newest;
                fittedSchemaId = writer.table().schemaId();
                builder = fitting.builder(writer.schema());
            }
        }
    }

    private void cut(RowBatch rows) {
        if (!taken.equals(cutAt)) {
            unsent.add(new Batch(rows, (taken + " " + note).strip()));
        }
        cutAt = taken;
        builderBytes = 0;
    }

    /** It comes before {@link #send}. A node goes by ids, so it would take rows whose names have passed to other columns. */
    void lookAtTable() {
        if (refitting == null) {
            refitting = destination.refit(writer, List.of());
        }
    }

    /** The future completes once every row so far is stored. */
    CompletableFuture<Long> send() {
        finishRefit();
        cut(builder.build());
        while (!unsent.isEmpty()) {
            writer.append(
                    unsent.get(0).rows().movedTo(writer.table().history()),
                    unsent.get(0).cursor());
            unsent.remove(0);
        }
        return writer.flush();
    }

    void abandon() {
        writer.abandon();
    }
}
