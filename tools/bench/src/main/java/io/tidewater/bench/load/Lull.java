package io.tidewater.bench.load;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Keeps the comparing of what was read out of a burst, whose clients need the load's cores. Thread-safe. */
final class Lull {
    /** Clients may never stop coming, and what waits to be compared takes memory. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private final Semaphore turn = new Semaphore(1);
    private CompletableFuture<Void> noClients = CompletableFuture.completedFuture(null);
    private int clients;

    synchronized void clientCame() {
        if (clients++ == 0) {
            noClients = new CompletableFuture<>();
        }
    }

    synchronized void clientLeft() {
        if (--clients == 0) {
            noClients.complete(null);
        }
    }

    /** The same work, which first waits until no checkpoint client is at work, and then for its turn. */
    Runnable after(Runnable work) {
        return () -> {
            next().completeOnTimeout(null, LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            turn.acquireUninterruptibly();
            try {
                work.run();
            } finally {
                turn.release();
            }
        };
    }

    private synchronized CompletableFuture<Void> next() {
        return noClients.copy();
    }
}
