package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.store.FakeNetwork.Fate;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in which a transfer over a slow but sound link is cut off and begun again. */
class KnownSlowStoreTest {
    private static final byte[] LARGE = new byte[5_000_000];

    private final VirtualScheduler time = new VirtualScheduler(1);
    private final FakeNetwork network = new FakeNetwork(time);
    private final RetryingStore store = new RetryingStore(network, time);

    @Test
    @ExpectedToFail(
            value = "N49: a whole object's read is allowed no time for its size",
            withExceptions = AssertionError.class)
    void aReplaysReadsThatShareFourMegabytesASecondFinish() {
        int window = 24;
        IntStream.range(0, window).forEach(number -> network.bucket.put("log/" + number, LARGE));
        network.usually(_ -> Fate.answered(1000.0 * window * LARGE.length / 4_000_000));

        var read = CompletableFuture.allOf(IntStream.range(0, window)
                .mapToObj(number -> store.find("log/" + number))
                .toArray(CompletableFuture<?>[]::new));
        time.advance(Duration.ofMinutes(10));

        assertThat(read).isCompleted();
    }

    @Test
    @ExpectedToFail(value = "K18: an upload times out by its age", withExceptions = AssertionError.class)
    void anUploadAtAHundredKilobytesASecondFinishes() {
        network.usually(_ -> Fate.answered(1000.0 * LARGE.length / 100_000));

        var uploaded = store.upload("packs/0", LARGE);
        time.advance(Duration.ofMinutes(10));

        assertThat(uploaded).isCompleted();
    }
}
