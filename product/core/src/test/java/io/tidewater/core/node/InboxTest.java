package io.tidewater.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxTest {
    private final ManualLoop loop = new ManualLoop();
    private final Inbox inbox = new Inbox(loop);
    private final List<Integer> taken = new ArrayList<>();
    private int sent;
    private long longestWaitMillis;

    @Test
    void aFewAppendsWaitThreeMillisecondsAtMost() {
        for (int i = 0; i < 100; i++) {
            append(3);
            loop.advance(7);
        }

        assertAllTakenInOrder();
        assertThat(longestWaitMillis).isEqualTo(3);
    }

    @Test
    void aCrowdIsLookedAtEveryTwentyMillisecondsUntilItEnds() {
        crowd();
        int wakeUps = loop.wakeUps;
        crowd();
        assertThat(loop.wakeUps - wakeUps).isEqualTo(10);
        assertThat(longestWaitMillis).isEqualTo(20);

        loop.advance(100);
        assertThat(loop.tasks).as("timers once it is quiet").isEmpty();
        append(1);
        loop.advance(3);
        assertAllTakenInOrder();
    }

    @Test
    void anotherCallTakesTheLingeringAppendsAheadOfItAtOnce() {
        crowd();
        append(1000);
        int call = sent++;
        inbox.runNow(() -> taken.add(call));
        loop.advance(0);

        assertAllTakenInOrder();
    }

    @Test
    void aLogFetchesAllThatACrowdHasBrought() {
        crowd();
        append(1000);

        inbox.fetch();

        assertAllTakenInOrder();
    }

    private void crowd() {
        for (int i = 0; i < 200; i++) {
            append(5);
            loop.advance(1);
        }
    }

    private void append(int batches) {
        long cameMillis = loop.millis;
        for (int i = 0; i < batches; i++) {
            int number = sent++;
            inbox.runSoon(() -> {
                taken.add(number);
                longestWaitMillis = Math.max(longestWaitMillis, loop.millis - cameMillis);
            });
        }
    }

    private void assertAllTakenInOrder() {
        assertThat(taken).isEqualTo(IntStream.range(0, sent).boxed().toList());
    }
}
