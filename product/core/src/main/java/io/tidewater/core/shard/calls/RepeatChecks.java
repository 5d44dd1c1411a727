package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.rows.RowChecker;
import io.tidewater.core.runtime.Completion;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether a batch that the log did not recognise is a repeat after all. The log compares digests, and a stored digest does
 * not say at which level it was made. So the batch is offered again with each other digest that its rows may have. Runs on the loop.
 */
final class RepeatChecks {
    /** What a repeat gets if its digest does not match. A post in an earlier schema gets the last. */
    private static final Set<ErrorCode> OTHER_ROWS = Set.of(
            ErrorCode.OFFSET_OVERLAP, ErrorCode.KEY_REUSED, ErrorCode.COMMIT_CONFLICT, ErrorCode.SCHEMA_CONFLICT);

    private final ShardContext context;
    private final AppendStore store;

    RepeatChecks(ShardContext context, AppendStore store) {
        this.context = context;
        this.store = store;
    }

    /** Whether another digest could change this outcome. */
    static boolean isInDoubt(Outcome outcome) {
        return isOtherRows(outcome) || isUnknown(outcome);
    }

    /** Gives the last word on a batch whose {@code first} outcome {@linkplain #isInDoubt is in doubt}. */
    CompletableFuture<Outcome> settle(AppendKind kind, LogRecord.Append sent, Tablet tablet, Outcome first) {
        List<Schema> known = tablet.definition().schemas();
        return context.env()
                .offload(() -> RowChecker.withOtherDigests(sent, known, kind instanceof AppendKind.Batch))
                .thenCompose(others -> tryDigests(kind, tablet, first, others.iterator()));
    }

    /** Rows count as others only once every digest has differed. Any other outcome stands, as if the batch had only come then. */
    private CompletableFuture<Outcome> tryDigests(
            AppendKind kind, Tablet tablet, Outcome best, Iterator<LogRecord.Append> others) {
        if (!others.hasNext() || !isInDoubt(best)) {
            return Futures.completed(best);
        }
        return Completion.<Outcome>of(
                        outcome -> store.store(kind, others.next(), tablet, AppendStore.Turn.AT_ONCE, outcome))
                .thenCompose(
                        next -> tryDigests(kind, tablet, isOtherRows(next) && isUnknown(best) ? best : next, others));
    }

    private static boolean isOtherRows(Outcome outcome) {
        return outcome instanceof Outcome.Refused refused && OTHER_ROWS.contains(refused.code());
    }

    private static boolean isUnknown(Outcome outcome) {
        return (outcome instanceof Outcome.Done done && done.unverified())
                || (outcome instanceof Outcome.Refused refused && refused.code() == ErrorCode.COMMIT_FORGOTTEN);
    }
}
