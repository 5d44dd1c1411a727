package io.tidewater.core.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.store.Bucket;
import io.tidewater.store.MemoryBucket;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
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

    @Test
    void allOfEitherAreTaken() {
        assertThat(open(List.of(running(0), running(1), running(2))).buckets().clusterId())
                .isEqualTo(open(backups).buckets().clusterId());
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
        var down = new AtomicBoolean(true);
        Bucket store = open(List.of(before(backups.getFirst(), () -> !down.get()), running(1), running(2)));
        var held = Map.copyOf(backups.getFirst().objects());

        down.set(false);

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
        var reach = new Reach(new ArrayList<>(Collections.nCopies(3, beat++)), 100);
        byte[] bytes = Envelope.HEARTBEAT.write(new CopiedBucket.Pulse(new CopiedBucket.Status("run", beat), reach));
        for (int number = 0; number < 3; number++) {
            live.get(number).put(Keys.heartbeat(Keys.heartbeatsIn(number), "node"), bytes);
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
