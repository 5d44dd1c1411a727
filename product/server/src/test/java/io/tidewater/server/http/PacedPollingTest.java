package io.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacedPollingTest {
    private final List<Long> polledAtMicros = new ArrayList<>();
    private long nowNanos;
    private int requestsUnderWay;
    private final PacedPolling polling = new PacedPolling(
            new Sockets(), () -> requestsUnderWay, () -> nowNanos, nanos -> nowNanos += Math.max(0, nanos));

    @BeforeEach
    void start() {
        polling.initialize();
        polling.run(new Loop(true));
        polledAtMicros.clear();
    }

    @Test
    void aCrowdedLoopPollsOnABeatOfEightMillisecondsUnlessItsWorkTakesLonger() {
        requestsUnderWay = 200;
        pollAfterWork(500, true);
        pollAfterWork(1500, true);
        pollAfterWork(9000, true);
        pollAfterWork(0, true);

        assertThat(polledAtMicros).containsExactly(8000L, 16000L, 25000L, 32000L);
    }

    @Test
    void aFewClientsAreNeverHeldUp() {
        requestsUnderWay = 199;
        pollAfterWork(100, true);
        pollAfterWork(100, true);

        assertThat(polledAtMicros).containsExactly(100L, 200L);
    }

    @Test
    void aLoopWithAnswersToSendDoesNotPause() {
        requestsUnderWay = 5000;
        pollAfterWork(100, false);

        assertThat(polledAtMicros).containsExactly(100L);
    }

    @Test
    void aTaskEndsThePause() {
        // This pause would last for ever.
        var paused = new PacedPolling(new Sockets(), () -> 5000, () -> 0, _ -> LockSupport.park());
        paused.initialize();
        Thread.ofVirtual().start(paused::wakeup);
        paused.run(new Loop(true));

        assertThat(polledAtMicros).hasSize(1);
    }

    private void pollAfterWork(long micros, boolean nothingElseToDo) {
        nowNanos += micros * 1000;
        polling.run(new Loop(nothingElseToDo));
    }

    private record Loop(boolean canBlock) implements IoHandlerContext {
        @Override
        public long delayNanos(long currentTimeNanos) {
            return Long.MAX_VALUE;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    }

    private final class Sockets implements IoHandler {
        @Override
        public int run(IoHandlerContext context) {
            polledAtMicros.add(nowNanos / 1000);
            return 0;
        }

        @Override
        public IoRegistration register(IoHandle handle) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void wakeup() {}

        @Override
        public boolean isCompatible(Class<? extends IoHandle> type) {
            return false;
        }
    }
}
