package io.tidewater.cli.backup;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.cli.command.Unfinished;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import io.tidewater.core.format.Levels;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.copy.IcebergCopier;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.Bucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StoreProbe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/** The threads of one backup or restore, and the showing of its progress. */
final class Job implements AutoCloseable {
    private static final Duration BETWEEN_DRAWS = Duration.ofMillis(200);

    /** For a log, where each report is a line of its own. */
    private static final Duration BETWEEN_LINES = Duration.ofSeconds(10);

    private final Terminal terminal;
    private final ThreadScheduler loop;
    private final long beganNanos = System.nanoTime();

    Job(Terminal terminal) {
        this.terminal = terminal;
        this.loop = new ThreadScheduler("copy", thrown -> terminal.note("error: " + thrown));
    }

    ObjectStore storeOn(Bucket bucket) {
        return new RetryingStore(bucket, loop);
    }

    /** The same for a bucket that is to be written, after a first request that tells a wrong name or key from an outage. */
    ObjectStore reach(Bucket bucket) {
        var blocking = new BlockingBucket(bucket);
        blocking.requireSupportedKind();
        blocking.firstKeys(StoreProbe.KEY);
        return storeOn(bucket);
    }

    Workshop workshop(ObjectStore store) {
        Executor pool = ForkJoinPool.commonPool();
        return new Workshop(
                loop,
                pool,
                IcebergLake.forOneCommand(store, Levels.NEWEST),
                new IcebergCopier(pool),
                Runtime.getRuntime().maxMemory());
    }

    <T> T await(Workshop shop, CompletableFuture<T> work) {
        Duration pause = terminal.watched().err() ? BETWEEN_DRAWS : BETWEEN_LINES;
        CompletableFuture<Boolean> ended = work.handle((_, _) -> true);
        while (!ended.copy()
                .completeOnTimeout(false, pause.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            String line = Words.counted(shop.progress().tables(), "table") + " done, " + written(shop);
            if (terminal.watched().err()) {
                terminal.progress(line);
            } else {
                terminal.note(line);
            }
        }
        try {
            return Futures.await(work);
        } catch (TidewaterException failure) {
            throw failure.code().retryable()
                    ? new Unfinished(failure.getMessage() + ". What has been copied serves the next run")
                    : failure;
        }
    }

    String written(Workshop shop) {
        Workshop.Progress progress = shop.progress();
        return "%s (%s) written in %s"
                .formatted(
                        Words.counted(progress.objects(), "object"),
                        Units.size(progress.bytes()),
                        Units.duration(Duration.ofNanos(System.nanoTime() - beganNanos)));
    }

    @Override
    public void close() {
        loop.close();
    }
}
