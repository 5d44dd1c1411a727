package io.tidewater.core.shard.deletion;

import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.InheritedPacks;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Trimmer;
import io.tidewater.core.shard.context.ShardContext;
import java.util.concurrent.CompletableFuture;

/** Discards what a split ancestor left, once every descendant is running on its own snapshots and packs. */
public final class AncestorCleaner {
    private final ShardContext context;

    public AncestorCleaner(ShardContext context) {
        this.context = context;
    }

    public void start() {
        if (!context.state().inheritedPacks().isEmpty()) {
            context.chores()
                    .repeat(
                            context.settings().sweepInterval(),
                            () -> Futures.allOf(context.state().inheritedPacks().stream()
                                    .map(inherited -> settle(
                                            inherited, inherited.ancestor().start()))
                                    .toArray(CompletableFuture[]::new)));
        }
    }

    /** A shard stores its first snapshot before its first claim, so any answer shows that it has one. */
    private CompletableFuture<Void> settle(InheritedPacks inherited, long position) {
        if (position < inherited.ancestor().end()) {
            return context.call(new Call.UsesPacks(
                            position, inherited.packs(), context.state().incarnation()))
                    .thenCompose(answer -> answer.used() ? Futures.done() : settle(inherited, answer.end()));
        }
        return new Trimmer(context.env(), context.lossGuard(), context.counters())
                .close(Snapshot.marker(inherited))
                .thenCompose(_ -> context.log()
                        .commit(new LogRecord.Released(inherited.ancestor().name()), ShardLog.Pace.GATHER));
    }
}
