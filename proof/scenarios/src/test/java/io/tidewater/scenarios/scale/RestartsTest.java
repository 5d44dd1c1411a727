package io.tidewater.scenarios.scale;

import static io.tidewater.scenarios.rig.Patience.fork;
import static io.tidewater.scenarios.rig.Patience.join;
import static io.tidewater.scenarios.rig.Patience.joinAll;
import static io.tidewater.scenarios.rig.Patience.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.client.Tidewater;
import io.tidewater.cluster.Member;
import io.tidewater.scenarios.rig.Patience;
import io.tidewater.scenarios.rig.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Owners that keep changing. A checkpoint that had to start again with each might never end. */
class RestartsTest {
    private static final Duration PERIOD = Duration.ofSeconds(Size.pick(3, 20));
    private static final int RESTARTS = Size.pick(3, 12);
    private static final int TABLES = Size.pick(6, 200);
    private static final int ROWS_A_BATCH = Size.pick(5, 50);
    private static final Duration FLUSH = Duration.ofMillis(200);
    private static final Duration GRACE = Duration.ofSeconds(30);

    /** Each table's checkpoints are on average half this far apart. */
    private static final int LONGEST_REST_MILLIS = Size.pick(1000, 4000);

    @TempDir
    Path dir;

    private final Histogram waitsMillis = new ConcurrentHistogram(2);
    private volatile boolean checkpointing = true;
    private volatile boolean writing = true;

    @Test
    void checkpointsKeepFinishingOnTheirFirstTicket() {
        try (var rig = new Rig(Size.cluster(dir, Map.of())).start()) {
            List<Feed> feeds = joinAll(IntStream.range(0, TABLES)
                    .mapToObj(i -> fork(() -> new Feed(rig.client(), "restarts.t" + i, i % 5 == 0 ? 4 : 1)))
                    .toList());
            var writers = feeds.stream().map(feed -> fork(() -> write(feed))).toList();
            var clients = new ArrayList<CompletableFuture<?>>();
            feeds.forEach(feed -> clients.add(fork(() -> checkpointAgainAndAgain(rig, feed))));

            // The restarts do not let up for the last checkpoints to finish.
            Instant due = Instant.now();
            Instant deadline = due.plus(PERIOD.multipliedBy(RESTARTS)).plus(Patience.LIMIT);
            int restarts = 0;
            while (restarts < RESTARTS || !clients.stream().allMatch(CompletableFuture::isDone)) {
                assertThat(Instant.now()).as("checkpoints are still waiting").isBefore(deadline);
                if (restarts < RESTARTS) {
                    clients.add(restartBetweenSealAndWatch(rig, feeds, restarts));
                } else {
                    restart(rig, restarts);
                }
                checkpointing = ++restarts < RESTARTS;
                due = due.plus(PERIOD);
                if (!Size.FULL) {
                    // On a busy test machine a start can outlast the short period, and no node would ever be up.
                    Patience.until(
                            "the node is back",
                            () -> rig.cluster().nodes().stream().allMatch(Rig::isReady));
                }
                sleep(Duration.between(Instant.now(), due));
            }
            clients.forEach(Patience::join);
            writing = false;
            joinAll(writers);

            Size.report(
                    "%d restarts, %d rows, %d checkpoints on their first ticket: p50 %d ms, p99 %d ms, max %d ms",
                    restarts,
                    feeds.stream().mapToLong(Feed::acknowledged).sum(),
                    waitsMillis.getTotalCount(),
                    waitsMillis.getValueAtPercentile(50),
                    waitsMillis.getValueAtPercentile(99),
                    waitsMillis.getMaxValue());
            if (Size.FULL) {
                assertThat(waitsMillis.getMaxValue()).isLessThan(PERIOD.toMillis());
            }
            feeds.forEach(Feed::assertEachRowAppearsOnce);
            rig.killAndVerify();
        }
    }

    private Feed write(Feed feed) {
        while (writing) {
            feed.append(ROWS_A_BATCH);
            sleep(FLUSH);
        }
        return feed;
    }

    private Feed checkpointAgainAndAgain(Rig rig, Feed feed) {
        do {
            sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(LONGEST_REST_MILLIS)));
            long owed = feed.acknowledged();
            long began = System.nanoTime();
            var tap = new Tap();
            try (Tidewater client = tap.connect(rig.urls())) {
                Receipt receipt = client.checkpoint(feed.table());
                waitsMillis.recordValue((System.nanoTime() - began) / 1_000_000);
                assertThat(tap.repeatedSeals()).isZero();
                assertThat(Receipt.reaches(receipt.published(), tap.firstTicket()))
                        .isTrue();
            }
            feed.assertBaseTableHolds(owed);
        } while (checkpointing);
        return feed;
    }

    /** Makes sure that tickets outlive their owner, which the clients above leave to chance. */
    private static CompletableFuture<?> restartBetweenSealAndWatch(Rig rig, List<Feed> feeds, int number) {
        List<Long> owed = feeds.stream().map(Feed::acknowledged).toList();
        List<Ticket> tickets = joinAll(feeds.stream()
                .map(feed -> fork(() -> rig.client().seal(feed.table())))
                .toList());
        restart(rig, number);
        return CompletableFuture.allOf(IntStream.range(0, feeds.size())
                .mapToObj(i -> fork(() -> {
                    Receipt receipt = rig.client().finish(tickets.get(i));
                    feeds.get(i).assertBaseTableHolds(owed.get(i));
                    return receipt;
                }))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Each node in turn, and by turns killed, killed with the loss of its disk, and asked to stop. */
    private static void restart(Rig rig, int number) {
        List<Member> nodes = rig.cluster().nodes();
        Member node = nodes.get(number % nodes.size());
        switch ((number + number / 3) % 3) {
            case 0 -> node.kill();
            case 1 -> node.wipe();
            default -> join(node.stop(GRACE));
        }
        node.start();
    }
}
