package io.tidewater.server.cache;

import io.tidewater.api.time.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the cache's calls to its disk on threads of its own. Nothing can end a call that hangs, so its caller goes on without
 * it, and the disk is left alone until it has answered. Thread-safe.
 */
final class DiskCalls {
    private static final Logger LOG = LoggerFactory.getLogger(DiskCalls.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration LOOK_AGAIN = Duration.ofMillis(250);
    private static final int THREADS = 32;

    /** A call that nobody waits for. */
    private static final class Begun {
        final long latestNanos = System.nanoTime() + PATIENCE.toNanos();
        final CompletableFuture<?> made;
        final Runnable giveUp;

        Begun(CompletableFuture<?> made, Runnable giveUp) {
            this.made = made;
            this.giveUp = giveUp;
        }
    }

    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("cache-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final Set<Begun> unanswered = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isWatching = new AtomicBoolean();
    private final AtomicInteger overdue = new AtomicInteger();

    DiskCalls() {
        // A thread inherits its maker's priority, so none is left to be made later by a worker.
        threads.prestartAllCoreThreads();
    }

    /** The call's result, or {@code otherwise} if the disk hangs. */
    <T> T get(Supplier<T> call, T otherwise) {
        return overdue.get() > 0 || threads.isShutdown()
                ? otherwise
                : await(CompletableFuture.supplyAsync(call, threads), otherwise);
    }

    /** The same, without waiting. */
    <T> CompletableFuture<T> begin(Supplier<T> call, T otherwise) {
        if (overdue.get() > 0 || threads.isShutdown()) {
            return Futures.completed(otherwise);
        }
        CompletableFuture<T> made = Futures.supplyAsync(call, threads);
        CompletableFuture<T> answer = Futures.pending();
        var begun = new Begun(made, () -> answer.complete(otherwise));
        unanswered.add(begun);
        watch();
        made.whenComplete((result, failure) -> {
            unanswered.remove(begun);
            if (failure != null) {
                LOG.warn("A call to the cache's disk failed", failure.getCause());
            }
            answer.complete(failure == null ? result : otherwise);
        });
        return answer;
    }

    /** One timer serves all calls. A timer for each would wake its thread twice a call, which takes longer than most reads. */
    private void watch() {
        if (!isWatching.getAndSet(true)) {
            CompletableFuture.delayedExecutor(LOOK_AGAIN.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(this::leaveOverdue);
        }
    }

    private void leaveOverdue() {
        isWatching.set(false);
        for (Begun begun : List.copyOf(unanswered)) {
            if (System.nanoTime() - begun.latestNanos < 0) {
                watch();
            } else if (unanswered.remove(begun)) {
                leave(begun.made);
                begun.giveUp.run();
            }
        }
    }

    /** For a call that must be made even if the disk hangs, though it is then not waited for. */
    void run(Runnable call) {
        CompletableFuture<Boolean> made =
                CompletableFuture.runAsync(call, threads).thenApply(_ -> true);
        if (overdue.get() == 0 && !threads.isShutdown()) {
            await(made, false);
        }
    }

    /** For a call that nobody waits for, however long it takes. */
    void start(Runnable call) {
        threads.execute(call);
    }

    /** Calls that were made before this still run. */
    void close() {
        threads.shutdown();
    }

    private void leave(CompletableFuture<?> call) {
        if (overdue.getAndIncrement() == 0) {
            LOG.warn(
                    "The cache's disk has not answered for {} s, so packs are read from the store until it does",
                    PATIENCE.toSeconds());
        }
        call.whenComplete((_, _) -> overdue.decrementAndGet());
    }

    private <T> T await(CompletableFuture<T> call, T otherwise) {
        try {
            return call.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            leave(call);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException e) {
            LOG.warn("A call to the cache's disk failed", e.getCause());
        }
        return otherwise;
    }
}
