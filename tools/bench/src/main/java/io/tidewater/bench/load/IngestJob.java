package io.tidewater.bench.load;

import io.tidewater.bench.history.AckLog;
import io.tidewater.bench.plan.Flushes;
import io.tidewater.bench.plan.Job;
import io.tidewater.bench.plan.Job.Outage;
import io.tidewater.client.Tidewater;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Plays one job: flushes on schedule through a client of its own, and vanishes and returns as planned. */
final class IngestJob {
    /** Jobs wake together, since waking a thread for each costs more than making its rows. Waits include the delay. */
    private static final long WAKE_MICROS = 2_000;

    private final Job job;
    private final Stage stage;
    private final List<Feed> feeds = new ArrayList<>();
    private Tidewater client;
    private int flush;

    /** A job whose streams are open, in the order of the plan. */
    record Ready(Job job, Tidewater client, List<StreamWriter> writers) {}

    IngestJob(Ready ready, Stage stage) {
        this.job = ready.job();
        this.stage = stage;
        this.client = ready.client();
        for (int i = 0; i < job.streams().size(); i++) {
            feeds.add(new Feed(job.streams().get(i), job.maxBatchRows(), stage));
            feeds.get(i)
                    .attach(CompletableFuture.completedFuture(ready.writers().get(i)), 0);
        }
    }

    /** Returns when every stream has ended. */
    void run() throws InterruptedException, ExecutionException {
        try {
            long epoch = 0;
            for (Outage outage : job.outages()) {
                if (outage.fromMicros() <= job.flushes().endMicros()) {
                    flushUpTo(job.flushes().firstAtOrAfter(outage.fromMicros()));
                    sitOut(outage, ++epoch);
                }
            }
            flushUpTo(job.flushes().count());
            for (Feed feed : feeds) {
                feed.ended().get();
            }
        } finally {
            vanish();
        }
    }

    List<AckLog> acks() {
        return feeds.stream().map(Feed::acks).toList();
    }

    private void flushUpTo(int end) throws InterruptedException {
        Flushes flushes = job.flushes();
        for (; flush < end; flush++) {
            stage.clock().sleepUntil(Math.ceilDiv(flushes.timeOf(flush), WAKE_MICROS) * WAKE_MICROS);
            stage.starting(flushes.timeOf(flush));
            feeds.forEach(feed -> feed.fallDue(flush + 1));
        }
    }

    /** The rising epoch keeps a late open from an earlier life from fencing this one. */
    private void sitOut(Outage outage, long epoch) throws InterruptedException {
        stage.clock().sleepUntil(outage.fromMicros());
        vanish();
        stage.clock().sleepUntil(outage.untilMicros());
        client = stage.dataset().access().connect(job.number());
        flush = job.flushes().firstAtOrAfter(outage.untilMicros());
        StreamOptions options = StreamOptions.defaults().withEpoch(epoch);
        for (Feed feed : feeds) {
            var table = stage.dataset().nameOf(feed.stream().table());
            feed.fallDue(flush);
            feed.attach(client.async().streams().open(table, feed.stream().name(), options), outage.replayFromMicros());
        }
    }

    private void vanish() {
        feeds.forEach(Feed::detach);
        client.close();
    }
}
