package io.tidewater.core.merge;

import io.tidewater.api.wire.Reply.Progress;

/** Where a tablet's merge stands. It goes round these in order, once for each pass, until it has nothing left to do. */
sealed interface Stage {
    /** Before a pass is queued. It stays here only to wait after a failure. */
    record Between() implements Stage {}

    record Queued() implements Stage {}

    /** Its files are being made. */
    record Encoding(WorkerPool.Worker worker) implements Stage {}

    /** Only uploads and the commit remain. */
    record Committing(WorkerPool.Worker worker) implements Stage {}

    /** The tablet has no sealed generation left, or is no longer this node's to merge. */
    record Ended() implements Stage {}

    /** Gives {@code next}, or throws if it cannot follow this. */
    default Stage then(Stage next) {
        boolean follows = switch (this) {
            case Between _ -> next instanceof Queued || next instanceof Ended;
            case Queued _ -> next instanceof Encoding || next instanceof Ended;
            case Encoding _ -> next instanceof Committing || next instanceof Between;
            case Committing _ -> next instanceof Between;
            case Ended _ -> false;
        };
        if (!follows) {
            throw new IllegalStateException("a merge cannot go from " + this + " to " + next);
        }
        return next;
    }

    /** What a checkpoint is told, unless passes are failing. */
    default Progress.State shown() {
        return switch (this) {
            case Between _, Queued _ -> Progress.State.QUEUED;
            case Encoding _ -> Progress.State.RUNNING;
            case Committing _, Ended _ -> Progress.State.COMMITTING;
        };
    }
}
