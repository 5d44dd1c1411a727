package io.tidewater.store.azure;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** The user delegation key with which a process that has only tokens signs URLs. Nobody waits for one. Thread-safe. */
final class DelegatedKeys {
    /** Azure gives seven days at most. */
    static final Duration LIFE = Duration.ofDays(7).minusHours(1);

    private static final Duration RENEWAL = Duration.ofHours(1);
    private static final Duration RETRY = Duration.ofSeconds(30);

    private final Supplier<CompletableFuture<UrlKey>> request;
    private final AtomicBoolean warned = new AtomicBoolean();
    private volatile Optional<UrlKey> held = Optional.empty();
    private volatile CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long dueNanos = System.nanoTime();

    DelegatedKeys(Supplier<CompletableFuture<UrlKey>> request) {
        this.request = request;
    }

    /** Nothing until the store has given the first. */
    Optional<UrlKey> current() {
        if (takeTurn()) {
            asking = request.get()
                    .orTimeout(RETRY.toSeconds(), TimeUnit.SECONDS)
                    .whenComplete((key, failure) -> {
                        if (failure == null) {
                            keep(key);
                        } else if (!warned.getAndSet(true)) {
                            LoggerFactory.getLogger(DelegatedKeys.class)
                                    .warn(
                                            "Cannot get a key that signs URLs, so scans pass files through this node. It needs the role Storage Blob Delegator on the account: {}",
                                            failure.getMessage());
                        }
                    });
        }
        return held;
    }

    /** Completes once the last request has ended, however it did. */
    CompletableFuture<?> settled() {
        return asking.handle((_, _) -> true);
    }

    private synchronized boolean takeTurn() {
        if (System.nanoTime() - dueNanos < 0) {
            return false;
        }
        dueNanos = System.nanoTime() + RETRY.toNanos();
        return true;
    }

    private synchronized void keep(UrlKey key) {
        held = Optional.of(key);
        warned.set(false);
        dueNanos = System.nanoTime() + RENEWAL.toNanos();
    }
}
