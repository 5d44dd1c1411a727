package io.tidewater.core.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.memory.Budget;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who is told of a new owner, and when. */
class SessionsTest {
    private static final Call.Append APPEND =
            new Call.Append(new TableName("a", "b"), "id", 0, "s", 1, 0, 1, 0, null, RowFormat.NATIVE, new byte[0]);

    private final RouteFeed feed = new RouteFeed();
    private final Budget budget = new Budget(1 << 20, 100);
    private final Sessions sessions =
            new Sessions(new Sessions.Port("n0", feed, budget, budget, Runnable::run, 0), new AtOnce());

    @Test
    void inALargeClusterAWriterHearsOfOthersShardsWithItsNextAcknowledgement() {
        var writer = new Client(APPEND);
        var waiter = new Client(new Call.GetRoutes(List.of(), 0));

        giveShardTo("n1", 30);
        giveShardTo("n2", 30);
        assertThat(writer.owners).isEmpty();
        assertThat(waiter.owners).containsExactly("n1", "n2");

        writer.call(APPEND);
        writer.call(APPEND);
        assertThat(writer.owners).containsExactly("n2");
    }

    @Test
    void theNewOwnerTellsItsWritersAtOnce() {
        var writer = new Client(APPEND);
        giveShardTo("n0", 30);
        assertThat(writer.owners).containsExactly("n0");
    }

    @Test
    void everyNodeOfASmallClusterTellsItsWritersAtOnce() {
        var writer = new Client(APPEND);
        giveShardTo("n1", 3);
        assertThat(writer.owners).containsExactly("n1");
    }

    private void giveShardTo(String owner, int nodes) {
        feed.follow(
                _ -> new CompletableFuture<>(),
                new Reply.Routes(
                        List.of(new Route("000", 0, 1, owner)),
                        IntStream.range(0, nodes).mapToObj(i -> "n" + i).toList(),
                        IntStream.range(0, nodes).mapToObj(i -> "run" + i).toList(),
                        "ours"));
    }

    /** Both ends of a connection whose calls are answered at once. */
    private final class Client implements Pipe, Service {
        final List<String> owners = new ArrayList<>();
        private final Session session = sessions.open(this, this, true);

        Client(Call<?> first) {
            call(first);
        }

        void call(Call<?> call) {
            session.beginRead();
            session.receive(new Frame.Request(1, call));
            session.endRead(false);
        }

        @Override
        public void write(Frame frame) {
            if (frame instanceof Frame.News news) {
                news.routes().routes().forEach(route -> owners.add(String.valueOf(route.address())));
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}

        @Override
        public void check(Call<?> call) {}

        @Override
        public CompletableFuture<? extends Reply> answer(Call<?> call) {
            return CompletableFuture.completedFuture(new Reply.Done());
        }
    }

    /** Time stands still, and tasks run on the calling thread. */
    private static final class AtOnce implements Scheduler {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(0);
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return () -> {};
        }
    }
}
