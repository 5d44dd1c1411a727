package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.lease.Leases;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.runtime.Completion;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.ingest.LargeBatches;
import io.tidewater.core.shard.merge.MergeTrigger;
import io.tidewater.core.shard.merge.Stager;
import io.tidewater.core.shard.state.Tablet;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Stores an append's decoded rows in the way of its {@link AppendKind kind}. A part's batch becomes staged files. Any other becomes a
 * log record, which holds the rows, or names their pack if they are many. Runs on the loop.
 */
public final class AppendStore {
    /** An append's place in its stream's order. */
    interface Turn {
        /** For a repeat, which stores nothing and so has no order to keep. */
        Turn AT_ONCE = (_, log) -> log.run();

        /**
         * Runs {@code log} once the stream's earlier appends have been logged.
         *
         * @param bytes the memory to count for the append meanwhile
         */
        void await(int bytes, Runnable log);
    }

    private final ShardContext context;
    private final Posts posts;
    private final Stager stager;
    private final LargeBatches largeBatches;
    private final MergeTrigger mergeTrigger;

    public AppendStore(ShardContext context, Leases leases, Posts posts, Stager stager, MergeTrigger mergeTrigger) {
        this.context = context;
        this.posts = posts;
        this.stager = stager;
        this.largeBatches = new LargeBatches(context, leases.rows(), leases.workers(), leases.catchingUp());
        this.mergeTrigger = mergeTrigger;
    }

    /** Tells the log's verdict once the rows are durable. Throws if they are refused before they get there. */
    void store(AppendKind kind, LogRecord.Append sent, Tablet tablet, Turn turn, Completion<Outcome> outcome) {
        switch (kind) {
            case AppendKind.Batch batch -> {
                requireNewCursor(sent, tablet);
                long token = tablet.streams().counterOf(batch.stream(), batch.token());
                log(sent.withToken(token), tablet, Optional::empty, turn, outcome);
            }
            case AppendKind.Commit _ -> log(sent.withRowsCounted(), tablet, Optional::empty, turn, outcome);
            case AppendKind.Post post -> {
                Supplier<Optional<Outcome>> lateness = posts.check(post, tablet);
                log(posts.recordOf(post, sent), tablet, lateness, turn, outcome);
            }
            case AppendKind.PartBatch _ ->
                turn.await(sent.batch().length, () -> outcome.follow(stager.stage(sent, tablet)));
        }
    }

    private void requireNewCursor(LogRecord.Append batch, Tablet tablet) {
        if (batch.rows() == 0
                && !tablet.streams().admitsCursor(batch, context.state().recentBatches())) {
            throw new TidewaterException(
                    ErrorCode.COMMIT_FORGOTTEN,
                    "this cursor was saved before, and another has been since with the same offset and sequence, which stays."
                            + " Give each batch without rows a higher sequence");
        }
    }

    /** @param refusal is asked just before the record is logged */
    private void log(
            LogRecord.Append append,
            Tablet tablet,
            Supplier<Optional<Outcome>> refusal,
            Turn turn,
            Completion<Outcome> outcome) {
        // A job waits for its commit, as it does for a seal.
        Pace pace = append.commit() ? Pace.NOW : Pace.GATHER;
        Completion<Outcome> noted = noting(append.posted(), tablet, outcome);
        if (largeBatches.isLarge(append)) {
            noted.follow(largeBatches.store(
                    append,
                    tablet,
                    uploaded -> Completion.of(logged -> turn.await(0, () -> submit(uploaded, pace, refusal, logged)))));
        } else {
            turn.await(append.batch().length, () -> submit(append, pace, refusal, noted));
        }
    }

    private void submit(LogRecord record, Pace pace, Supplier<Optional<Outcome>> refusal, Completion<Outcome> outcome) {
        Optional<Outcome> refused = refusal.get();
        if (refused.isPresent()) {
            outcome.succeed(refused.get());
        } else {
            context.log().submit(record, pace, outcome);
        }
    }

    /** Tells those who follow the tablet's growth, before the writer hears. */
    private Completion<Outcome> noting(boolean posted, Tablet tablet, Completion<Outcome> next) {
        return new Completion<>() {
            @Override
            public void succeed(Outcome outcome) {
                if (outcome instanceof Outcome.Done) {
                    context.counters().increment(Counters.Count.APPENDS);
                    if (posted) {
                        posts.watchKeysOf(tablet);
                    }
                    mergeTrigger.checkSize(tablet);
                }
                next.succeed(outcome);
            }

            @Override
            public void fail(Throwable why) {
                next.fail(why);
            }
        };
    }
}
