package io.tidewater.kafka;

import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.client.stream.StreamWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One partition's rows for one table. They have a stream, whose cursor is just after the last record that it has dealt with. */
final class TableFeed {
    private static final Logger LOG = LoggerFactory.getLogger(TableFeed.class);

    private static final int BATCH_BYTES = 1 << 20;

    /** It fits beside a batch that is almost full, with room for the encoding. */
    static final int MOST_ROW_BYTES = Limits.MAX_BATCH_BYTES - 2 * BATCH_BYTES;

    private record Batch(RowBatch rows, String cursor) {}

    private final Destination destination;
    private final DeadLetters deadLetters;
    private final Strays strays;
    private final Cursor reached;
    private final long mirroredBefore;
    private final Gaps gaps;
    private final Stamp pastGaps;
    private final List<Batch> unsent = new ArrayList<>();
    private StreamWriter writer;
    private @Nullable CompletableFuture<StreamWriter> refitting;
    private Fitting fitting;
    private int fittedSchemaId;
    private RowBatchBuilder builder;
    private long builderBytes;
    private Cursor taken;
    private Stamp stamp;
    private String cutAt;

    /** After the last row of this run, which is before the cursor while records are read again. */
    private Cursor seen = Cursor.NONE;

    /**
     * @param reached no gap is filled up to here, since nobody asked for those records again
     * @param mirroredBefore another stream may have stored the records before it, so they leave no gap
     */
    TableFeed(
            StreamWriter writer,
            Destination destination,
            DeadLetters deadLetters,
            Strays strays,
            String reading,
            Cursor reached,
            long mirroredBefore) {
        this.writer = writer;
        this.destination = destination;
        this.deadLetters = deadLetters;
        this.strays = strays;
        this.mirroredBefore = mirroredBefore;
        gaps = Gaps.parse(writer.cursor());
        fitting = new Fitting(writer.table().schemas());
        fittedSchemaId = writer.table().schemaId();
        builder = RowBatch.builder(writer.schema());
        taken = stored();
        Stamp found = Stamp.of(writer);
        cutAt = gaps.textAfter(taken) + " " + found;
        pastGaps = new Stamp(Stamp.homeOf(writer), reading, false);
        boolean isPastGaps = found.reading().equals(reading);
        this.reached = isPastGaps && taken.isAfter(reached) ? taken : reached;
        if (wasRepaired() && reached.hasLaterLeaderThan(taken)) {
            // Until it takes a record, only its old home tells the next task that it may have missed an election.
            stamp = found;
        } else {
            stamp = isPastGaps ? pastGaps : new Stamp(pastGaps.home(), "", false);
        }
    }

    Cursor stored() {
        return Cursor.parse(writer.cursor());
    }

    /** Whether the stored cursor was written before a restore or an accepted loss. */
    boolean wasRepaired() {
        return !Stamp.of(writer).home().equals(pastGaps.home());
    }

    /**
     * Whether an operator has yet to decide on gaps that may have been filled before a repair. Only a later reading can have filled
     * them. The question is stored in the cursor, and an offset that is set or reset answers it.
     */
    boolean asksAboutGaps(Ledger ledger) {
        Stamp found = Stamp.of(writer);
        boolean isOwn = found.reading().equals(ledger.id());
        boolean asks = (found.asks() && (isOwn || ledger.origin() != Ledger.Origin.CHOSEN))
                || (wasRepaired()
                        && !isOwn
                        && gaps.first() < taken.offset()
                        && !ledger.isYetToOffer(writer.table().name(), gaps.first()));
        if (asks) {
            String question = gaps.textAfter(taken) + " " + new Stamp(pastGaps.home(), ledger.id(), true);
            Waits.await(writer.saveCursor(question), "Tidewater");
        }
        return asks;
    }

    /** Takes the rows that it has not had before, and says how many bytes they added. */
    long add(List<Row> rows) {
        finishRefit();
        long bytes = 0;
        boolean refitted = false;
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            Cursor after = Cursor.after(row.record());
            if (!after.isAfter(seen)) {
                continue;
            }
            boolean isNew = after.isAfter(taken);
            if (!isNew && !(gaps.contains(after.offset() - 1) && after.isAfter(reached))) {
                passOver(after);
                continue;
            }
            if (isNew && taken.hasLaterLeaderThan(after)) {
                throw new BrokenRun.EarlierLeader(
                        writer.table().name(), row.record().originalKafkaOffset());
            }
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
            note(after, misfit.isEmpty());
            if (builderBytes >= BATCH_BYTES) {
                cut(builder.build());
            }
        }
        return bytes;
    }

    private void passOver(Cursor after) {
        if (seen.equals(Cursor.NONE)) {
            LOG.info("{} has {} before offset {}", writer.table().name(), writer.name(), taken.offset());
            if (gaps.isIncomplete()) {
                LOG.warn(
                        "{} has left out records of {} in over {} places, and reading them again stores only some",
                        writer.table().name(),
                        writer.name(),
                        Gaps.MOST);
            }
        }
        seen = after;
    }

    private void note(Cursor after, boolean isStored) {
        long offset = after.offset() - 1;
        if (after.isAfter(taken)) {
            // After an unclean election, these offsets hold other records.
            gaps.remove(offset, Long.MAX_VALUE);
            if (strays.mayBeIn(taken.offset(), offset, seen.equals(Cursor.NONE))) {
                gaps.add(Math.max(taken.offset(), mirroredBefore), offset);
            }
            if (!isStored) {
                // Refusals in a row share a gap, whatever other tables' records lie between them.
                gaps.add(gaps.contains(taken.offset() - 1) ? Math.min(taken.offset(), offset) : offset, offset + 1);
            }
            taken = after;
            stamp = pastGaps;
        } else {
            strays.closeGap(gaps, seen.offset(), offset);
            if (isStored) {
                gaps.remove(offset, offset + 1);
            }
        }
        gaps.trim();
        seen = after;
    }

    private Optional<BadRowException> tryToAdd(Row row) {
        try {
            builder.addRow(fitting.valuesOf(row));
            return Optional.empty();
        } catch (BadRowException bad) {
            return Optional.of(bad.atRow(-1));
        }
    }

    private void finishRefit() {
        if (refitting != null) {
            writer = Waits.await(refitting, "Tidewater");
            refitting = null;
            if (writer.table().schemaId() != fittedSchemaId) {
                var newest = new Fitting(writer.table().schemas());
                fitting.confirmNames(newest);
                cut(builder.build());
                fitting = newest;
                fittedSchemaId = writer.table().schemaId();
                builder = RowBatch.builder(writer.schema());
            }
        }
    }

    private void cut(RowBatch rows) {
        String cursor = gaps.textAfter(taken) + " " + stamp;
        if (!cursor.equals(cutAt)) {
            unsent.add(new Batch(rows, cursor));
        }
        cutAt = cursor;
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
