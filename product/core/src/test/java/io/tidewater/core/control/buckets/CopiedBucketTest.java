package io.tidewater.core.control.buckets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.HeartbeatCopies;
import io.tidewater.core.format.Keys;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.Bucket;
import io.tidewater.store.MemoryBucket;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is given some of a cluster's three buckets, and backups of the others. */
class CopiedBucketTest {
    private static final String IN_FIRST = "shards/000/log/000000000001";

    private final List<MemoryBucket> live = IntStream.range(0, 3)
            .mapToObj(number -> new MemoryBucket("s3://lake-" + number))
            .toList();
    private List<MemoryBucket> backups;
    private long beat;
    private final long[] taken = new long[3];

    /** The original that the cluster's node cannot write to, if any. */
    private int down = -1;

    @BeforeEach
    void runAndBackUp() {
        open(live);
        beat();
        backups = live.stream().map(CopiedBucketTest::copyOf).toList();
        beat();
        beat();
    }

    /** Each bit says whether one bucket is the backup. */
    @ParameterizedTest
    @ValueSource(ints = {0b001, 0b010, 0b100, 0b011, 0b101, 0b110})
    void aMixIsRefusedWhileTheClusterRuns(int copied) {
        List<Bucket> mix = IntStream.range(0, 3)
                .mapToObj(number -> (copied >> number & 1) == 1 ? backups.get(number) : running(number))
                .toList();

        assertThatThrownBy(() -> open(mix)).hasMessageContaining("is a copy, and not the bucket in use");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aCopyIsRefusedWhileItsOriginalIsDown(int copied) {
        down = copied;
        List<Bucket> mix = IntStream.range(0, 3)
                .mapToObj(number -> number == copied ? backups.get(number) : running(number))
                .toList();

        assertThatThrownBy(() -> open(mix)).hasMessageContaining("is a copy, and not the bucket in use");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOriginalIsTakenThoughARunningNodeIsCutFromIt(boolean sinceItStarted) {
        down = 1;
        if (sinceItStarted) {
            taken[1] = 0;
            live.get(1).delete(List.of(Keys.heartbeat(Keys.heartbeatsIn(1), "node")));
        }

        assertThat(open(List.of(running(0), running(1), running(2))).buckets().clusterId())
                .isPresent();
    }

    @Test
    void aMixIsRefusedThoughASecondProcessAtTheNodesAddressOnceTookItForEnded() {
        live.getFirst().put(Keys.endedRunsIn(0) + "1000-" + beat + "-run", new byte[0]);
        IntStream.range(0, 100).forEach(_ -> beat());

        assertThatThrownBy(() -> open(List.of(running(0), backups.get(1), running(2))))
                .hasMessageContaining("is a copy, and not the bucket in use");
    }

    @Test
    void aMoveIsNotRecordedWithoutEveryBucket() {
        new Endpoints(live, at("a", "a", "a")).admit("");
        var moved = new Endpoints(
                List.of(before(live.get(0), () -> false), backups.get(1), live.get(2)), at("a", "b", "a"));

        assertThatThrownBy(() -> moved.admit("http://a.invalid,http://b.invalid,http://a.invalid"))
                .hasMessageContaining("cannot use the store s3://lake-0");
    }

    @Test
    void theLastBucketAloneShowsThatTheOthersHaveMoved() {
        var former = new Endpoints(live, at("a", "a", "a"));
        former.admit("");
        new Endpoints(List.of(backups.get(0), backups.get(1), live.get(2)), at("b", "b", "a"))
                .admit("http://b.invalid,http://b.invalid,http://a.invalid");

        assertThatThrownBy(former::requireUnmixed).hasMessageContaining("is a copy, or has moved");
    }

    @Test
    void aNewRouteIsTakenWhileANodeAnswersAndIsKnownAfterwards() throws Exception {
        var usual = new Endpoints(live.subList(0, 1), at("a"));
        usual.admit("");
        var other = new Endpoints(live.subList(0, 1), at("b"));

        try (var _ = usual.answerCalls()) {
            other.admit("");
        }

        assertThat(new BlockingBucket(live.getFirst()).firstKeys("mirrors/0/endpoints/"))
                .hasSize(2);
        other.admit("");
        usual.admit("");
    }

    /** Release 0.4 stored these names. With any other, every cluster of several buckets would be refused as a copy. */
    @Test
    void theNameOfAnEndpointsRecordIsFixed() {
        List<Optional<URI>> endpoints = List.of(
                Optional.of(URI.create("http://a.invalid:9000")),
                Optional.of(URI.create("https://b.invalid/")),
                Optional.empty());

        assertThat(new Endpoints(live, endpoints::get).name()).isEqualTo("f24bc6d7-762aa65f-d41d8cd9");
    }

    private static IntFunction<Optional<URI>> at(String... hosts) {
        return number -> Optional.of(URI.create("http://" + hosts[number] + ".invalid"));
    }

    @Test
    void allOfEitherAreTaken() {
        assertThat(open(List.of(running(0), running(1), running(2))).buckets().clusterId())
                .isEqualTo(open(backups).buckets().clusterId());
    }

    @Test
    void aStartReadsEachHeartbeatOfEachBucketOnce() {
        List<MemoryBucket> many = IntStream.range(0, 8)
                .mapToObj(number -> new MemoryBucket("s3://many-" + number))
                .toList();
        open(many);
        var reach = new HeartbeatCopies(Collections.nCopies(many.size(), 1L), 100);
        byte[] bytes = Envelope.HEARTBEAT.write(new CopiedBucket.Pulse(new CopiedBucket.Status("run", 2), reach));
        var keys = new ArrayList<String>();
        for (int number = 0; number < many.size(); number++) {
            for (String node : List.of("a", "b", "c")) {
                keys.add(Keys.heartbeat(Keys.heartbeatsIn(number), node));
                many.get(number).put(keys.getLast(), bytes);
            }
        }
        var read = new ConcurrentLinkedQueue<Object>();

        open(many.stream().map(bucket -> notingReads(bucket, read)).toList());

        assertThat(read).filteredOn(keys::contains).containsExactlyInAnyOrderElementsOf(keys);
    }

    private static Bucket notingReads(Bucket real, Collection<Object> keys) {
        return (Bucket) Proxy.newProxyInstance(
                Bucket.class.getClassLoader(), new Class<?>[] {Bucket.class}, (_, method, arguments) -> {
                    if (method.getName().equals("get")) {
                        keys.add(arguments[0]);
                    }
                    return method.invoke(real, arguments);
                });
    }

    @Test
    void theHeartbeatsOfDeadNodesMayDisagree() {
        assertThat(open(List.of(live.get(0), backups.get(1), live.get(2)))
                        .buckets()
                        .clusterId())
                .isPresent();
    }

    @Test
    void aFirstBucketThatWasDownAtTheStartAndTurnsOutToBeACopyIsNotUsed() {
        live.get(1).put(SpareRecords.CLUSTER, live.getFirst().objects().get(Keys.CLUSTER));
        var silent = new AtomicBoolean(true);
        Bucket store = open(List.of(before(backups.getFirst(), () -> !silent.get()), running(1), running(2)));
        var held = Map.copyOf(backups.getFirst().objects());

        silent.set(false);

        assertThatThrownBy(() -> store.put(IN_FIRST, new byte[1]).join()).hasMessageContaining("is a copy");
        assertThat(backups.getFirst().objects()).isEqualTo(held);
    }

    private static Bucket open(List<? extends Bucket> buckets) {
        return new ClusterBuckets(buckets, MemoryBucket::new).openOrCreate(3);
    }

    /** The cluster's node stores a heartbeat between any two requests. */
    private Bucket running(int number) {
        return before(live.get(number), () -> {
            beat();
            return true;
        });
    }

    private synchronized void beat() {
        var reach = new HeartbeatCopies(Arrays.stream(taken).boxed().toList(), 100);
        beat++;
        byte[] bytes = Envelope.HEARTBEAT.write(new CopiedBucket.Pulse(new CopiedBucket.Status("run", beat), reach));
        for (int number = 0; number < 3; number++) {
            if (number != down) {
                live.get(number).put(Keys.heartbeat(Keys.heartbeatsIn(number), "node"), bytes);
                taken[number] = beat;
            }
        }
    }

    private static Bucket before(Bucket real, BooleanSupplier answers) {
        return (Bucket) Proxy.newProxyInstance(
                Bucket.class.getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) -> method.getReturnType() != CompletableFuture.class || answers.getAsBoolean()
                        ? method.invoke(real, arguments)
                        : CompletableFuture.failedFuture(new IOException("HTTP 500")));
    }

    private static MemoryBucket copyOf(MemoryBucket original) {
        String url = original.locationOf("");
        var copy = new MemoryBucket(url.substring(0, url.length() - 1));
        original.objects().forEach(copy::put);
        return copy;
    }
}
