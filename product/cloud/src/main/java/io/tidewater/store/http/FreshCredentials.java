package io.tidewater.store.http;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * Credentials that a request never waits for. A provider may call STS or run a program when it is asked, and providers
 * renew minutes before an expiry, so the last answer serves while another thread asks again. Thread-safe.
 */
public final class FreshCredentials {
    private final AwsCredentialsProvider provider;
    private final long intervalNanos;
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile AwsCredentials held;
    private volatile long askedNanos = System.nanoTime();

    /** Blocks for the first answer, and throws if there is none. */
    public FreshCredentials(AwsCredentialsProvider provider, Duration interval) {
        this.provider = provider;
        this.intervalNanos = interval.toNanos();
        this.held = provider.resolveCredentials();
    }

    public AwsCredentials current() {
        if (System.nanoTime() - askedNanos >= intervalNanos && asking.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::ask);
        }
        return held;
    }

    private void ask() {
        try {
            held = provider.resolveCredentials();
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(FreshCredentials.class)
                    .warn("Cannot renew the store's credentials, so the last ones stay in use: {}", e.getMessage());
        } finally {
            askedNanos = System.nanoTime();
            asking.set(false);
        }
    }
}
