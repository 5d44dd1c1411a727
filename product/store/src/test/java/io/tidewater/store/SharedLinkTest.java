package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.store.FakeNetwork.Fate;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
