package io.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final List<Integer> answered = new ArrayList<>();
    private long now;
    private final HandshakeQueue queue = new HandshakeQueue(turns::add, () -> now);

    @Test
    void connectionsWaitUntilTheNodeServesAndThenGoInOrder() {
        queue.execute(() -> answered.add(1));
        queue.execute(() -> answered.add(2));
        assertThat(turns).isEmpty();
        now += Duration.ofSeconds(4).toNanos();

        queue.open();
        queue.execute(() -> answered.add(3));
        turns.forEach(Runnable::run);

        assertThat(answered).containsExactly(1, 2, 3);
    }

    @Test
    void peersAreAnsweredWhileClientsWaitAndLaterAheadOfThem() {
        queue.execute(() -> answered.add(3));
        queue.executeForPeer(() -> answered.add(1));
        queue.openToPeers();
        queue.help();
        assertThat(answered).containsExactly(1);

        queue.open();
        queue.executeForPeer(() -> answered.add(2));
        turns.forEach(Runnable::run);

        assertThat(answered).containsExactly(1, 2, 3);
    }

    @Test
    void atTwiceWhatItCanSignItsWorkGoesToClientsThatAreStillWaiting() {
        queue.open();
        List<Duration> waits = new ArrayList<>();
        for (int turn = 0; turn < 600; turn++) {
            long arrived = now;
            queue.execute(() -> waits.add(Duration.ofNanos(now - arrived)));
            queue.execute(() -> waits.add(Duration.ofNanos(now - arrived)));
            turns.remove().run();
            now += Duration.ofMillis(100).toNanos();
        }

        assertThat(waits).hasSize(600).allMatch(wait -> wait.toSeconds() < 5);
    }

    @Test
    void aHelperAnswersOnlyAFewAndNoneIsAnsweredTwice() {
        List<Integer> all =
                IntStream.range(0, 3 * HandshakeQueue.HELPED_AT_ONCE).boxed().toList();
        all.forEach(number -> queue.execute(() -> answered.add(number)));
        queue.help();
        assertThat(answered).isEmpty();

        queue.open();
        queue.help();
        assertThat(answered).hasSize(HandshakeQueue.HELPED_AT_ONCE);

        turns.forEach(Runnable::run);
        assertThat(answered).isEqualTo(all);
    }

    @Test
    void itIsBounded() {
        for (int i = 0; i < HandshakeQueue.MOST_WAITING; i++) {
            queue.execute(() -> {});
        }
        assertThatThrownBy(() -> queue.execute(() -> {})).isInstanceOf(RejectedExecutionException.class);
    }
}
