package io.tidewater.core.shard.ingest;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.port.RowDecoder;
import io.tidewater.core.shard.state.Manifest;
import io.tidewater.core.shard.state.Tablet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns an append into a record whose rows can never fail a merge (rule R2). A table's schemas never change once it has
 * them, so they are remembered here and most appends are checked before they reach the loop. The checks are
 * thread-safe.
 */
public final class RowChecker {
    /** Tablets that were dropped or have moved away are forgotten each time that the memory doubles, and grows by this. */
    private static final int LEAST_BETWEEN_PRUNINGS = 64;

    /** Arrow and JSON Lines may grow this much while they are checked on any thread. Others use the {@link DecodeQueue}. */
    private static final int USUAL_GROWTH = 8;

    private static final int LEAST_ALLOWANCE_BYTES = 4 << 10;
    private static final int MOST_ALLOWANCE_BYTES = 16 << 20;

    /** Decoding this much takes about a millisecond. */
    private static final int MOST_BYTES_ON_LOOP = 64 << 10;

    private final RowDecoder decoder;
    private final Map<TabletRef, List<Schema>> schemas = new ConcurrentHashMap<>();
    private final Set<Manifest> served = new HashSet<>();
    private int keptAtLastPruning;

    public RowChecker(RowDecoder decoder) {
        this.decoder = decoder;
    }

    /** The checked record, or nothing if only the tablet's owner can tell its schema or its rows grow too much. */
    public LogRecord.@Nullable Append checkIfKnown(Call.Append call) {
        List<Schema> known = schemas.get(refOf(call));
        return known != null && call.schemaId() >= 0 && call.schemaId() < known.size()
                ? checkIfCheap(call, known)
                : null;
    }

    /** The checked record, or nothing if decoding its rows would hold up the loop. */
    public LogRecord.@Nullable Append checkOnLoop(Call.Append call, Tablet tablet) {
        if (call.schemaId() < 0 || call.schemaId() > tablet.definition().schemaId()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "table \"" + call.table() + "\" has no schema " + call.schemaId());
        }
        remember(tablet);
        return call.format() == RowFormat.NATIVE || call.rows().length <= MOST_BYTES_ON_LOOP
                ? checkIfCheap(call, tablet.definition().schemas())
                : null;
    }

    /** Lets the rows grow to the stated limit, which can take a few hundred megabytes and a second. */
    public LogRecord.Append checkInFull(Call.Append call, List<Schema> tableSchemas) {
        return check(call, tableSchemas, Limits.MAX_DECOMPRESSED_BYTES);
    }

    /** The node now serves this shard. */
    public void include(Manifest manifest) {
        served.add(manifest);
        manifest.tablets().forEach(this::remember);
    }

    public void exclude(Manifest manifest) {
        served.remove(manifest);
    }

    public void remember(Tablet tablet) {
        if (schemas.size() > 2 * keptAtLastPruning + LEAST_BETWEEN_PRUNINGS) {
            var live = new HashSet<TabletRef>();
            served.forEach(manifest -> manifest.tablets().forEach(each -> live.add(each.ref())));
            schemas.keySet().retainAll(live);
            keptAtLastPruning = schemas.size();
        }
        schemas.put(tablet.ref(), tablet.definition().schemas());
    }

    public static TabletRef refOf(Call.Append call) {
        return new TabletRef(call.table(), call.tableId(), call.tablet());
    }

    private LogRecord.@Nullable Append checkIfCheap(Call.Append call, List<Schema> tableSchemas) {
        long allowance = LEAST_ALLOWANCE_BYTES + (long) USUAL_GROWTH * call.rows().length;
        try {
            return check(call, tableSchemas, (int) Math.min(allowance, MOST_ALLOWANCE_BYTES));
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.LIMIT_EXCEEDED && call.format() != RowFormat.NATIVE) {
                return null;
            }
            throw e;
        }
    }

    private LogRecord.Append check(Call.Append call, List<Schema> tableSchemas, int limitBytes) {
        Schema schema = tableSchemas.get(call.schemaId());
        byte[] batch = call.rows();
        if (batch.length == 0) {
            batch = BatchCodec.encode(RowBatch.builder(schema).build());
        } else if (call.format() != RowFormat.NATIVE) {
            batch = BatchCodec.encode(decoder.decode(call.format(), batch, schema, limitBytes));
        }

        int rows = BatchCodec.validate(schema, batch);
        if (rows == 0 && call.cursor() != null && call.sequence() == 0) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "this batch has a cursor and no rows, so it needs a sequence of 1 or more to put it in order");
        }
        return new LogRecord.Append(
                refOf(call),
                call.stream(),
                call.token(),
                call.offset(),
                call.sequence(),
                call.schemaId(),
                call.cursor(),
                rows,
                batch);
    }
}
