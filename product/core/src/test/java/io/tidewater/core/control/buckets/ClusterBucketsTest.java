package io.tidewater.core.control.buckets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.HeartbeatCopies;
import io.tidewater.core.format.Identity;
import io.tidewater.core.format.Keys;
import io.tidewater.store.Bucket;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.RefusedException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ClusterBucketsTest {
    private static final byte[] DATA = {1};
    private static final String IN_FIRST = "shards/000/log/000000000001";
    private static final String IN_SECOND = "shards/001/log/000000000001";

    private final MemoryBucket first = new MemoryBucket("s3://one");
    private final MemoryBucket second = new MemoryBucket("s3://two");
    private final MemoryBucket added = new MemoryBucket("s3://added");

    @Test
    void nodesThatStartTogetherMakeOneCluster() {
        var starts = IntStream.rangeClosed(1, 16)
                .mapToObj(roots -> CompletableFuture.supplyAsync(
                        () -> {
                            Bucket store = buckets(first, second).openOrCreate(roots);
                            store.put(IN_SECOND, DATA).join();
                            return store.buckets().clusterId().orElseThrow();
                        },
                        Thread::startVirtualThread))
                .toList();

        assertThat(starts.stream().map(CompletableFuture::join).distinct()).hasSize(1);
    }

    @Test
    void everyNodeMustListTheSameBucketsInTheSameOrder() {
        run(first, second);

        assertRefused("first used as bucket 2 of 2, but is given as bucket 1 of 2", second, first);
        assertRefused("bucket 1 of 1", first);
    }

    @Test
    void aCopyOpensOnlyUnderItsOwnName() {
        run(first);

        assertRefused("was created as s3://one/, but is given as s3://copy/", copy(first, "s3://copy"));
        assertThat(run(copy(first, "s3://one")).get(IN_FIRST).join()).isPresent();
    }

    @Test
    void aMisspeltEmptiedOrForeignSecondBucketIsRefused() {
        run(first, second);
        var foreign = new MemoryBucket("s3://two");
        run(new MemoryBucket("s3://one"), foreign);

        assertRefused("but is given as s3://one/,s3://tow/", first, new MemoryBucket("s3://tow"));
        assertRefused("not one of a cluster's buckets", first, new MemoryBucket("s3://two"));
        assertRefused("belongs to another cluster", first, foreign);
    }

    @Test
    void anEmptyFirstBucketDoesNotTakeOverAnotherClustersSecond() {
        buckets(first, second).openOrCreate(2);

        assertRefused("was created as s3://one/,s3://two/", new MemoryBucket("s3://oen"), second);
        assertRefused("object s3://one/cluster is missing", new MemoryBucket("s3://one"), second);
    }

    @Test
    void aLostClusterObjectIsNamedAndTheIdentityStandsInForIt() {
        run(first, second);
        first.delete(List.of(Keys.CLUSTER)).join();

        assertRefused("object s3://one/cluster is missing", first, second);

        first.put(Keys.CLUSTER, first.objects().get(Identity.KEY)).join();
        assertThat(ClusterFile.read(run(first, second).get(Keys.CLUSTER).join().orElseThrow()))
                .isEqualTo(ClusterFile.fresh(2));
    }

    @Test
    void aClusterObjectThatAnEarlierReleaseMadeAnewIsRefused() {
        run(first);
        first.put(Keys.CLUSTER, Envelope.CLUSTER.write(ClusterFile.fresh(5))).join();

        assertRefused("not the one that its cluster began with", first);
    }

    @Test
    void aClusterOfAnEarlierReleaseIsGivenAnIdentityOnlyWhereItWasWritten() {
        run(first, second);
        Stream.of(first, second)
                .forEach(bucket -> bucket.delete(List.of(Identity.KEY)).join());
        second.put(
                        "objects/tables/ab-1/1-000-1-v.metadata.json",
                        "{\"location\": \"s3://two/objects/tables/ab-1\"}".getBytes(UTF_8))
                .join();

        assertRefused("such as s3://two/objects/tables/ab-1", first, copy(second, "s3://copy"));
        assertRefused("not one of a cluster's buckets", first, new MemoryBucket("s3://tow"));

        assertThat(run(first, second).buckets().clusterId()).isPresent();
        assertThat(second.objects().get(Identity.KEY)).isEqualTo(first.objects().get(Identity.KEY));
    }

    @Test
    void aBackupFromBeforeTheUpgradeIsGivenTheSameIdAgain() {
        run(first);
        first.delete(List.of(Identity.KEY)).join();
        MemoryBucket backup = copy(first, "s3://one");

        assertThat(run(backup).buckets().clusterId())
                .isEqualTo(run(first).buckets().clusterId());
    }

    @Test
    void aLostIdentityIsTakenFromAnotherBucket() {
        var id = run(first, second).buckets().clusterId();
        first.delete(List.of(Identity.KEY)).join();

        assertThat(run(first, second).buckets().clusterId()).isEqualTo(id);
    }

    @Test
    void aNodeStartsWithoutABucketThatIsDownAndUsesItOnceItIsBack() {
        run(first, second);
        var fault = new AtomicReference<@Nullable IOException>(new IOException("HTTP 500"));

        Bucket store = buckets(first, failing(second, fault::get)).openOrCreate(2);

        assertThat(store.get(IN_FIRST).join()).isPresent();
        assertThatThrownBy(() -> store.get(IN_SECOND).join()).hasMessageContaining("HTTP 500");
        fault.set(null);
        assertThat(store.get(IN_SECOND).join()).isPresent();
    }

    @Test
    void aBucketThatComesBackWhileTheFirstIsDownIsUsed() {
        run(first, second);
        var firstFault = new AtomicReference<@Nullable IOException>();
        var fault = new AtomicReference<@Nullable IOException>(new IOException("HTTP 500"));
        Bucket store = buckets(failing(first, firstFault::get), failing(second, fault::get))
                .openOrCreate(2);

        firstFault.set(fault.getAndSet(null));

        assertThat(store.get(IN_SECOND).join()).isPresent();
        firstFault.set(null);
    }

    @Test
    void soIsOneThatComesBackWhileTheFirstRefuses() {
        run(first, second);
        var firstFault = new AtomicReference<@Nullable IOException>();
        var fault = new AtomicReference<@Nullable IOException>(new IOException("HTTP 500"));
        Bucket store = buckets(failing(first, firstFault::get), failing(second, fault::get))
                .openOrCreate(2);

        firstFault.set(new RefusedException("HTTP 403"));
        fault.set(null);

        assertThat(store.get(IN_SECOND).join()).isPresent();
        firstFault.set(null);
    }

    @Test
    void ifThatWasACopyItIsGivenUpOnceTheFirstCanShowIt() throws InterruptedException {
        run(first, second);
        var firstFault = new AtomicReference<@Nullable IOException>();
        var fault = new AtomicReference<@Nullable IOException>(new IOException("HTTP 500"));
        var beat = new AtomicLong();
        // A node is running on the originals, and has stored another heartbeat whenever one looks.
        Bucket inUse = failing(first, () -> {
            long taken = beat.incrementAndGet();
            var pulse = new CopiedBucket.Pulse(
                    new CopiedBucket.Status("run", taken + 1), new HeartbeatCopies(List.of(taken, taken), 10));
            first.overwrite(Keys.heartbeat("http://a:1"), Envelope.HEARTBEAT.write(pulse))
                    .join();
            return firstFault.get();
        });
        Bucket store =
                buckets(inUse, failing(copy(second, "s3://two"), fault::get)).openOrCreate(2);
        firstFault.set(fault.getAndSet(null));
        store.get(IN_SECOND).join();

        firstFault.set(null);

        for (int look = 0;
                look < 1_200
                        && store.get(IN_SECOND)
                                .handle((_, failure) -> failure == null)
                                .join();
                look++) {
            Thread.sleep(100);
        }
        assertThatThrownBy(() -> store.put(IN_SECOND, DATA).join()).hasMessageContaining("is a copy");
    }

    @Test
    void aBucketThatComesBackEmptyIsNeitherReadNorWritten() {
        run(first, second);
        var emptied = new MemoryBucket("s3://two");
        var fault = new AtomicReference<@Nullable IOException>(new IOException("HTTP 500"));
        Bucket store = buckets(first, failing(emptied, fault::get)).openOrCreate(2);

        fault.set(null);

        assertThatThrownBy(() -> store.get(IN_SECOND).join()).hasMessageContaining("not one of a cluster's buckets");
        assertThatThrownBy(() -> store.put(IN_SECOND, DATA).join())
                .hasMessageContaining("not one of a cluster's buckets");
        assertThat(emptied.objects()).isEmpty();
    }

    @Test
    void aFirstBucketThatWasDownAtTheStartAndComesBackEmptyIsNeitherReadNorWritten() {
        run(first, second);
        var emptied = new MemoryBucket("s3://one");
        var fault = new AtomicReference<@Nullable IOException>(new IOException("HTTP 500"));
        second.put(SpareRecords.CLUSTER, first.objects().get(Keys.CLUSTER)).join();
        Bucket store = buckets(failing(emptied, fault::get), second).openOrCreate(2);
        assertThat(store.get(IN_SECOND).join()).isPresent();

        fault.set(null);

        assertThatThrownBy(() -> store.get(IN_FIRST).join()).hasMessageContaining("not one of a cluster's buckets");
        assertThatThrownBy(() -> store.put(IN_FIRST, DATA).join())
                .hasMessageContaining("not one of a cluster's buckets");
        assertThat(emptied.objects()).isEmpty();
    }

    @Test
    void norIsOneThatComesBackWithoutItsClustersObject() {
        run(first, second);
        var fault = new AtomicReference<@Nullable IOException>(new IOException("HTTP 500"));
        second.put(SpareRecords.CLUSTER, first.objects().get(Keys.CLUSTER)).join();
        Bucket store = buckets(failing(first, fault::get), second).openOrCreate(2);
        first.delete(List.of(Keys.CLUSTER)).join();

        fault.set(null);

        assertThatThrownBy(() -> store.get(IN_FIRST).join()).hasMessageContaining("s3://one/cluster is missing");
    }

    @Test
    void aSecondBucketStandsInOnlyForAWholeClusterOfThisName() {
        run(first, second);
        Bucket down = failing(first, () -> new IOException("HTTP 500"));
        assertThatThrownBy(() -> buckets(down, second).openOrCreate(2)).hasMessageContaining("s3://one/: HTTP 500");

        second.put(SpareRecords.CLUSTER, first.objects().get(Keys.CLUSTER)).join();

        assertThatThrownBy(() -> buckets(down, copy(second, "s3://copy")).openOrCreate(2))
                .hasMessageContaining("was created as s3://one/,s3://two/");
    }

    @Test
    void aBucketThatRefusesTheNodeStopsItsStart() {
        run(first, second);

        assertThatThrownBy(() -> buckets(first, failing(second, () -> new RefusedException("HTTP 403")))
                        .openOrCreate(2))
                .hasMessageContainingAll("s3://two/", "s3:GetObject", "HTTP 403");
    }

    @Test
    void bucketsAfterTheFirstAreTestedSideBySide() {
        var third = new MemoryBucket("s3://three");
        for (int start = 0; start < 2; start++) {
            var bothAsked = new CountDownLatch(2);
            Supplier<@Nullable IOException> waitForTheOther = () -> {
                bothAsked.countDown();
                assertThat(bothAsked)
                        .satisfies(latch ->
                                assertThat(latch.await(1, TimeUnit.MINUTES)).isTrue());
                return null;
            };

            run(first, failing(second, waitForTheOther), failing(third, waitForTheOther));
        }
    }

    @Test
    void anotherClustersAddedBucketIsNeverTouched() {
        run(first);
        buckets(first).admit("s3://added", List.of());
        String file = "objects/tables/ab-1/file";
        added.put(file, DATA).join();
        var before = Map.copyOf(added.objects());

        for (String name : List.of("s3://other", "s3://one")) {
            Bucket stranger = run(new MemoryBucket(name));
            stranger.buckets().add(1, "s3://added/");
            assertThatThrownBy(() -> stranger.delete(List.of(file)).join())
                    .hasMessageContaining("the store s3://added/");
        }

        assertThat(added.objects()).isEqualTo(before);
    }

    @Test
    void aBucketThatHoldsDataIsNotAdded() {
        run(first);
        added.put(IN_FIRST, DATA).join();

        assertThatThrownBy(() -> buckets(first).admit("s3://added", List.of()))
                .hasMessageContaining("it holds " + IN_FIRST);
    }

    @Test
    void norIsOneWithLogsWhoseAdditionTheClusterHasForgotten() {
        run(first);
        String url = buckets(first).admit("s3://added", List.of());
        assertThat(buckets(first).admit(url, List.of()))
                .as("after a killed run")
                .isEqualTo(url);
        added.put(Keys.SHARDS + "000/snapshots/1", DATA).join();

        assertThat(buckets(first).admit(url, List.of(url))).isEqualTo(url);
        assertThatThrownBy(() -> buckets(first).admit(url, List.of())).hasMessageContaining("tidewater restore");
    }

    @Test
    void norIsOneOfTheClusterThatThisOneWasRestoredFrom() {
        run(first);
        buckets(first).admit("s3://added", List.of());
        added.put("objects/tables/ab-1/file", DATA).join();
        var restored = new MemoryBucket("s3://restored");
        run(restored);

        assertThatThrownBy(() -> buckets(restored).admit("s3://added", List.of()))
                .hasMessageContaining("the store s3://added/");
    }

    private ClusterBuckets buckets(Bucket... given) {
        return new ClusterBuckets(List.of(given), _ -> added);
    }

    private Bucket run(Bucket... given) {
        Bucket store = buckets(given).openOrCreate(2);
        Stream.of(IN_FIRST, IN_SECOND).forEach(key -> store.put(key, DATA).join());
        return store;
    }

    /** Both a node and a command refuse, and leave every object as it was. */
    private void assertRefused(String words, MemoryBucket... given) {
        Supplier<List<Object>> keys = () -> new ArrayList<>(Stream.of(given)
                .map(bucket -> new TreeMap<>(bucket.objects()).keySet())
                .toList());
        List<Object> before = keys.get();

        assertThatThrownBy(() -> buckets(given).openOrCreate(2)).hasMessageContaining(words);
        assertThatThrownBy(() -> buckets(given).open()).hasMessageContaining(words);

        assertThat(keys.get()).isEqualTo(before);
    }

    private static MemoryBucket copy(MemoryBucket original, String url) {
        var copy = new MemoryBucket(url);
        original.objects().forEach((key, bytes) -> copy.put(key, bytes).join());
        return copy;
    }

    private static Bucket failing(Bucket real, Supplier<@Nullable IOException> fault) {
        return (Bucket) Proxy.newProxyInstance(
                Bucket.class.getClassLoader(), new Class<?>[] {Bucket.class}, (_, method, arguments) -> {
                    IOException now = method.getReturnType() == CompletableFuture.class ? fault.get() : null;
                    return now == null ? method.invoke(real, arguments) : CompletableFuture.failedFuture(now);
                });
    }
}
