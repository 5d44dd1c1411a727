package io.tidewater.core.loss;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.log.LogState;
import io.tidewater.core.log.LossGuard;
import io.tidewater.core.log.LossGuard.Finding;
import io.tidewater.core.log.Replay;
import io.tidewater.core.log.Takeover;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a takeover from serving a log that has lost its newest objects, or a shard whose split a loss has undone. Either replays
 * like a sound one, so the evidence comes from outside the log: the {@link HighWaterMarks}, and the ancestors' logs. Runs on the loop.
 */
final class TakeoverChecks<S extends LogState> implements LossGuard.OfTakeover<S> {
    /** A replay that takes longer may be waiting for a bucket that is down. */
    private static final Duration STUCK = Duration.ofSeconds(2);

    private final Scheduler loop;
    private final HighWaterMarks highWater;
    private final Replay<S> replay;
    private final ShardId shard;
    private final Ancestry<S> ancestry;
    private final CompletableFuture<Boolean> marksRead;

    /** The same, but without the bucket in which the log began, if that is down. */
    private final CompletableFuture<Boolean> marksSettled;

    /** How far the log was known to have reached before the present replay began, once a replay has fallen short. */
    private long owed;

    TakeoverChecks(Environment env, HighWaterMarks highWater, Replay<S> replay, ShardId shard) {
        this.loop = env.loop();
        this.highWater = highWater;
        this.replay = replay;
        this.shard = shard;
        this.ancestry = new Ancestry<>(env, highWater, replay, shard);
        HighWaterMarks.Reading marks = highWater.findMarks(shard);
        this.marksRead = marks.await(true);
        this.marksSettled = marks.await(false);
    }

    @Override
    public CompletableFuture<Finding<S>> checkReplay(CompletableFuture<Replay.Result<S>> replaying) {
        CompletableFuture<Replay.Result<S>> replayed = replaying
                .handle((result, failure) ->
                        failure != null || ancestry.needsFirstBucket(result) ? marksRead : marksSettled)
                .thenCompose(read -> read)
                .thenCompose(_ -> ancestry.unlessOutlived(replaying));
        CompletableFuture<Finding<S>> finding = Futures.pending();
        Scheduler.Timer stuck = loop.schedule(STUCK, () -> {
            if (!replayed.isDone()) {
                ancestry.hasDescendant().thenAccept(split -> {
                    if (split && !replayed.isDone()) {
                        finding.complete(new Finding.GiveUp<>(new Takeover.FoundSplit<S>()));
                    }
                });
            }
        });
        loop.resume(replayed).whenComplete((result, failure) -> {
            stuck.cancel();
            if (!finding.isDone()) {
                (failure == null ? readTraces(result) : explain(failure)).whenComplete((value, thrown) -> {
                    if (thrown == null) {
                        finding.complete(value);
                    } else {
                        finding.completeExceptionally(thrown);
                    }
                });
            }
        });
        return finding;
    }

    @Override
    public CompletableFuture<Finding<S>> checkLength(Replay.Result<S> replayed) {
        S state = replayed.state();
        if (owed == 0 && state.position() < highWater.reached(shard)) {
            // Usually the replay is only older than the news.
            owed = highWater.reached(shard);
            return startOver(replayed);
        }
        if (state.position() < owed) {
            return loop.resume(replay.isOvertaken(replayed))
                    .thenCompose(overtaken -> overtaken ? startOver(replayed) : refuse(state));
        }
        return goOn(replayed);
    }

    /**
     * A claim also lands in a log that has just been wound back, and in the empty folder of a child whose split that has
     * undone, where no snapshot overtakes it. So the log and a child's descent are judged again, by what is read after the claim.
     */
    @Override
    public CompletableFuture<Finding<S>> checkClaim(Replay.Result<S> claimed) {
        CompletableFuture<Boolean> founded = replay.isFounded(claimed);
        CompletableFuture<Void> splits = ancestry.requireSplits(claimed);
        return loop.resume(founded).thenCompose(stands -> stands ? checkDescent(claimed, splits) : startOver(claimed));
    }

    @Override
    public void won(S state) {
        highWater.vouchFor(shard, state.position());
    }

    private CompletableFuture<Finding<S>> checkDescent(Replay.Result<S> claimed, CompletableFuture<Void> splits) {
        return loop.resume(splits.thenCompose(_ -> ancestry.unlessOutlived(Futures.completed(claimed))))
                .handle((checked, failure) -> {
                    if (failure != null) {
                        return explain(failure);
                    }
                    return checked.equals(claimed) ? goOn(claimed) : readTraces(checked);
                })
                .thenCompose(finding -> finding);
    }

    /** A log that is empty may be new, or may have been lost whole. The shard's uploads and children tell which. */
    private CompletableFuture<Finding<S>> readTraces(Replay.Result<S> replayed) {
        S state = replayed.state();
        boolean seemsNew = state.position() == replayed.snapshotPosition()
                && (state.position() == 0 || replayed.inherited() != null);
        return seemsNew
                ? loop.resume(highWater.readTraces(shard, state.position(), state.epoch()))
                        .thenCompose(_ -> goOn(replayed))
                : goOn(replayed);
    }

    /** Passes the failure on, unless the shard turns out not to exist yet, or to have split. */
    private CompletableFuture<Finding<S>> explain(Throwable failure) {
        TidewaterException cause = TidewaterException.from(failure);
        if (cause instanceof Replay.Unsplit unsplit) {
            return giveUp(new Takeover.FoundNoSplit<S>(unsplit.ancestor));
        }
        CompletableFuture<Boolean> split =
                cause.code().retryable() ? ancestry.hasDescendant() : Futures.completed(false);
        return split.thenCompose(found -> found ? giveUp(new Takeover.FoundSplit<S>()) : Futures.failed(failure));
    }

    /** Serving a short log would pass the loss off as a shorter history, and overwrite the heartbeats that show otherwise. */
    private CompletableFuture<Finding<S>> refuse(S state) {
        return loop.resume(highWater.keep(shard.name(), owed)).thenApply(_ -> {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "the log in " + state.folder().log() + " ends at position " + state.position()
                            + ", but had reached " + owed + ". " + LossGuard.ADVICE);
        });
    }

    private CompletableFuture<Finding<S>> goOn(Replay.Result<S> replayed) {
        return Futures.completed(new Finding.GoOn<>(replayed));
    }

    private CompletableFuture<Finding<S>> startOver(Replay.Result<S> replayed) {
        return Futures.completed(new Finding.StartOver<>(replayed));
    }

    private CompletableFuture<Finding<S>> giveUp(Takeover.Outcome<S> outcome) {
        return Futures.completed(new Finding.GiveUp<>(outcome));
    }
}
