package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BlockingBucketTest {
    @Test
    void aReadThatStallsIsSentAgainWhileItIsStillUnderWay() {
        var stalled = new CompletableFuture<Optional<byte[]>>();
        var reads = new AtomicInteger();
        var bucket = (Bucket) Proxy.newProxyInstance(
                Bucket.class.getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, _, _) -> reads.getAndIncrement() == 0
                        ? stalled
                        : CompletableFuture.completedFuture(
                                stalled.isDone() ? Optional.empty() : Optional.of(new byte[] {7})));

        assertThat(new BlockingBucket(bucket).get("key")).contains(new byte[] {7});
        assertThat(reads).hasValue(2);
    }
}
