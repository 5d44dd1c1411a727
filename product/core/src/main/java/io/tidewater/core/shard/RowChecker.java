package io.tidewater.core.shard;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.port.RowDecoder;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.record.TabletRef;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns an append into a record whose rows can never fail a merge (rule R2). A table's schemas never change once it has
 * them, so they are remembered here and most appends are checked before they reach the loop. Thread-safe.
 */
public final class RowChecker {
    /** Forgetting costs each tablet one check on the loop, so the memory is simply emptied when it grows past this. */
    private static final int MOST_REMEMBERED = 500_000;

    /** Arrow and JSON Lines may grow this much while they are checked on any thread. Others use the {@link SlowLane}. */
    private static final int USUAL_GROWTH = 8;

    private static final int LEAST_ALLOWANCE_BYTES = 4 << 10;
    private static final int MOST_ALLOWANCE_BYTES = 16 << 20;

    /** Decoding this much takes about a millisecond. */
    private static final int MOST_BYTES_ON_LOOP = 64 << 10;

    private final RowDecoder decoder;
    private final Map<TabletRef, List<Schema>> schemas = new ConcurrentHashMap<>();

    public RowChecker(RowDecoder decoder) {
        this.decoder = decoder;
    }

    /** The checked record, or nothing if only the tablet's owner can tell its schema or its rows grow too much. */
    public LogRecord.@Nullable Append checkIfKnown(Binding stream, Frame.Append batch) {
        Schema schema = stream.schema;
        if (schema == null) {
            List<Schema> known = schemas.get(stream.ref);
            if (known == null || stream.schemaId < 0 || stream.schemaId >= known.size()) {
                return null;
            }
            schema = known.get(stream.schemaId);
            stream.schema = schema;
        }
        return checkIfCheap(stream, batch, schema);
    }

    /** The checked record, or nothing if decoding its rows would hold up the loop. */
    LogRecord.@Nullable Append checkOnLoop(Delivery append, Tablet tablet) {
        Binding stream = append.binding();
        if (stream.schemaId < 0 || stream.schemaId > tablet.definition().schemaId()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "table \"" + stream.ref.table() + "\" has no schema " + stream.schemaId);
        }
        remember(tablet);
        return stream.format == RowFormat.NATIVE || append.batch().rows().length <= MOST_BYTES_ON_LOOP
                ? checkIfCheap(
                        stream, append.batch(), tablet.definition().schemas().get(stream.schemaId))
                : null;
    }

    /** Lets the rows grow to the stated limit, which can take a few hundred megabytes and a second. */
    LogRecord.Append checkInFull(Delivery append, List<Schema> tableSchemas) {
        Binding stream = append.binding();
        return check(stream, append.batch(), tableSchemas.get(stream.schemaId), Limits.MAX_DECOMPRESSED_BYTES);
    }

    void remember(Tablet tablet) {
        if (schemas.size() > MOST_REMEMBERED) {
            schemas.clear();
        }
        schemas.put(tablet.ref(), tablet.definition().schemas());
    }

    private LogRecord.@Nullable Append checkIfCheap(Binding stream, Frame.Append batch, Schema schema) {
        long allowance = LEAST_ALLOWANCE_BYTES + (long) USUAL_GROWTH * batch.rows().length;
        try {
            return check(stream, batch, schema, (int) Math.min(allowance, MOST_ALLOWANCE_BYTES));
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.LIMIT_EXCEEDED && stream.format != RowFormat.NATIVE) {
                return null;
            }
            throw e;
        }
    }

    private LogRecord.Append check(Binding stream, Frame.Append batch, Schema schema, int limitBytes) {
        byte[] rows = batch.rows();
        if (rows.length == 0) {
            rows = BatchCodec.encode(RowBatch.builder(schema).build());
        } else if (stream.format != RowFormat.NATIVE) {
            rows = BatchCodec.encode(decoder.decode(stream.format, rows, schema, limitBytes));
        }
        return stream.recordOf(batch, BatchCodec.validate(schema, rows), rows);
    }
}
