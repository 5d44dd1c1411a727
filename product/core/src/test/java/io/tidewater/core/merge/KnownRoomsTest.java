package io.tidewater.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.time.Futures;
import io.tidewater.store.Due;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in how the pool's memory is shared among buckets. */
class KnownRoomsTest {
    private record Pass(WorkerPool.Route route, long bytes) implements WorkerPool.Job {
        @Override
        public int bucket() {
            return route.to();
        }

        @Override
        public CompletableFuture<?> run(WorkerPool.Worker worker) {
            return Futures.pending();
        }
    }

    @Test
    @ExpectedToFail(value = "a pass is charged only to the bucket of its files", withExceptions = AssertionError.class)
    void passesThatWaitForOneBucketsPacksLeaveMemoryForThoseWhollyInAnother() {
        var room = new Room(1_000);
        var waiting = new Pass(new WorkerPool.Route(1, 0), 500);
        room.count(waiting.bucket(), waiting.bytes(), 1);

        room.add(new Pass(new WorkerPool.Route(0, 0), 10), new Due(0, "shop"));

        assertThat(room.next(_ -> true)).isNotNull();
    }
}
