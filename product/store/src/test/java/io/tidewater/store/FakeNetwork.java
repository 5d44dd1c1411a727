package io.tidewater.store;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bucket on the far side of a network that deals each request a fate. */
final class FakeNetwork implements Bucket {
    /** A request takes effect at once or never, and its answer, or the failure in its place, comes after the delay. */
    record Fate(boolean lands, Duration delay, Optional<Exception> failure, Duration moves) {
        Fate(boolean lands, Duration delay, Optional<Exception> failure) {
            this(lands, delay, failure, Duration.ZERO);
        }

        /** Its bytes are seen to move for the first so many seconds. */
        Fate movingFor(long seconds) {
            return new Fate(lands, delay, failure, Duration.ofSeconds(seconds));
        }

        static final Duration NEVER = Duration.ofDays(1);
        static final Fate LOST = new Fate(false, NEVER, Optional.empty());
        static final Fate ANSWER_LOST = new Fate(true, NEVER, Optional.empty());
        static final Fate FAILS = new Fate(false, Duration.ofMillis(40), Optional.of(new IOException("500")));
        static final Fate LANDS_BUT_FAILS = new Fate(true, FAILS.delay(), FAILS.failure());

        static Fate answered(double millis) {
            return new Fate(true, Duration.ofNanos((long) (millis * 1e6)), Optional.empty());
        }

        static Fate throttled(double millis) {
            return new Fate(false, answered(millis).delay(), Optional.of(new ThrottledException()));
        }
    }

    private record Moving(VirtualScheduler clock, long untilNanos, long announcedBytes) implements Transfer.Progress {
        @Override
        public Duration quietFor() {
            return Duration.ofNanos(Math.max(0, clock.nanoTime() - untilNanos));
        }
    }

    final MemoryBucket bucket = new MemoryBucket();
    int cancelled;

    @Nullable
    String throttledPrefix;

    private final VirtualScheduler scheduler;
    private final Deque<Fate> scripted = new ArrayDeque<>();
    private Function<Boolean, Fate> usual = _ -> Fate.answered(40);

    FakeNetwork(VirtualScheduler scheduler) {
        this.scheduler = scheduler;
    }

    void next(Fate... fates) {
        scripted.addAll(List.of(fates));
    }

    /** The function is told whether the request writes. */
    void usually(Function<Boolean, Fate> fate) {
        usual = fate;
    }

    private <T> CompletableFuture<T> send(boolean writes, Supplier<CompletableFuture<T>> request) {
        Fate fate = scripted.isEmpty() ? usual.apply(writes) : scripted.remove();
        T answer = fate.lands() ? request.get().join() : null;
        long size =
                answer instanceof Optional<?> found && found.orElse(null) instanceof byte[] bytes ? bytes.length : 0;
        var reply = new Transfer<T>(
                new Moving(scheduler, scheduler.nanoTime() + fate.moves().toNanos(), size));
        scheduler.schedule(
                fate.delay(),
                () -> fate.failure().ifPresentOrElse(reply::completeExceptionally, () -> reply.complete(answer)));
        reply.whenComplete((_, _) -> cancelled += reply.isCancelled() ? 1 : 0);
        return reply;
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        if (throttledPrefix != null && key.startsWith(throttledPrefix)) {
            scripted.addFirst(Fate.throttled(40));
        }
        return send(true, () -> bucket.put(key, bytes));
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        return send(true, () -> bucket.putIfAbsent(key, bytes));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return send(false, () -> bucket.get(key));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        return send(false, () -> bucket.getRange(key, offset, length));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        return send(false, () -> bucket.list(prefix, startAfter));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return send(true, () -> bucket.delete(keys));
    }

    @Override
    public String locationOf(String key) {
        return bucket.locationOf(key);
    }
}
