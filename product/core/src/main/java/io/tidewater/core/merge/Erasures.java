package io.tidewater.core.merge;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.port.Erasure;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deletes and expiries that a shard's tables are waiting for. A table takes them one at a time, in order. None is
 * stored: a new owner starts again when it is asked, and finds less to do. Runs on the loop.
 */
public final class Erasures {
    /** A delete stops once its client has been away for this long. Between two of its calls it is away for a round trip. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** One delete or expiry of one table. */
    public final class Job {
        final Erasure erasure;
        private final Tablet home;
        private final BooleanSupplier stillApplies;
        Erasure.Progress progress = Erasure.Progress.NOT_BEGUN;

        @Nullable
        String cause;

        /** Why it can never finish. */
        private @Nullable TidewaterException refusal;

        private int callers;
        private long leftAtNanos;

        private Job(Tablet home, Erasure erasure, BooleanSupplier stillApplies) {
            this.home = home;
            this.erasure = erasure;
            this.stillApplies = stillApplies;
            this.leftAtNanos = loop.nanoTime();
        }

        /** Keeps the job going until it is over, the condition holds, or the caller completes the future. */
        public CompletableFuture<Void> await(BooleanSupplier enough) {
            callers++;
            CompletableFuture<Void> woken = waiters.until(home, () -> isOver() || enough.getAsBoolean());
            woken.whenComplete((_, _) -> {
                callers--;
                leftAtNanos = loop.nanoTime();
            });
            wanted.accept(home);
            return woken;
        }

        public boolean isDone() {
            return progress.isDone();
        }

        public long erasedRows() {
            return progress.erasedRows();
        }

        /** Why its last round failed. */
        public @Nullable String cause() {
            return cause;
        }

        public void requireViable() {
            if (refusal != null) {
                throw refusal;
            }
        }

        private boolean isOver() {
            return isDone() || refusal != null;
        }

        private boolean isAbandoned() {
            return callers == 0 && (erasure.id() == null || loop.nanoTime() - leftAtNanos > PATIENCE.toNanos());
        }
    }

    private final Scheduler loop;
    private final Waiters waiters;
    private final Consumer<Tablet> wanted;
    private final Map<Tablet, SequencedMap<Object, Job>> jobs = new HashMap<>();

    /** @param wanted is told of a table that may need a round */
    Erasures(Scheduler loop, Waiters waiters, Consumer<Tablet> wanted) {
        this.wanted = wanted;
        this.loop = loop;
        this.waiters = waiters;
    }

    public @Nullable Job find(Tablet home, Object key) {
        SequencedMap<Object, Job> line = jobs.get(home);
        return line == null ? null : line.get(key);
    }

    /** The job with this key, which is new unless there is one. It lasts while somebody awaits it. */
    public Job add(Tablet home, Object key, Erasure erasure, BooleanSupplier stillApplies) {
        // No patrol comes to a table that has been removed, and a job outlasts its last caller.
        jobs.keySet().removeIf(Tablet::isDropped);
        return jobs.computeIfAbsent(home, _ -> new LinkedHashMap<>())
                .computeIfAbsent(key, _ -> new Job(home, erasure, stillApplies));
    }

    /** The job that the table's next round must carry. Once begun it stays first until it is over or forgotten. */
    @Nullable
    Job current(Tablet home) {
        SequencedMap<Object, Job> line = jobs.isEmpty() ? null : jobs.get(home);
        if (line == null) {
            return null;
        }
        line.values().removeIf(job -> job.isAbandoned() || home.isDropped());
        if (line.isEmpty()) {
            jobs.remove(home);
        }
        Job first =
                line.values().stream().filter(job -> !job.isOver()).findFirst().orElse(null);
        if (first == null || (first.stillApplies.getAsBoolean() && hasColumnsOf(home, first.erasure))) {
            return first;
        }
        first.refusal = new TidewaterException(
                ErrorCode.SCHEMA_CONFLICT,
                "a column that the filter reads was changed during the delete from "
                        + home.ref().table() + ", after " + first.progress.erasedRows() + " rows: run it again");
        // Not at once, since whoever is woken may ask for more.
        loop.execute(() -> waiters.changed(home));
        return current(home);
    }

    private static boolean hasColumnsOf(Tablet home, Erasure erasure) {
        return home.definition().schema().fields().containsAll(erasure.rows().fields());
    }
}
