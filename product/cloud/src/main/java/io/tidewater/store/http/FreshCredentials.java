package io.tidewater.store.http;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Credentials that a request never waits for. A provider may call a token service or run a program when it is asked, and providers
 * renew minutes before an expiry, so the last answer serves while another thread asks again. Thread-safe.
 */
public final class FreshCredentials<T> {
    public static final Duration USUAL_INTERVAL = Duration.ofSeconds(10);

    private final Supplier<T> provider;
    private final long intervalNanos;
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile T held;
    private volatile long askedNanos = System.nanoTime();

    /** Blocks for the first answer, and throws if there is none. */
    public FreshCredentials(Supplier<T> provider, Duration interval) {
        this.provider = provider;
        this.intervalNanos = interval.toNanos();
        this.held = provider.get();
    }

    public T current() {
        if (System.nanoTime() - askedNanos >= intervalNanos && asking.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::ask);
        }
        return held;
    }

    private void ask() {
        try {
            held = provider.get();
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(FreshCredentials.class)
                    .warn("Cannot renew the store's credentials, so the last ones stay in use: {}", e.getMessage());
        } finally {
            askedNanos = System.nanoTime();
            asking.set(false);
        }
    }
}
