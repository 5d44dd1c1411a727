package io.tidewater.core.shard.definition;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a tablet what another table's tombstone has kept from it. A tombstone holds only an id, which a caller chooses,
 * so only a table's home can say whether that table is the one that was dropped.
 */
public final class Reinstaller {
    private final ShardContext context;
    private final ShardState state;
    private final Map<TabletRef, CompletableFuture<Boolean>> asking = new HashMap<>();

    public Reinstaller(ShardContext context) {
        this.context = context;
        this.state = context.state();
    }

    /** Serves the call, once its tablet has been brought level with its home if it may be behind. */
    public CompletableFuture<Reply> before(Call<?> call, Supplier<CompletableFuture<Reply>> serve) {
        TabletRef ref = awayTabletOf(call);
        if (ref == null || !mayBeHeldBack(ref, call instanceof Call.Append append ? append.schemaId() : 0)) {
            return serve.get();
        }
        // Batches that have waited here are no longer in order.
        return level(ref)
                .thenCompose(changed -> changed && call instanceof Call.Append
                        ? Futures.completed(Reply.Failure.of(
                                ErrorCode.BUSY, "a tablet of \"" + ref.table() + "\" was being set up"))
                        : serve.get());
    }

    /** The answer to a home whose installation has been logged. The home answers nobody until it has this. */
    public Reply afterInstall(Call.InstallTablet call) {
        var ref = new TabletRef(call.table(), call.definition().id(), call.tablet());
        int schemaId = call.firstSchemaId() + call.definition().schemaId();
        if (mayBeHeldBack(ref, schemaId)) {
            level(ref).whenComplete((_, failure) -> {
                if (failure != null) {
                    context.failures().report("installing a tablet of " + ref.table(), failure);
                }
            });
        } else if (state.find(ref) == null) {
            return Replies.of(ShardState.noSuchTable(ref));
        }
        return new Reply.Done();
    }

    /** What the home said before it dropped the table must not bring the tablet back. */
    public void beforeRemove(Call.RemoveTablet call) {
        asking.remove(new TabletRef(call.table(), call.tableId(), call.tablet()));
    }

    private boolean mayBeHeldBack(TabletRef ref, int schemaId) {
        Tablet tablet = state.find(ref);
        return tablet == null
                ? ref.tableId() != null && state.hasTombstone(ref.tableId())
                : tablet.definition().schemaId() < schemaId;
    }

    /** Whether anything was logged. A question that is under way may have been answered before the home's last change. */
    private CompletableFuture<Boolean> level(TabletRef ref) {
        CompletableFuture<Boolean> earlier = asking.get(ref);
        return earlier == null
                ? ask(ref)
                : earlier.thenCompose(changed -> changed ? Futures.completed(true) : ask(ref));
    }

    private CompletableFuture<Boolean> ask(TabletRef ref) {
        CompletableFuture<Boolean> shared = asking.get(ref);
        if (shared != null) {
            return shared;
        }
        CompletableFuture<Boolean> done = Futures.pending();
        asking.put(ref, done);
        context.call(new Call.ReadTablet(ref.table(), ref.tableId(), 0, false))
                .thenCompose(home -> asking.remove(ref, done) ? reinstall(ref, home) : Futures.completed(false))
                .whenComplete((changed, failure) -> {
                    asking.remove(ref, done);
                    if (failure == null || TidewaterException.from(failure).code() == ErrorCode.NO_SUCH_TABLE) {
                        done.complete(failure == null && changed);
                    } else {
                        done.completeExceptionally(failure);
                    }
                });
        return done;
    }

    private CompletableFuture<Boolean> reinstall(TabletRef ref, Reply.TabletView home) {
        TableDefinition table = home.definition();
        Tablet tablet = state.find(ref);
        int first = tablet == null ? 0 : tablet.definition().schemas().size();
        if (first > table.schemaId() || (tablet == null && !hasYetToBeMade(ref, home))) {
            return Futures.completed(false);
        }
        TableDefinition news =
                table.withSchemas(table.schemas().subList(first, table.schemas().size()));
        return context.log()
                .commit(new LogRecord.Reinstall(news, ref.index(), first), Pace.NOW)
                .thenApply(_ -> true);
    }

    /** A tablet that has had rows published is lost, and an empty one in its place would hide that. */
    private boolean hasYetToBeMade(TabletRef ref, Reply.TabletView home) {
        return ref.index() < home.definition().tablets()
                && state.named(ref.table(), ref.index()) == null
                && home.table() != null
                && home.table().receipt().published().get(ref.index()) == 0;
    }

    private static @Nullable TabletRef awayTabletOf(Call<?> call) {
        if (!(call instanceof Call.ToTablet<?> to) || to.tablet() <= 0) {
            return null;
        }
        String id = switch (to) {
            case Call.Append append -> append.tableId();
            case Call.OpenStream open -> open.tableId();
            case Call.FindKey find -> find.tableId();
            case Call.ListStreams list -> list.tableId();
            case Call.DeleteStream delete -> delete.tableId();
            case Call.Seal seal -> seal.tableId();
            case Call.CutTablet cut -> cut.tableId();
            case Call.Compact compact -> compact.tableId();
            case Call.Watch watch -> watch.tableId();
            case Call.ReadTablet read -> read.tableId();
            default -> null;
        };
        return id == null ? null : new TabletRef(to.table(), id, to.tablet());
    }
}
