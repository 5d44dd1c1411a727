package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.FakeNetwork.Fate;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetryingStoreTest {
    private static final byte[] OURS = {1, 2, 3};
    private static final byte[] RIVAL = {9};

    private final VirtualScheduler time = new VirtualScheduler(1);
    private final FakeNetwork network = new FakeNetwork(time);
    private final RetryingStore store = new RetryingStore(network, time);

    @Test
    void aPlainCreateIsOneRequest() {
        assertThat(time.await(store.create("log/0", OURS))).isEmpty();
        assertThat(store.counts()).isEqualTo(new StoreCounts(1, 0, 0, 0, 0, 0, 0));
    }

    @Test
    void createGivesTheRivalsBytes() {
        network.bucket.put("log/0", RIVAL);

        assertThat(time.await(store.create("log/0", OURS))).contains(RIVAL);
    }

    @Test
    void aCreateThatLandedButFailedIsFoundByReading() {
        network.next(Fate.LANDS_BUT_FAILS);

        assertThat(time.await(store.create("log/0", OURS))).isEmpty();
        assertThat(store.counts()).isEqualTo(new StoreCounts(1, 1, 0, 0, 0, 0, 1));
    }

    @Test
    void aCreateThatDidNotLandIsSentAgain() {
        network.next(Fate.FAILS);

        assertThat(time.await(store.create("log/0", OURS))).isEmpty();
        assertThat(network.bucket.objects().get("log/0")).isEqualTo(OURS);
    }

    @Test
    void aRivalThatSlipsInBetweenAttemptsWins() {
        network.next(Fate.LOST);
        var created = store.create("log/0", OURS);
        time.advance(Duration.ofMillis(100));
        network.bucket.put("log/0", RIVAL);

        assertThat(time.await(created)).contains(RIVAL);
    }

    @Test
    void a412FromOurOwnHedgeCostsNoReadWhenTheFirstAnswerFollows() {
        network.next(Fate.answered(230), Fate.answered(10));

        assertThat(time.await(store.create("log/0", OURS))).isEmpty();
        assertThat(store.counts()).isEqualTo(new StoreCounts(2, 0, 0, 0, 1, 0, 0));
    }

    @Test
    void a412FromOurOwnHedgeIsSettledByReadingWhenTheFirstAnswerIsLost() {
        network.next(Fate.ANSWER_LOST);

        assertThat(time.await(store.create("log/0", OURS))).isEmpty();
        assertThat(time.elapsed()).isLessThan(Duration.ofMillis(400));
        assertThat(store.counts().get()).isOne();
        assertThat(network.cancelled).isOne();
    }

    @Test
    void aFailedHedgeIsReplaced() {
        network.next(Fate.LOST, Fate.FAILS);

        assertThat(time.await(store.create("log/0", OURS))).isEmpty();
        assertThat(time.elapsed()).isLessThan(Duration.ofMillis(400));
    }

    @Test
    @ExpectedToFail("A request arms its timeout only when its hedge falls due")
    void aLostRequestIsSentAgainSoonThoughEarlierAnswersWereSlow() {
        network.usually(_ -> Fate.answered(4500));
        time.await(uploads(64));
        network.usually(_ -> Fate.answered(40));
        Duration before = time.elapsed();

        network.next(Fate.LOST);
        time.await(uploads(1));

        assertThat(time.elapsed().minus(before)).isLessThan(Duration.ofSeconds(6));
    }

    @Test
    void waitingInOurOwnQueueStartsNoHedge() {
        time.await(uploads(5000));

        assertThat(time.elapsed()).isGreaterThan(Duration.ofMillis(500));
        assertThat(store.counts().put()).isEqualTo(5000);
    }

    @Test
    void aLogWritePassesQueuedUploads() {
        uploads(5000);
        time.await(store.create("log/0", OURS));

        assertThat(time.elapsed()).isEqualTo(Duration.ofMillis(40));
    }

    @Test
    void aStoreThatTurnsSlowIsNotFloodedWithHedges() {
        time.await(uploads(1000));
        network.usually(_ -> Fate.answered(2000));
        time.await(uploads(1000));

        assertThat(store.counts().hedges()).isLessThan(125);
    }

    @Test
    void aBusyLogThatHasBeenPromptMayHedgeSeveralStallsInARow() {
        network.usually(_ -> Fate.answered(40));
        for (int i = 0; i < 64; i++) {
            time.await(store.create("log/" + i, new byte[1 << 20]));
        }

        network.usually(_ -> Fate.answered(2000));
        var stalled = IntStream.range(64, 70)
                .mapToObj(i -> store.create("log/" + i, new byte[1 << 20]))
                .toList();
        time.advance(Duration.ofMillis(100));

        assertThat(store.counts().hedges()).isEqualTo(stalled.size());
    }

    @Test
    void largeBodiesOnASlowLinkAreSeldomSentTwice() {
        network.usually(_ -> Fate.answered(2000));
        for (int i = 0; i < 10; i++) {
            time.await(store.create("log/" + i, new byte[2 << 20]));
        }

        assertThat(store.counts().hedges()).isBetween(1L, 3L);
    }

    @Test
    void aStoreThatRefusesAtOnceIsNotSpunOn() {
        network.usually(_ -> Fate.throttled(0));
        var uploads = uploads(1000);
        time.advance(Duration.ofSeconds(5));
        assertThat(store.counts().put()).isLessThan(1500);

        network.usually(_ -> Fate.answered(40));
        time.await(uploads);
        assertThat(network.bucket.objects()).hasSize(1000);
    }

    @Test
    void aThrottlingStripeHoldsUpNoOther() {
        var healthy = new FakeNetwork(time);
        var striped = new RetryingStore(
                new StripedBucket(List.of(network, healthy), new FolderStriping(), _ -> new MemoryBucket()), time);
        network.usually(_ -> Fate.throttled(40));
        IntStream.range(0, 1000).forEach(i -> striped.upload("objects/000/" + i, OURS));
        time.advance(Duration.ofSeconds(2));

        IntStream.range(0, 200).forEach(i -> striped.upload("objects/001/" + i, OURS));
        time.advance(Duration.ofMillis(100));

        assertThat(healthy.bucket.objects()).hasSize(200);
    }

    @Test
    void norDoesAThrottledFolderHoldUpTheRestOfItsBucket() {
        network.throttledPrefix = "objects/hot/";
        var early = new Due(time.nanoTime(), "web");
        var hot = IntStream.range(0, 800)
                .mapToObj(i -> store.upload("objects/hot/" + i, OURS, early))
                .toList();
        time.advance(Duration.ofSeconds(3));

        var later = new Due(time.nanoTime(), "web");
        IntStream.range(0, 100).forEach(i -> store.upload("objects/calm/" + i, OURS, later));
        time.advance(Duration.ofSeconds(1));
        assertThat(network.bucket.objects()).hasSize(100);
        assertThat(store.counts().put()).isLessThan(500);

        network.throttledPrefix = null;
        time.advance(Duration.ofSeconds(3));
        assertThat(hot).allMatch(upload -> upload.state() == Future.State.SUCCESS);
    }

    @Test
    void manyBucketsDoNotMultiplyANodesConnections() {
        var striped = new RetryingStore(
                new StripedBucket(Collections.nCopies(8, network), new FolderStriping(), _ -> new MemoryBucket()),
                time);
        var uploads = IntStream.range(0, 20_000)
                .mapToObj(i -> striped.upload("objects/00" + i % 8 + "/" + i, OURS))
                .toList();

        time.advance(Duration.ofSeconds(1));

        long done = uploads.stream().filter(CompletableFuture::isDone).count();
        assertThat(done).isBetween(10_000L, 19_000L);
        assertThat(striped.counts().put() - done).isBetween(756L, 856L);
    }

    @Test
    void throttlingIsReportedWhileItLasts() {
        assertThat(store.isThrottling()).isFalse();
        network.usually(_ -> Fate.throttled(40));
        var upload = uploads(1);
        time.advance(Duration.ofSeconds(10));
        assertThat(store.isThrottling()).isTrue();

        network.usually(_ -> Fate.answered(40));
        time.await(upload);
        time.advance(Duration.ofSeconds(3));
        assertThat(store.isThrottling()).isFalse();
    }

    @Test
    void aSilentStoreIsReportedAndThenGivenUpOn() {
        assertThat(store.unreachableFor()).isZero();
        network.usually(_ -> Fate.LOST);
        var upload = store.upload("objects/a", OURS);
        time.advance(Duration.ofSeconds(10));
        assertThat(store.unreachableFor()).isEqualTo(Duration.ofSeconds(10));

        assertFails(upload, ErrorCode.UNAVAILABLE, "objects/a");
        assertThat(time.elapsed()).isBetween(Duration.ofSeconds(30), Duration.ofSeconds(40));

        network.usually(_ -> Fate.answered(40));
        time.await(store.find("cluster"));
        assertThat(store.unreachableFor()).isZero();
    }

    @Test
    void readsThatSucceedDoNotHideWritesThatFail() {
        network.usually(_ -> Fate.LOST);
        var _ = store.overwrite("nodes/a", OURS);
        time.advance(Duration.ofSeconds(10));

        network.usually(_ -> Fate.answered(40));
        time.await(store.find("cluster"));
        assertThat(store.unreachableFor()).isZero();
        assertThat(store.silences().getFirst()).isGreaterThan(Duration.ofSeconds(10));

        time.await(store.probe(0));
        assertThat(store.silences()).containsExactly(Duration.ZERO);
    }

    @Test
    void aCreateAgainstASilentStoreEnds() {
        network.usually(_ -> Fate.LOST);

        assertFails(store.create("log/0", OURS), ErrorCode.UNAVAILABLE, "log/0");
    }

    @Test
    void anOverwriteIsSentOnce() {
        network.next(Fate.FAILS);

        assertFails(store.overwrite("nodes/a", OURS), ErrorCode.UNAVAILABLE, "nodes/a");
        assertThat(store.counts().put()).isOne();
    }

    @Test
    void missingAndShortObjectsAreReportedByName() {
        network.bucket.put("pack", OURS);

        assertThat(time.await(store.find("gone"))).isEmpty();
        assertFails(store.get("gone"), ErrorCode.CORRUPT, "s3://memory/gone is missing");
        assertFails(store.getRange("pack", 2, 2), ErrorCode.CORRUPT, "s3://memory/pack ends before byte 4");
    }

    @Test
    void listingAndDeletingGoOnAcrossPagesAndFailures() {
        time.await(uploads(2500));
        network.bucket.put("other", OURS);
        network.next(Fate.answered(40), Fate.FAILS);

        List<String> keys = time.await(store.list("objects/"));
        assertThat(keys).hasSize(2500).isSorted();
        assertThat(time.await(store.list("objects/", keys.get(9), 1200))).isEqualTo(keys.subList(10, 1210));

        network.next(Fate.answered(40), Fate.throttled(40), Fate.LANDS_BUT_FAILS);
        time.await(store.delete(keys));
        assertThat(network.bucket.objects()).containsOnlyKeys("other");
    }

    private CompletableFuture<Void> uploads(int count) {
        return CompletableFuture.allOf(IntStream.range(0, count)
                .mapToObj(i -> store.upload("objects/" + i, OURS))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void assertFails(CompletableFuture<?> request, ErrorCode code, String message) {
        assertThatThrownBy(() -> time.await(request))
                .extracting(TidewaterException::from)
                .satisfies(failure -> assertThat(failure.code()).isEqualTo(code))
                .satisfies(failure -> assertThat(failure).hasMessageContaining(message));
    }
}
