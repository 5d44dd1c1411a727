package io.tidewater.client.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.fake.FakeNodes;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An uplink of 600 KB a second, over which a batch of 9 MiB needs 16 s. */
class SlowUplinkTest {
    private static final Duration STEP = Duration.ofMillis(100);
    private static final int BYTES_PER_STEP = 60_000;
    private static final int ALLOWANCE = 1 << 20;
    private static final byte[] LARGE = new byte[9 << 20];
    private static final byte[] SMALL = new byte[4_000];

    private final FakeClock clock = new FakeClock(1);
    private final Links links = new Links((address, receiver) -> new Uplink(receiver), clock);

    @Test
    void aLargeBatchAloneGetsThrough() {
        assertThat(isAcknowledged(() -> {})).isTrue();
    }

    @Test
    void aLargeBatchGetsThroughBesideSmallOnesAndCancelledCalls() {
        assertThat(isAcknowledged(() -> {
                    append("small", SMALL);
                    var impatient = links.send("a", List.of(new Call.GetStatus()));
                    clock.schedule(Duration.ofMillis(300), () -> impatient.cancel(false));
                }))
                .as("acknowledged within five minutes")
                .isTrue();
    }

    /** Sends the batch again whenever its connection is replaced, as a writer does. */
    private boolean isAcknowledged(Runnable otherWork) {
        otherWork.run();
        var large = append("large", LARGE);
        for (int step = 0; step < 3_000 && !large.isDone(); step++) {
            clock.runFor(STEP);
            otherWork.run();
            if (large.isCompletedExceptionally()) {
                large = append("large", LARGE);
            }
        }
        return large.isDone();
    }

    private CompletableFuture<List<Reply>> append(String stream, byte[] rows) {
        var table = TableName.parse("web.clicks");
        return links.send(
                "a", List.of(new Call.Append(table, "t", 0, stream, 1, 0, 1, 0, null, RowFormat.NATIVE, rows)));
    }

    /** Carries frames in order to a node that grants credit at once, and needs half a second to store rows. */
    private final class Uplink implements Pipe {
        private final Dialer.Receiver receiver;
        private final Deque<Frame> queued = new ArrayDeque<>();
        private long carried;
        private boolean closed;

        Uplink(Dialer.Receiver receiver) {
            this.receiver = receiver;
            clock.execute(() -> say(new Frame.Hello("a", ALLOWANCE, FakeNodes.allOn("a"))));
            clock.schedule(STEP, this::carry);
        }

        private void carry() {
            carried += BYTES_PER_STEP;
            while (!queued.isEmpty() && sizeOf(queued.element()) <= carried) {
                carried -= sizeOf(queued.element());
                arrive(queued.remove());
            }
            if (queued.isEmpty()) {
                carried = 0;
            }
            say(new Frame.Alive(0));
            if (!closed) {
                clock.schedule(STEP, this::carry);
            }
        }

        private int sizeOf(Frame frame) {
            return frame instanceof Frame.Append append ? append.rows().remaining() : 1;
        }

        private void arrive(Frame frame) {
            if (frame instanceof Frame.Ask ask) {
                say(new Frame.Go(ask.id()));
            } else if (frame instanceof Frame.Ping) {
                say(new Frame.Alive(1));
            } else if (frame instanceof Frame.Append append) {
                clock.schedule(Duration.ofMillis(500), () -> say(new Frame.Answer(append.id(), new Reply.Appended(1))));
            }
        }

        private void say(Frame frame) {
            if (!closed) {
                receiver.heard();
                receiver.receive(frame);
            }
        }

        @Override
        public void write(Frame frame) {
            queued.add(frame);
        }

        @Override
        public void flush() {}

        @Override
        public void close() {
            closed = true;
        }
    }
}
