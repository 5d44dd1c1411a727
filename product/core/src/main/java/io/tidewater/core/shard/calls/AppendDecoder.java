package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.lease.DecodeTurns;
import io.tidewater.core.rows.RowChecker;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.ingest.Admission;
import io.tidewater.core.shard.ingest.SchemaFeed;
import io.tidewater.core.shard.state.Tablet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Turns an admitted append's rows into the record that would store them. Most rows were checked when they arrived, or are cheap
 * enough to check on the loop. The others wait for the node's one turn at decoding. Runs on the loop.
 */
final class AppendDecoder {
    private final ShardContext context;
    private final Lookup lookup;
    private final RowChecker checker;
    private final DecodeTurns turns;
    private final SchemaFeed schemas;
    private final Admission admission;

    AppendDecoder(ShardContext context, Lookup lookup, DecodeTurns turns, SchemaFeed schemas, Admission admission) {
        this.context = context;
        this.lookup = lookup;
        this.checker = new RowChecker(context.env().decoder(), context.env().level());
        this.turns = turns;
        this.schemas = schemas;
        this.admission = admission;
    }

    /** Whether the record that was made when the append arrived is the one that {@link #decode} would make. May throw a refusal. */
    boolean stillHolds(Call.Append call, LogRecord.Append checked, Tablet tablet) {
        List<Schema> known = tablet.definition().schemas();
        requireSameSchema(call, known);
        return RowChecker.stillHolds(checked, call, known)
                && schemaOfFirstCopy(call, tablet, known).orElse(checked.schemaId()) == checked.schemaId();
    }

    /** A refusal is thrown, or fails the result. */
    CompletableFuture<LogRecord.Append> decode(Call.Append call, Tablet tablet) {
        List<Schema> known = tablet.definition().schemas();
        requireSameSchema(call, known);
        OptionalInt first = schemaOfFirstCopy(call, tablet, known);
        if (first.isPresent() && first.getAsInt() != RowChecker.schemaIdFor(call, known)) {
            return inTurn(call, tablet, () -> checkAsRepeat(call, known, first.getAsInt()));
        }
        schemas.remember(tablet);
        // A repeat stores nothing, and its first copy may have been rounded before the table began to gain columns.
        Rounding rounding =
                first.isPresent() ? Rounding.USUAL : tablet.definition().rounding();
        try {
            LogRecord.Append record = checker.checkOnLoop(call, known, rounding);
            return record != null
                    ? Futures.completed(record)
                    : inTurn(call, tablet, () -> checker.checkInFull(call, known, rounding));
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.BAD_ROWS || refusalForWriter(call, tablet).isEmpty()) {
                throw e;
            }
            // The rows may be good in a schema that an accepted loss undid, along with the writer's token.
            return lookup.confirmed(RowChecker.refOf(call))
                    .thenCompose(now -> Futures.failed(refusalForWriter(call, now)
                            .map(Outcome.Refused::toException)
                            .orElse(e)));
        }
    }

    /** Native rows go by position, so those of a schema that an accepted loss has undone would fill the wrong columns. */
    private static void requireSameSchema(Call.Append call, List<Schema> known) {
        if (call.schemaHash() != null
                && call.schemaId() >= 0
                && call.schemaId() < known.size()
                && call.schemaHash() != known.get(call.schemaId()).hash()) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT,
                    "schema " + call.schemaId() + " of " + call.table()
                            + " is not the one that this part was written for, as after an accepted loss: stage it again");
        }
    }

    /** A repeat must be read as its first copy was, or their digests would differ. That matters only if it could be read another way. */
    private OptionalInt schemaOfFirstCopy(Call.Append call, Tablet tablet, List<Schema> known) {
        boolean hasOneReading = known.size() == 1
                || call.schemaId() < 0
                || call.schemaId() >= known.size()
                || (call.format() == RowFormat.NATIVE && !RowChecker.isWronglyRefused(call, call.schemaId(), known));
        return hasOneReading
                ? OptionalInt.empty()
                : tablet.schemaOfFirstCopy(call, context.state().recentBatches());
    }

    private static Optional<Outcome.Refused> refusalForWriter(Call.Append call, Tablet tablet) {
        return call.kind() instanceof AppendKind.Batch batch
                ? tablet.streams().refusalFor(RowChecker.refOf(call), batch.stream(), batch.token())
                : Optional.empty();
    }

    private LogRecord.Append checkAsRepeat(Call.Append call, List<Schema> known, int firstId) {
        try {
            return checker.checkAsRepeat(call, known, firstId);
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.BAD_ROWS && call.kind() instanceof AppendKind.Commit commit) {
                throw new TidewaterException(
                        ErrorCode.COMMIT_FORGOTTEN,
                        "commit " + commit.number()
                                + " has been made, and these rows cannot be compared with it. Open the transaction again, and go by its cursor: "
                                + e.getMessage());
            }
            throw e;
        }
    }

    private CompletableFuture<LogRecord.Append> inTurn(
            Call.Append call, Tablet tablet, Supplier<LogRecord.Append> check) {
        if (!turns.hasRoomFor(call)) {
            return Futures.failed(admission
                    .refuse("batches that are large or grow much when decoded are waiting their turn")
                    .toException());
        }
        return turns.awaitTurn(call).thenCompose(_ -> {
            // What was decoded since this batch arrived may have filled the memory.
            CompletableFuture<LogRecord.Append> decoded = admission
                    .refusalToGrow(tablet, call.bearer())
                    .map(refusal -> Futures.<LogRecord.Append>failed(refusal.toException()))
                    .orElseGet(() -> context.env().offload(check));
            return decoded.whenComplete((_, _) -> turns.endTurnSoon());
        });
    }
}
