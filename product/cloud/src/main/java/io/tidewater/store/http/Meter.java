package io.tidewater.store.http;

import io.tidewater.store.Transfer;
import java.time.Duration;

/** What a {@link Connection} has seen of one exchange. Written on the connection's loop. */
final class Meter implements Transfer.Progress {
    private volatile long movedNanos = System.nanoTime();
    private volatile long announcedBytes;

    void movedAt(long nanos) {
        movedNanos = nanos;
    }

    void announce(long bytes) {
        announcedBytes = bytes;
    }

    @Override
    public Duration quietFor() {
        return Duration.ofNanos(System.nanoTime() - movedNanos);
    }

    @Override
    public long announcedBytes() {
        return announcedBytes;
    }
}
