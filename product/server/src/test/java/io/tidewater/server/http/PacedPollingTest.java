package io.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacedPollingTest {
    private final List<Long> polledAtMicros = new ArrayList<>();
    private long nowNanos;
    private int requestsUnderWay;
    private int readySockets = 1;
    private final PacedPolling.Load load = new PacedPolling.Load(() -> requestsUnderWay, Duration.ofMillis(125));
    private final PacedPolling polling = new PacedPolling(
            new Sockets(),
            () -> load,
            () -> nowNanos,
            () -> nowNanos / 1_000_000,
            nanos -> nowNanos += Math.max(0, nanos));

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
    void manyClientsArePolledRarelyUntilJustBeforeTheLogsAreWritten() {
        requestsUnderWay = 200;
        readySockets = 10;

        assertThat(millisOfPollsIn(1000, 1125)).hasSize(9).endsWith(1116L, 1120L);
    }

    @Test
    void aCrowdThatComesThroughOneSocketIsPolledOften() {
        requestsUnderWay = 200;

        assertThat(millisOfPollsIn(1000, 1120)).hasSize(15);
    }

    @Test
    void soAreManyClientsWhileNewOnesConnect() throws Exception {
        requestsUnderWay = 200;
        readySockets = 10;
        millisOfPollsIn(0, 990);

        polling.register(null);
        polling.register(null);

        assertThat(millisOfPollsIn(1000, 1120)).hasSize(15);
        assertThat(millisOfPollsIn(1375, 1500)).hasSize(9);
    }

    private List<Long> millisOfPollsIn(long from, long to) {
        while (nowNanos < to * 1_000_000) {
            pollAfterWork(100, true);
        }
        return polledAtMicros.stream()
                .map(micros -> micros / 1000)
                .filter(at -> at >= from && at < to)
                .toList();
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
        assertThat(nowNanos).isEqualTo(100_000);

        pollAfterWork(8000, false);

        assertThat(polledAtMicros).containsExactly(8100L);
    }

    @Test
    void aTaskEndsThePauseAndBringsNoPollForward() {
        // This pause would last for ever.
        var paused = new PacedPolling(new Sockets(), () -> load, () -> 0, () -> 0, _ -> LockSupport.park());
        paused.initialize();
        paused.run(new Loop(true));
        requestsUnderWay = 5000;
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
            return readySockets;
        }

        @Override
        public IoRegistration register(IoHandle handle) {
            return null;
        }

        @Override
        public void wakeup() {}

        @Override
        public boolean isCompatible(Class<? extends IoHandle> type) {
            return false;
        }
    }
}
