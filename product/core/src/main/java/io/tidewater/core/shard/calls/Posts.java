package io.tidewater.core.shard.calls;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What a tablet does for posts alone: it looks up their keys, dates them, and refuses a copy that comes too late. Runs on the loop. */
public final class Posts {
    private static final Outcome.Refused TOO_LATE = new Outcome.Refused(
            ErrorCode.COMMIT_FORGOTTEN,
            "this post was held up for so long that its table no longer knows whether it was stored");

    private final ShardContext context;
    private final Lookup lookup;
    private final KeyExpirer keys;
    private final ColumnTurns columnTurns = new ColumnTurns();

    public Posts(ShardContext context, Lookup lookup) {
        this.context = context;
        this.lookup = lookup;
        this.keys = new KeyExpirer(context);
    }

    public CompletableFuture<Reply> findKey(Call.FindKey call) {
        return lookup.confirmed(new TabletRef(call.table(), call.tableId(), call.tablet()))
                .thenApply(tablet -> {
                    SavedKey known = call.key() == null ? null : tablet.keys().find(KeyExpirer.nameOf(call.key()));
                    if (known == null && call.key() != null && call.columnsHash() != null) {
                        columnTurns.take(
                                call.tableId(),
                                call.key(),
                                call.columnsHash(),
                                context.env().loop().nanoTime());
                    }
                    return new Reply.Key(
                            known != null && known.hasSchema() ? known.schemaId() : null,
                            tablet.keys()
                                    .refusalForNewRows(
                                            known, tablet, context.state().quotaBytes())
                                    .map(refused -> Reply.Failure.of(refused.code(), refused.message()))
                                    .orElse(null),
                            context.env().level().current() >= 5 ? keys.readClock() : null);
                });
    }

    /**
     * Throws unless the tablet may take the post now. A post can become too late while it waits, so the result must be asked again
     * just before its record is logged.
     */
    Supplier<Optional<Outcome>> check(AppendKind.Post post, Tablet tablet) {
        if (post.key() != null
                && HashSpace.tabletOf(post.key(), tablet.definition().tablets()) != tablet.index()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "that key does not belong to " + tablet);
        }
        BooleanSupplier isLate = keys.latenessOf(post);
        if (isLate.getAsBoolean()) {
            throw TOO_LATE.toException();
        }
        return () -> isLate.getAsBoolean() ? Optional.of(TOO_LATE) : Optional.empty();
    }

    LogRecord.Append recordOf(AppendKind.Post post, LogRecord.Append rows) {
        return keys.recordOf(post, rows);
    }

    /** Must be told of each tablet that has gained keys, so that they are forgotten in time. */
    void watchKeysOf(Tablet tablet) {
        keys.watch(tablet);
    }
}
