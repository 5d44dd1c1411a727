package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the bytes of the large uploads, mostly packs, that are on their way to one bucket. A link is shared out by
 * connection, so each of them takes as much of it as a log write does. Log writes and small files do not wait here, and a
 * checkpoint's large file is due before a pack. Runs on the scheduler.
 */
final class LargeUploads {
    static final long LEAST_BYTES = 256 << 10;

    private static final long MOST_BYTES = 128 << 20;

    /** While writes take longer than this, no more is sent than the bucket has been seen to take in a few seconds. */
    private static final Duration LATE = Duration.ofMillis(500);

    /** Writes may also be late because some uploads hang, and the others must not wait for those. */
    private static final long ONE_MORE_NANOS = Duration.ofSeconds(2).toNanos();

    private static final Duration LOOK_AGAIN = Duration.ofMillis(200);

    private record Upload(long sizeBytes, CompletableFuture<?> result, Runnable start) {}

    private final Scheduler scheduler;
    private final WritePace pace;
    private final DueQueue<Upload> waiting = new DueQueue<>();
    private long bytes;
    private long startedNanos;
    private boolean looksAgain;

    LargeUploads(Scheduler scheduler, WritePace pace) {
        this.scheduler = scheduler;
        this.pace = pace;
    }

    /** Runs {@code start} in the upload's turn. Its bytes count until {@code result} is done. */
    void admit(long sizeBytes, Due due, double share, CompletableFuture<?> result, Runnable start) {
        waiting.add(new Upload(sizeBytes, result, start), due, share);
        advance();
    }

    private void advance() {
        while (!waiting.isEmpty() && (waiting.first().result().isDone() || hasRoomFor(waiting.first()))) {
            Upload upload = waiting.take(scheduler.nanoTime());
            if (!upload.result().isDone()) {
                start(upload);
            }
        }
        if (!waiting.isEmpty() && !looksAgain) {
            looksAgain = true;
            scheduler.schedule(LOOK_AGAIN, () -> {
                looksAgain = false;
                advance();
            });
        }
    }

    private void start(Upload upload) {
        bytes += upload.sizeBytes();
        startedNanos = scheduler.nanoTime();
        upload.result()
                .whenCompleteAsync(
                        (_, _) -> {
                            bytes -= upload.sizeBytes();
                            advance();
                        },
                        scheduler);
        upload.start().run();
    }

    private boolean hasRoomFor(Upload upload) {
        long wanted = bytes + upload.sizeBytes();
        if (bytes == 0 || wanted > MOST_BYTES) {
            return bytes == 0;
        }
        return pace.delay().orElse(Duration.ZERO).compareTo(LATE) < 0
                || wanted <= 2 * pace.recentBytes()
                || scheduler.nanoTime() - startedNanos > ONE_MORE_NANOS;
    }
}
