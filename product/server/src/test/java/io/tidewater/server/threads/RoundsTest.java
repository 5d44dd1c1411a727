package io.tidewater.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RoundsTest {
    private final Queue<Runnable> wakings = new ArrayDeque<>();
    private final List<Integer> done = new ArrayList<>();

    @Test
    void tasksThatComeTogetherWakeOneThreadAndKeepTheirOrder() {
        var rounds = new Rounds(wakings::add, Duration.ofDays(1));
        IntStream.range(0, 5).forEach(task -> rounds.execute(() -> done.add(task)));

        assertThat(wakings).hasSize(1);
        wakings.remove().run();

        assertThat(done).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void theNextRoundTakesWhatWaitsBehindALongTask() {
        var rounds = new Rounds(wakings::add, Duration.ZERO);
        rounds.execute(() -> {
            wakings.remove().run();
            done.add(0);
        });
        rounds.execute(() -> done.add(1));

        wakings.remove().run();

        assertThat(done).containsExactly(1, 0);
    }

    @Test
    void noTaskIsLeftBehindWhenManyThreadsGiveThem() throws InterruptedException {
        var left = new CountDownLatch(4000);
        try (var threads = Executors.newFixedThreadPool(3)) {
            var rounds = new Rounds(threads, Duration.ofNanos(50_000));
            for (int giver = 0; giver < 4; giver++) {
                Thread.startVirtualThread(() -> IntStream.range(0, 1000).forEach(_ -> rounds.execute(left::countDown)));
            }
            left.await();
        }
        assertThat(left.getCount()).isZero();
    }
}
