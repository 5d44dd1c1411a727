package io.tidewater.core.rows;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.BatchDigest;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import io.tidewater.api.schema.Type;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.CallsOnStreams.Append.Purpose;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.port.RowDecoder;
import io.tidewater.core.runtime.ClusterLevel;
import io.tidewater.core.runtime.KnownTablet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns an append into a record whose rows can never fail a merge (rule R2). Thread-safe. */
public final class RowChecker {

    /** Columns double as they grow, and are then encoded beside the text that they came from. A small heap cannot hold the stated limit so often. */
    public static final int MOST_DECODED_BYTES =
            (int) Math.min(Limits.MAX_DECOMPRESSED_BYTES, Runtime.getRuntime().maxMemory() / 6);

    /** Arrow and JSON Lines may grow this much while they are checked on any thread. Others wait for a turn. */
    private static final int USUAL_GROWTH = 8;

    private static final int LEAST_ALLOWANCE_BYTES = 4 << 10;
    private static final int MOST_ALLOWANCE_BYTES = 16 << 20;

    /** Decoding this much takes about a millisecond. */
    private static final int MOST_BYTES_ON_LOOP = 64 << 10;

    /** A node of the last release would take a repeat of a batch with the newer digest for other rows. */
    private static final int LEVEL_OF_JOINED_TEXTS = 5;

    private final RowDecoder decoder;
    private final ClusterLevel level;

    public RowChecker(RowDecoder decoder, ClusterLevel level) {
        this.decoder = decoder;
        this.level = level;
    }

    /**
     * The checked record, or nothing if only the tablet's owner can tell its schema or its rows grow too much. The table's rules are
     * not known here, so rows that they might refuse to round are left to the owner too.
     */
    public LogRecord.@Nullable Append checkIfKnown(Call.Append call, KnownTablet tablet) {
        List<Schema> known = tablet.schemas();
        try {
            return call.schemaId() >= 0 && call.schemaId() < known.size()
                    ? checkIfCheap(call, tablet.ref(), known, strictestFor(call, known))
                    : null;
        } catch (TidewaterException e) {
            // An earlier copy may have been stored in another schema, or a loss may have given the schema's id to
            // another.
            if (e.code() == ErrorCode.BAD_ROWS && known.size() > 1) {
                return null;
            }
            throw e;
        }
    }

    private static Rounding strictestFor(Call.Append call, List<Schema> known) {
        return goesByNames(call) && known.size() > 1 ? Rounding.gainingSince(known.getFirst()) : Rounding.USUAL;
    }

    /** Whether a record from {@link #checkIfKnown} is right for a table that may have had a float widened since. */
    public static boolean stillHolds(LogRecord.Append checked, Call.Append call, List<Schema> tableSchemas) {
        return checked.schemaId() == schemaIdFor(call, tableSchemas);
    }

    /** The checked record, or nothing if decoding its rows would hold up the loop. */
    public LogRecord.@Nullable Append checkOnLoop(Call.Append call, List<Schema> tableSchemas, Rounding rounding) {
        if (call.schemaId() < 0 || call.schemaId() >= tableSchemas.size()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "table \"" + call.table() + "\" has no schema " + call.schemaId());
        }

