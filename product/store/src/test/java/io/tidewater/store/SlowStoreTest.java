package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.store.FakeNetwork.Fate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers over a link that is slow but sound. */
class SlowStoreTest {
    private static final byte[] LARGE = new byte[5_000_000];

    private final VirtualScheduler time = new VirtualScheduler(1);
    private final FakeNetwork network = new FakeNetwork(time);
    private final RetryingStore store = new RetryingStore(network, time);

    @Test
    void aReplaysReadsThatShareFourMegabytesASecondFinishWithFewSecondCopies() {
        int window = 24;
        IntStream.range(0, window).forEach(number -> network.bucket.put("log/" + number, LARGE));
        network.usually(_ -> Fate.answered(30_000).movingFor(30));

        var read = CompletableFuture.allOf(IntStream.range(0, window)
                .mapToObj(number -> store.find("log/" + number))
                .toArray(CompletableFuture<?>[]::new));
        time.advance(Duration.ofSeconds(31));

        assertThat(read).isCompleted();
        assertThat(store.counts().failures()).isZero();
        assertThat(store.counts().hedges()).isLessThanOrEqualTo(2);
    }

    @Test
    void anUploadAtAHundredKilobytesASecondFinishes() {
        network.usually(_ -> Fate.answered(50_000).movingFor(50));

        var uploaded = store.upload("packs/0", LARGE);
        time.advance(Duration.ofSeconds(51));

        assertThat(uploaded).isCompleted();
        assertThat(store.counts().failures()).isZero();
    }

    @Test
    void anUploadThatIsNotSeenToMoveIsGivenLongerEachTime() {
        network.usually(_ -> Fate.answered(50_000));

        var uploaded = store.upload("packs/0", LARGE);
        for (int second = 0; second < 120; second++) {
            time.advance(Duration.ofMillis(960));
            network.next(Fate.answered(40));
            time.await(store.overwrite("heartbeat", new byte[1]));
        }

        assertThat(uploaded).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 18})
    void smallRequestsThatAlwaysOutlastTheFirstTimeoutFinish(int seconds) {
        network.usually(_ -> Fate.answered(seconds * 1000));

        List<CompletableFuture<?>> requests = List.of(
                store.upload("metadata", new byte[1]), store.list("pack", "", 1), store.delete(List.of("trash")));
        for (int second = 0; second < 40; second++) {
            time.advance(Duration.ofMillis(960));
            network.next(Fate.answered(40));
            time.await(store.overwrite("heartbeat", new byte[1]));
        }

        assertThat(requests).allSatisfy(request -> assertThat(request).isCompleted());
    }

    @Test
    void aTransferThatStopsAfterALongRunIsBegunAgain() {
        network.usually(_ -> Fate.LOST.movingFor(60));
        var uploaded = store.upload("packs/0", LARGE);
        time.advance(Duration.ofSeconds(60));
        assertThat(store.counts().failures()).isZero();

        network.usually(_ -> Fate.answered(40));
        time.advance(Duration.ofSeconds(20));

        assertThat(uploaded).isCompleted();
    }

    @Test
    void slowAnswersDrawNoMoreRequestsAtOnce() {
        network.usually(_ -> Fate.answered(3_000));
        var uploads = IntStream.range(0, 5_000)
                .mapToObj(number -> store.upload("packs/" + number, new byte[1]))
                .toList();

        time.advance(Duration.ofSeconds(60));

        long finished = uploads.stream().filter(CompletableFuture::isDone).count();
        assertThat(store.counts().put() - network.cancelled - finished).isBetween(1L, 64L);
    }
}
