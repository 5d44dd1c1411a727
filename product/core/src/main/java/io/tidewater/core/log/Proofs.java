package io.tidewater.core.log;

import io.tidewater.api.time.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The requests that wait for proof that this node still owns a shard (rule R6). Either a write or a read proves it, but only one that
 * was sent after they came. So those that come between two such sendings form a group, and share whichever is next. Runs on the loop.
 */
final class Proofs {
    private static final class Group {
        /** The first that had not been sent when they came. */
        final long position;

        final CompletableFuture<Void> proven = Futures.pending();
        boolean isRead;

        Group(long position) {
            this.position = position;
        }
    }

    private final List<Group> groups = new ArrayList<>();
    private boolean reading;

    CompletableFuture<Void> await(long nextUnsent) {
        if (groups.isEmpty() || groups.getLast().isRead || groups.getLast().position != nextUnsent) {
            groups.add(new Group(nextUnsent));
        }
        // A copy, because a caller that goes away cancels its future.
        return groups.getLast().proven.copy();
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    /** Whether the caller is to send a read now. That then stands for all who are waiting. */
    boolean beginRead() {
        if (reading || groups.isEmpty() || groups.getLast().isRead) {
            return false;
        }
        reading = true;
        groups.forEach(group -> group.isRead = true);
        return true;
    }

    void endRead(boolean proves) {
        reading = false;
        if (proves) {
            take(group -> group.isRead).forEach(group -> group.proven.complete(null));
        } else {
            groups.forEach(group -> group.isRead = false);
        }
    }

    void counted(long position) {
        if (!groups.isEmpty()) {
            take(group -> group.position <= position).forEach(group -> group.proven.complete(null));
        }
    }

    void fail(Throwable cause) {
        take(_ -> true).forEach(group -> group.proven.completeExceptionally(cause));
    }

    /** They leave the list before they are told, since their next step may ask again. */
    private List<Group> take(Predicate<Group> which) {
        List<Group> taken = groups.stream().filter(which).toList();
        groups.removeAll(taken);
        return taken;
    }
}
