package io.tidewater.core.workers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.time.Futures;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.store.Due;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** How the pool's memory is shared among buckets. */
class JobQueueTest {
    private record Pass(Workers.Route route, long bytes) implements Workers.Job {
        @Override
        public int bucket() {
            return route.to();
        }

        @Override
        public CompletableFuture<?> run(Workers.Worker worker) {
            return Futures.pending();
        }
    }

    @Test
    void passesThatWaitForOneBucketsPacksLeaveMemoryForThoseWhollyInAnother() {
        var room = new JobQueue(MemoryPool.of(1_000));
        var waiting = new Pass(new Workers.Route(1, 0), 500);
        room.count(waiting.route(), waiting.bytes(), 1);

        room.add(new Pass(new Workers.Route(0, 0), 10), new Due(0, "shop"));

        assertThat(room.next(_ -> true, () -> false)).isNotNull();
    }

    @Test
    void everyRouteThroughASlowBucketTogetherLeavesSome() {
        var room = new JobQueue(MemoryPool.of(1_000));
        for (var route : List.of(new Workers.Route(1, 0), new Workers.Route(1, 1), new Workers.Route(0, 1))) {
            assertThat(startAllThatMay(room, route)).isPositive();
        }

        assertThat(startAllThatMay(room, new Workers.Route(0, 0))).isGreaterThan(1);
    }

    /** Offers a room's worth of passes, none of which ever ends, and counts those that start. */
    private static int startAllThatMay(JobQueue room, Workers.Route route) {
        for (int started = 0; started < 100; started++) {
            var pass = new Pass(route, 10);
            room.add(pass, new Due(0, "shop"));
            boolean starts = room.next(_ -> true, () -> false) != null;
            room.remove(pass);
            if (!starts) {
                return started;
            }
            room.count(route, pass.bytes(), 1);
        }
        return 100;
    }
}
