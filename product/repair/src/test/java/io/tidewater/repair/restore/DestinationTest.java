package io.tidewater.repair.restore;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StoreProbe;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DestinationTest {
    @Test
    void bucketsThatARivalOpensDuringTheLookAreStillThisRestores() {
        try (var timers = new ThreadScheduler("store", Throwable::printStackTrace)) {
            ObjectStore store = new RetryingStore(new MemoryBucket("s3://lake/test"), timers);
            var rival = new Destination(store, List.of(store));
            rival.reserve().join();
            var opened = new CompletableFuture<Void>();
            ObjectStore slow = readingTheReservationAfter(opened, store);

            CompletableFuture<Void> look = new Destination(slow, List.of(slow)).requireUnserved(1);
            rival.open("cluster", 1).join();
            opened.complete(null);

            assertThatCode(look::join).doesNotThrowAnyException();
        }
    }

    /** Until then, any other object is read before the call returns. */
    private static ObjectStore readingTheReservationAfter(CompletableFuture<?> event, ObjectStore store) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (event.isDone() || !method.getName().equals("find")) {
                        return method.invoke(store, arguments);
                    }
                    var key = (String) arguments[0];
                    return key.equals(StoreProbe.KEY)
                            ? event.thenCompose(_ -> store.find(key))
                            : Futures.completed(store.find(key).join());
                });
    }
}
