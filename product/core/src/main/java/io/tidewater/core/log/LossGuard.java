package io.tidewater.core.log;

import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.snapshot.Snapshot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The checks for a store that has lost objects after confirming them. The log's own steps are right on a store that keeps its
 * promises, and only ask here whether they may go on. The checks themselves are in {@code core.loss}, which this package cannot see.
 */
public interface LossGuard {
    /** What an operator is told to do about a loss. */
    String ADVICE =
            "If the bucket was wound back, or is a copy, make a new cluster from it with `tidewater restore`. Otherwise put"
                    + " the missing objects back, or stop every node and run `tidewater accept-loss`";

    /** Starts the checks for one takeover. Their first reads run beside its replay. */
    <S extends LogState> OfTakeover<S> beginTakeover(ShardId shard, Replay<S> replay);

    /** Starts the checks for one segment's writes. The state ends with the link to that segment. */
    OfSegment beginSegment(LogState state);

    /** Fails unless the log still holds what the snapshot stands for. Storing the snapshot would otherwise hide the loss. */
    CompletableFuture<?> beforeSnapshot(Snapshot snapshot);

    /** Fails unless the snapshot at this position is still in its folder. Other folders may be trimmed only if it is. */
    CompletableFuture<?> beforeTrimmingElsewhere(LogFolder folder, long position);

    /** Whether what was written at this time may have come into the store by a copy, for all that this node has seen. */
    boolean mayBeCopied(long writtenAtMillis);

    /** What a check tells a takeover to do next. */
    sealed interface Finding<S> {
        /** Go on from this replay. It differs from the one that was checked if a loss has made that one obsolete. */
        record GoOn<S>(Replay.Result<S> replayed) implements Finding<S> {}

        /** Read the log again, since this replay may be out of date. */
        record StartOver<S>(Replay.Result<S> replayed) implements Finding<S> {}

        /** There is no such shard to take. */
        record GiveUp<S>(Takeover.Outcome<S> outcome) implements Finding<S> {}
    }

    /** The checks of one takeover. Each is called on the loop and completes there. A loss fails it as {@code corrupt}. */
    interface OfTakeover<S> {
        /** Waits for the replay, and checks that the shard which it describes exists. */
        CompletableFuture<Finding<S>> checkReplay(CompletableFuture<Replay.Result<S>> replaying);

        /** Checks that the log is as long as it is known to have been. It usually needs no request. */
        CompletableFuture<Finding<S>> checkLength(Replay.Result<S> replayed);

        /** Checks that the store still has what the claim at the replay's end was built on. */
        CompletableFuture<Finding<S>> checkClaim(Replay.Result<S> claimed);

        /** Notes that the shard is about to be served from this state. */
        void won(S state);
    }

    /** The checks of one segment. They run on the loop, one at a time. */
    interface OfSegment {
        /** A write that has taken this long since its check began is checked again. */
        Duration INTERVAL = Duration.ofSeconds(1);

        /** Takes in the segment's next object. */
        void stored(LogObject object, byte[] bytes);

        /**
         * Fails as {@link BrokenLog} if the next object would not follow on. Any other failure may pass. Completes on the loop.
         *
         * @param counted the last position that had counted when the newest write that waits for this check was sent
         */
        CompletableFuture<Void> check(long counted);
    }
}