        return call.format() == RowFormat.NATIVE || call.rows().length <= MOST_BYTES_ON_LOOP
                ? checkIfCheap(call, refOf(call), tableSchemas, rounding)
                : null;
    }

    /** Lets the rows grow to {@link #MOST_DECODED_BYTES}, which can take a few hundred megabytes and a second. */
    public LogRecord.Append checkInFull(Call.Append call, List<Schema> tableSchemas, Rounding rounding) {
        return check(call, refOf(call), tableSchemas, rounding, MOST_DECODED_BYTES);
    }

    /**
     * The same for a batch whose place is taken by one in the schema {@code firstId}. If possible it is read as that one was,
     * so that their digests can be compared. Its record can store nothing.
     */
    public LogRecord.Append checkAsRepeat(Call.Append call, List<Schema> tableSchemas, int firstId) {
        var readings = new ArrayList<Call.Append>();
        if (call.schemaId() <= firstId) {
            readings.add(call);
        }
        // An HTTP handle's schema moves on as columns are added, and a first copy may have brought columns of its own.
        if (goesByNames(call)
                && call.schemaId() != firstId
                && (call.schemaId() < firstId
                        || tableSchemas.get(call.schemaId()).isExtensionOf(tableSchemas.get(firstId)))) {
            readings.add(call.inSchema(firstId));
        }
        for (Call.Append reading : readings) {
            try {
                return checkInFull(reading, tableSchemas.subList(0, firstId + 1), Rounding.USUAL);
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.BAD_ROWS) {
                    throw e;
                }
            }
        }
        return checkInFull(call, tableSchemas, Rounding.USUAL);
    }

    /**
     * The record with each other digest that its stored rows may have. A digest does not say at which level it was made, and the rises to
     * levels 4 and 5 each changed it, the second only for streams. A stream's repeat may also join batches from both sides of the first rise.
     */
    public static List<LogRecord.Append> withOtherDigests(
            LogRecord.Append checked, List<Schema> tableSchemas, boolean ofStream) {
        if (checked.rows() == 0) {
            return List.of();
        }
        Schema schema = tableSchemas.get(checked.schemaId());
        SavedDigest before = SavedDigest.of(BatchDigest.beforeLevel4(schema, checked.batch()));
        SavedDigest after = SavedDigest.of(BatchDigest.of(schema, checked.batch()));
        SavedDigest joined = ofStream ? SavedDigest.of(BatchDigest.ofJoinedTexts(schema, checked.batch())) : after;
        SavedDigest across = ofStream && checked.rows() > 1
                ? new SavedDigest(after.all(), before.firstRow(), after.lastRow())
                : after;
        return Stream.of(after, joined, before, across)
                .distinct()
                .filter(digest -> !digest.equals(checked.digest()))
                .map(checked::withDigest)
                .toList();
    }

    private static boolean goesByNames(Call.Append call) {
        return call.format() != RowFormat.NATIVE && call.format() != RowFormat.NATIVE_DOUBLES;
    }

    public static TabletRef refOf(Call.Append call) {
        return new TabletRef(call.table(), call.tableId(), call.tablet());
    }

    private LogRecord.@Nullable Append checkIfCheap(
            Call.Append call, TabletRef ref, List<Schema> tableSchemas, Rounding rounding) {
        long allowance = LEAST_ALLOWANCE_BYTES + (long) USUAL_GROWTH * call.rows().length;
        try {
            return check(call, ref, tableSchemas, rounding, (int) Math.min(allowance, MOST_ALLOWANCE_BYTES));
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.LIMIT_EXCEEDED && call.format() != RowFormat.NATIVE) {
                return null;
            }
            throw e;
        }
    }

    /**
     * The schema in which an append's rows are stored. That is the writer's own, unless it would round numbers for which
     * the table now has a double, or the log would wrongly refuse it. Rows that are to be refused for their schema keep it.
     */
    public static int schemaIdFor(Call.Append call, List<Schema> tableSchemas) {
        int newest = tableSchemas.size() - 1;
        if (isWronglyRefused(call, call.schemaId(), tableSchemas)) {
            return newest;
        }
        boolean wouldRound = call.schemaId() < newest
                && call.format() != RowFormat.NATIVE
                && tableSchemas.get(newest).widensAFloatOf(tableSchemas.get(call.schemaId()));
        return wouldRound
                        && (tableSchemas.get(newest).isExtensionOf(tableSchemas.get(call.schemaId()))
                                || new SchemaHistory(tableSchemas)
                                        .replacedName(call.schemaId())
                                        .isEmpty())
                ? newest
                : call.schemaId();
    }

    /** Whether the log would refuse this append in that schema, though its rows are good. */
    public static boolean isWronglyRefused(Call.Append call, int schemaId, List<Schema> tableSchemas) {
        return schemaId >= 0
                && isJudgedByItsSchema(call)
                && new SchemaHistory(tableSchemas).isWronglyRefusedByALog(schemaId);
    }

    /** A post needs the newest schema, and a part's rows are not logged. */
    public static boolean isJudgedByItsSchema(Call.Append call) {
        return call.purpose() == null || call.purpose() == Purpose.COMMIT;
    }

    /** Commits and parts keep the older digest, since theirs are summed and compared where no other can be tried. */
    private SavedDigest digestOf(Call.Append call, Schema schema, byte[] batch) {
        boolean joins = call.purpose() == null && level.current() >= LEVEL_OF_JOINED_TEXTS;
        return SavedDigest.of(joins ? BatchDigest.ofJoinedTexts(schema, batch) : BatchDigest.of(schema, batch));
    }

    private LogRecord.Append check(
            Call.Append call, TabletRef ref, List<Schema> tableSchemas, Rounding rounding, int limitBytes) {
        int schemaId = schemaIdFor(call, tableSchemas);
        Schema schema = tableSchemas.get(schemaId);
        Schema sent = tableSchemas.get(call.schemaId());
        byte[] batch = call.rows();
        if (batch.length == 0) {
            batch = BatchCodec.encode(RowBatch.builder(schema).build());
        } else if (call.format() == RowFormat.NATIVE_DOUBLES) {

            batch = BatchCodec.encode(BatchCodec.decodeUnrounded(sent, batch, schema, limitBytes));
        } else if (schemaId != call.schemaId() && call.format() == RowFormat.NATIVE) {
            batch = BatchCodec.encode(BatchCodec.decode(sent, batch).project(schema));
        } else if (schemaId != call.schemaId() && !schema.isExtensionOf(sent)) {
            // The names are the writer's. A column that is still a float rounds, though it is read as a double.
            var ofDoubles = new Rounding(
                    false,
                    id -> rounding.isGained().test(id)
                            && schema.findField(id)
                                    .filter(field -> field.type().equals(Type.DOUBLE))
                                    .isPresent());
            byte[] unrounded =
                    BatchCodec.encode(decoder.decode(call.format(), batch, sent.withDoubles(), ofDoubles, limitBytes));
            batch = BatchCodec.encode(BatchCodec.decodeUnrounded(sent, unrounded, schema, limitBytes));
        } else if (call.format() != RowFormat.NATIVE) {
            batch = BatchCodec.encode(decoder.decode(call.format(), batch, schema, rounding, limitBytes));
        }

        int rows = BatchCodec.validate(schema, batch);
        if (rows == 0 && call.cursor() != null && call.sequence() == 0) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "this batch has a cursor and no rows, so it needs a sequence of 1 or more to put it in order");
        }
        return new LogRecord.Append(
                ref,
                call.stream(),
                call.token(),
                call.offset(),
                call.sequence(),
                schemaId,
                call.cursor(),
                rows,
                batch,
                rows == 0 ? null : digestOf(call, schema, batch),
                call.purpose() == Purpose.COMMIT,
                null);
    }
}
