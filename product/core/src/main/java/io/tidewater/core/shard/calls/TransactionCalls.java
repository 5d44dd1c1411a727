package io.tidewater.core.shard.calls;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.merge.Merger;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.CommitAttempt;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.core.shard.state.StagedParts;
import io.tidewater.core.shard.state.Tablet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opening, listing and deleting transactions, and committing staged parts. Their rows come as appends. */
public final class TransactionCalls {
    private final ShardContext context;
    private final Lookup lookup;
    private final Merger merger;
    private final Publisher publisher;
    private final Demands demands;
    private final Replacer replacer;
    private final CallsUnderWay underWay = new CallsUnderWay();

    public TransactionCalls(
            ShardContext context,
            Lookup lookup,
            Merger merger,
            Publisher publisher,
            Demands demands,
            Replacer replacer) {
        this.replacer = replacer;
        this.context = context;
        this.lookup = lookup;
        this.merger = merger;
        this.publisher = publisher;
        this.demands = demands;
    }

    /** Telling a caller whom to replace takes no write: if that is out of date, its next try finds out. */
    public CompletableFuture<Reply> open(Call.OpenTransaction call) {
        var ref = new TabletRef(call.table(), null, 0);
        Tablet home = context.state().find(ref);
        SavedTransaction known = home == null ? null : home.transactions().named(call.name());
        if (home != null && known != null && known.token() == 0 && known.commits() == 0) {
            RestoringTransaction.requireNoImpostor(home, call.name());
        }
        if (known != null && known.token() != call.replaces() && known.token() != call.token()) {
            return Futures.completed(new Reply.Transaction(known.state(), null));
        }
        return context.log()
                .submit(new LogRecord.Hold(ref, call.name(), call.token(), call.replaces()), Pace.NOW)
                .thenApply(outcome -> outcome instanceof Outcome.Held held
                                && held.transaction().token() != call.token()
                        ? new Reply.Transaction(held.transaction(), null)
                        : Replies.of(outcome));
    }

    public CompletableFuture<Reply> list(Call.ListTransactions call) {
        return lookup.lookedUp(new TabletRef(call.table(), null, 0))
                .thenApply(home -> new Reply.Transactions(
                        home.definition().id(),
                        home.transactions().entries().stream()
                                .map(SavedTransaction::state)
                                .toList()));
    }

    public CompletableFuture<Reply> delete(Call.DeleteTransaction call) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        Optional.ofNullable(context.state().find(ref))
                .ifPresent(home -> RestoringTransaction.requireSpare(home, call.name()));
        return context.log()
                .submit(new LogRecord.Forget(ref, call.name(), call.token()), Pace.NOW)
                .thenApply(Replies::of);
    }

    public CompletableFuture<Reply> commit(Call.CommitParts call) {
        return underWay.joinOrStart(call, () -> tryToCommit(call, null));
    }

    public CompletableFuture<Reply> commit(Call.CommitIfUnchanged call) {
        return underWay.joinOrStart(call, () -> tryToCommit(call.commit(), call.read()));
    }

    /** Whatever stopped this copy, an earlier one may be stored. Only the state after a write can say (rule R6). */
    private CompletableFuture<Reply> tryToCommit(Call.CommitParts call, @Nullable String read) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        return lookup.expected(
                        ref, home -> settled(home, call).isEmpty() && (call.replace() == null || !home.hasIntent()))
                .thenCompose(home -> settled(home, call)
                        .map(Futures::completed)
                        .orElseGet(() -> publish(home, call, read)
                                .exceptionallyCompose(failure -> lookup.confirmed(ref)
                                        .thenApply(now -> settled(now, call)
                                                .orElseThrow(() -> TidewaterException.from(failure))))))
                .thenApply(Replies::of);
    }

    private static Optional<Outcome> settled(Tablet home, Call.CommitParts call) {

        return home.transactions()
                .settled(CommitAttempt.of(call, home.staged()), home.formerSchemas())
                .or(() -> call.parts().stream()
                        .filter(part -> home.staged().whole(part, call.token()).isEmpty())
                        .findFirst()
                        .map(part -> StagedParts.noSuchPart(call.table(), part)));
    }

    private CompletableFuture<Outcome> publish(Tablet home, Call.CommitParts call, @Nullable String read) {
        var commit = new StagedCommit(
                call.name(),
                call.token(),
                call.number(),
                call.cursor(),
                call.parts().stream()
                        .flatMap(part -> home.staged().whole(part, call.token()).orElseThrow().stream())
                        .toList(),
                StagedCommit.hashOf(call.replace()));
        CompletableFuture<Void> published = call.replace() == null
                ? publishEarlierCommits(home).thenCompose(_ -> publisher.publish(home, commit, null, () -> {}))
                : replacer.commit(
                        home,
                        call,
                        read,
                        commit,
                        () -> publishEarlierCommits(home),
                        () -> settled(home, call).isEmpty());
        return published.thenApply(_ -> {
            context.counters().add(Counters.Count.ROWS, commit.rows());
            return Outcome.DONE;
        });
    }

    /** Small commits lie in the home's generations. A version that had this commit without them would show a job's output out of order. */
    private CompletableFuture<Void> publishEarlierCommits(Tablet home) {
        Generations rows = home.generations();
        CompletableFuture<Void> sealed =
                rows.openBytes() > 0 ? context.log().commit(new LogRecord.Seal(home.ref()), Pace.NOW) : Futures.done();
        return sealed.thenCompose(_ -> {
            long through = rows.sealedThrough();
            merger.trigger(home);
            return demands.until(home, () -> rows.retiredThrough() >= through);
        });
    }
}
