package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.store.FakeNetwork.Fate;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Twenty uploads of 2 MB at once, each of which would time out after 6 s if it were alone. */
class SharedLinkTest {
    private static final int UPLOADS = 20;
    private static final byte[] LARGE = new byte[2_000_000];
    private static final byte[] SMALL = {1};

    private final VirtualScheduler time = new VirtualScheduler(1);
    private final FakeNetwork network = new FakeNetwork(time);
    private final RetryingStore store = new RetryingStore(network, time);

    @Test
    void uploadsThatShareASlowLinkAreLeftToFinish() {
        network.usually(_ -> Fate.answered(20_000));
        var uploaded = uploadAll();
        passWhileTheStoreTakes(SMALL, 21);

        assertThat(uploaded).isCompleted();
        assertThat(store.counts().failures()).isZero();
    }

    @Test
    void lostUploadsTimeOutAsUsualWhenALaterOneShowsThatTheLinkIsFast() {
        network.usually(_ -> Fate.LOST);
        uploadAll();
        passWhileTheStoreTakes(LARGE, 7);

        assertThat(store.counts().failures()).isGreaterThanOrEqualTo(UPLOADS);
    }

    @Test
    void lostUploadsTimeOutAsUsualWhenNothingGetsThrough() {
        network.usually(_ -> Fate.LOST);
        uploadAll();
        time.advance(Duration.ofSeconds(7));

        assertThat(store.counts().failures()).isGreaterThanOrEqualTo(UPLOADS);
    }

    @Test
    void lostUploadsTimeOutOnceTheSlowestLinkWouldHaveCarriedThem() {
        network.usually(_ -> Fate.LOST);
        uploadAll();
        passWhileTheStoreTakes(SMALL, 50);

        assertThat(store.counts().failures()).isGreaterThanOrEqualTo(UPLOADS);
    }

    @Test
    void onceAnUploadHasFallenShortItGoesOneCopyAtATime() {
        network.usually(_ -> Fate.LOST);
        store.upload("packs/0", new byte[900_000]);
        passWhileTheStoreTakes(SMALL, 8);
        long hedges = store.counts().hedges();
        assertThat(store.counts().failures()).isPositive();

        passWhileTheStoreTakes(SMALL, 20);

        assertThat(store.counts().failures()).isGreaterThan(3);
        assertThat(store.counts().hedges()).isEqualTo(hedges);
    }

    @Test
    void anUploadIsStoredSoonAfterSixCopiesAreLost() {
        var uploaded = uploadWhere(4_000_000, copy -> copy < 6 ? Fate.LOST : Fate.answered(40));

        time.advance(Duration.ofSeconds(40));

        assertSoftly(fault -> fault.assertThat(uploaded).isCompleted());
    }

    @Test
    @ExpectedToFail(
            value = "Copies are sent before anything shows that the link is slow",
            withExceptions = MultipleFailuresError.class)
    void anUploadThroughAProxyThatQueuesTakesLittleLongerThanTheLinkNeeds() {
        long began = time.nanoTime();
        var uploaded = uploadWhere(
                900_000, copy -> Fate.answered(Math.max(6000, 6000 * (copy + 1) - (time.nanoTime() - began) / 1e6)));

        time.advance(Duration.ofSeconds(18));

        assertSoftly(fault -> fault.assertThat(uploaded).isCompleted());
    }

    private CompletableFuture<?> uploadWhere(int bytes, IntFunction<Fate> fateOfCopy) {
        var copies = new AtomicInteger();
        network.usually(writes -> writes ? fateOfCopy.apply(copies.getAndIncrement()) : Fate.answered(40));
        return store.upload("packs/0", new byte[bytes]);
    }

    private CompletableFuture<Void> uploadAll() {
        return CompletableFuture.allOf(IntStream.range(0, UPLOADS)
                .mapToObj(number -> store.upload("packs/" + number, LARGE))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void passWhileTheStoreTakes(byte[] bytes, int seconds) {
        for (int second = 0; second < seconds; second++) {
            time.advance(Duration.ofMillis(960));
            network.next(Fate.answered(40));
            time.await(store.overwrite("other", bytes));
        }
    }
}
