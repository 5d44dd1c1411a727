package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.store.FakeNetwork.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a node sends to a bucket that is slow or silent, and what it learns of it. */
class TroubledBucketTest {
    private static final byte[] SMALL = {1};
    private static final byte[] PACK = new byte[4 << 20];

    private final VirtualScheduler time = new VirtualScheduler(1);
    private final FakeNetwork network = new FakeNetwork(time);
    private final RetryingStore store = new RetryingStore(network, time);
    private int sent;

    @Test
    void aSilentBucketGetsFewAttemptsHoweverManyAreWanted() {
        always(Fate.LOST);
        store.create("log/0", SMALL);
        time.advance(Duration.ofSeconds(2));
        for (int tick = 0; tick < 280; tick++) {
            store.find("log/" + tick);
            store.upload("data/" + tick, SMALL);
            store.overwrite("heartbeat", SMALL);
            time.advance(Duration.ofMillis(100));
        }

        assertThat(sent).isBetween(15, 25);
    }

    @Test
    void allThatWasHeldGoesOnceTheBucketIsHeard() {
        always(Fate.LOST);
        store.create("log/first", SMALL);
        time.advance(Duration.ofSeconds(2));
        IntStream.range(0, 10).forEach(_ -> store.overwrite("heartbeat", SMALL));
        var held = IntStream.range(0, 40)
                .mapToObj(number -> store.create("log/" + number, SMALL))
                .toList();
        time.advance(Duration.ofMillis(10));

        always(Fate.answered(40));
        time.advance(Duration.ofMillis(2200));

        assertSucceeded(held);
    }

    @Test
    void uploadsThatHangDoNotHoldUpALogWrite() {
        always(Fate.LOST);
        IntStream.range(0, 100).forEach(number -> store.upload("data/" + number, SMALL));
        time.advance(Duration.ofSeconds(13));

        always(Fate.answered(40));
        var written = store.create("log/0", SMALL);
        time.advance(Duration.ofMillis(41));

        assertThat(written).isCompleted();
    }

    @Test
    void packsTakeTurnsAtALateBucketWhileLogWritesAndSmallFilesDoNot() {
        always(Fate.answered(4_000).movingFor(4));
        store.create("log/0", SMALL);
        time.advance(Duration.ofMillis(900));

        List<CompletableFuture<Void>> packs = packs(12);
        store.create("log/1", PACK);
        store.upload("data/small", SMALL);
        store.upload("data/large", PACK, Due.in(Duration.ZERO, time));
        time.advance(Duration.ofMillis(50));
        assertThat(network.bucket.objects().keySet()).containsOnly("log/0", "log/1", "data/small", "packs/0");

        // The bucket is narrow and not silent, so reads get through meanwhile.
        for (int read = 0; read < 6; read++) {
            network.next(Fate.answered(40));
            time.await(store.find("cluster"));
            time.advance(Duration.ofMillis(460));
        }
        assertThat(network.bucket.objects().keySet()).contains("data/large").doesNotContain("packs/1");

        time.advance(Duration.ofSeconds(25));
        assertSucceeded(packs);
    }

    @Test
    void filesThatAllMoveSlowlyAreSentOnceAndSoIsTheNextThatComesAlone() {
        always(Fate.answered(8_000).movingFor(8));
        var files = files("burst", 15);
        time.advance(Duration.ofMillis(8_001));
        assertSucceeded(files);

        time.await(files("alone", 1).getFirst());
        assertThat(sent).isEqualTo(16);
    }

    @Test
    void filesThatAllStandStillGetTheirCopiesLongBeforeTheyTimeOut() {
        always(Fate.LOST);
        var files = files("lost", 15);
        time.advance(Duration.ofMillis(1));
        always(Fate.answered(40));
        time.advance(Duration.ofMillis(2_300));

        assertSucceeded(files);
    }

    @Test
    void filesThatStallAmongQuickOnesGetTheirCopiesAtOnce() {
        always(Fate.LOST);
        var stalled = files("stalled", 5);
        time.advance(Duration.ofMillis(1));
        always(Fate.answered(40));
        files("quick", 10);
        time.advance(Duration.ofMillis(250));

        assertSucceeded(stalled);
    }

    @Test
    void aSoundBucketTakesManyPacksAtOnceButNotAll() {
        always(Fate.answered(100));
        List<CompletableFuture<Void>> packs = packs(64);
        time.advance(Duration.ofMillis(50));
        assertThat(sent).isEqualTo(32);

        time.advance(Duration.ofMillis(200));
        assertSucceeded(packs);
    }

    @Test
    void theDelayFollowsTheBucketAndIsForgotten() {
        assertThat(store.writeDelay(0)).isEmpty();
        writeLog(50);
        assertThat(delayMillis()).isBetween(35L, 45L);

        always(Fate.answered(3_000));
        var late = store.create("log/late", SMALL);
        time.advance(Duration.ofSeconds(1));
        assertThat(delayMillis()).isGreaterThanOrEqualTo(1_000);

        time.await(late);
        time.advance(Duration.ofSeconds(11));
        assertThat(store.writeDelay(0)).isEmpty();

        always(Fate.answered(40));
        time.await(store.probe(0));
        assertThat(delayMillis()).isBetween(35L, 60L);
    }

    @Test
    void oneStuckUploadAmongQuickWritesAddsLittleToTheDelay() {
        network.next(Fate.LOST, Fate.LOST, Fate.LOST);
        store.upload("data/stuck", SMALL);
        time.advance(Duration.ofSeconds(1));
        writeLog(75);

        assertThat(delayMillis()).isLessThan(120);
    }

    @Test
    void cancelledWritesAreNotSentAgainAndDoNotCountAsSilence() {
        always(Fate.LOST);
        var writes = new ArrayList<CompletableFuture<?>>(packs(40));
        writes.add(store.create("log/0", SMALL));
        time.advance(Duration.ofMillis(100));
        int before = sent;

        writes.forEach(write -> write.cancel(false));
        time.advance(Duration.ofSeconds(60));

        assertThat(sent).isEqualTo(before);
        assertThat(network.cancelled).isEqualTo(before);
        assertThat(store.silences()).containsExactly(Duration.ZERO);
    }

    @Test
    void norAreCancelledReads() {
        always(Fate.LOST);
        var reads = List.of(store.get("whole"), store.getRange("part", 0, 10));
        time.advance(Duration.ofMillis(100));
        int before = sent;

        reads.forEach(read -> read.cancel(false));
        time.advance(Duration.ofSeconds(60));

        assertThat(sent).isEqualTo(before).isPositive();
        assertThat(network.cancelled).isEqualTo(before);
    }

    private void always(Fate fate) {
        network.usually(_ -> {
            sent++;
            return fate;
        });
    }

    private void writeLog(int objects) {
        IntStream.range(0, objects).forEach(number -> time.await(store.create("log/" + number, SMALL)));
    }

    private List<CompletableFuture<Void>> packs(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> store.upload("packs/" + number, PACK))
                .toList();
    }

    private List<CompletableFuture<Void>> files(String name, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> store.upload("data/" + name + number, new byte[100_000]))
                .toList();
    }

    private long delayMillis() {
        return store.writeDelay(0).orElseThrow().toMillis();
    }

    private static void assertSucceeded(List<? extends CompletableFuture<?>> requests) {
        assertThat(requests).allMatch(request -> request.state() == Future.State.SUCCESS);
    }
}
