package io.tidewater.core.shard.maintenance;

import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Removal;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One removal of rows from one table, which the {@link Maintainer} works off in rounds. It is not stored: a new owner starts again
 * when it is asked to, and finds less to do. Runs on the loop.
 */
public final class RemovalJob {
    final Supplier<Removal> removal;
    final BooleanSupplier wanted;
    final @Nullable String cut;

    /** The commit that drops the doomed files, if the rounds only split them. */
    final @Nullable Supplier<CompletableFuture<Void>> commit;

    final CompletableFuture<Long> outcome = Futures.pending();
    long rows;
    boolean begun;
    boolean committing;

    @Nullable
    String cause;

    private RemovalJob(
            Supplier<Removal> removal,
            BooleanSupplier wanted,
            @Nullable String cut,
            @Nullable Supplier<CompletableFuture<Void>> commit) {
        this.removal = removal;
        this.wanted = wanted;
        this.cut = cut;
        this.commit = commit;
    }

    /**
     * Each round drops what it has split.
     *
     * @param removal is asked as each round begins
     * @param wanted is asked then too, between its steps, and before it is published
     * @param cut counts the rows, if there is one
     */
    public static RemovalJob stepwise(Supplier<Removal> removal, BooleanSupplier wanted, @Nullable String cut) {
        return new RemovalJob(removal, wanted, cut, null);
    }

    /** No other round of the table comes between its first and the commit's end, so nothing joins the files again. */
    public static RemovalJob before(Supplier<CompletableFuture<Void>> commit, Removal removal, BooleanSupplier wanted) {
        return new RemovalJob(() -> removal, wanted, null, commit);
    }

    /** The rows that its rounds removed. It is cancelled once the job is no longer wanted. */
    public CompletableFuture<Long> outcome() {
        return outcome;
    }

    /** Why its last round failed, if that is being tried again. */
    public @Nullable String cause() {
        return cause;
    }

    /** Whether it is a delete's or a commit's, and not retention's. */
    boolean hasCaller() {
        return cut != null || commit != null;
    }

    boolean drops() {
        return commit == null;
    }
}
