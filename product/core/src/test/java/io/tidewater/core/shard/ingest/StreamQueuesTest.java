package io.tidewater.core.shard.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.shard.ingest.StreamQueues.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The one rule that keeps a stream's appends in order. */
class StreamQueuesTest {
    private final StreamQueues queues = new StreamQueues();
    private final List<Integer> logged = new ArrayList<>();

    @Test
    void batchesAreUploadedSideBySideAndLoggedInOrder() {
        Append first = add("s", 1, State.UPLOADING);
        Append second = add("s", 2, State.UPLOADING);
        add("s", 3);
        assertThat(second.state).isEqualTo(State.UPLOADING);

        queues.finish(second);
        assertThat(logged).isEmpty();

        queues.finish(first);
        assertThat(logged).containsExactly(1, 2, 3);
    }

    @Test
    void noAppendTakesMemoryBeforeTheOneAheadHasAskedForIt() {
        add("s", 1, State.CHECKING);
        assertThat(add("s", 2).state).isEqualTo(State.CHECKING);
    }

    @Test
    void aStreamDoesNotWaitForAnother() {
        add("slow", 1, State.ADMITTING);
        add("quick", 2);
        assertThat(logged).containsExactly(2);
    }

    @Test
    void refusingTheNewestAppendKeepsTheNextBehindTheOlderOnes() {
        Append first = add("s", 1, State.DECODING);
        queues.remove(add("s", 2, State.CHECKING));
        add("s", 3);
        assertThat(logged).isEmpty();

        queues.finish(first);
        assertThat(logged).containsExactly(1, 3);
    }

    @Test
    void aVeryLongQueueDrainsWhenItsFirstAppendIsRefused() {
        Append first = add("s", 0, State.UPLOADING);
        IntStream.rangeClosed(1, 100_000).forEach(number -> add("s", number));
        queues.remove(first);
        assertThat(logged).hasSize(100_000).isSorted();
    }

    @Test
    void whateverOrderWorkEndsInEveryAppendThatIsNotRefusedIsLoggedInOrder() {
        var random = new Random(1);
        var appends = new ArrayList<Append>();
        var expected = new ArrayList<Integer>();
        while (appends.size() < 2000 || appends.stream().anyMatch(append -> append.waits)) {
            List<Append> waiting =
                    appends.stream().filter(append -> append.waits).toList();
            if (appends.size() < 2000 && (waiting.isEmpty() || random.nextInt(3) == 0)) {
                expected.add(appends.size());
                appends.add(add(
                        "s",
                        appends.size(),
                        Stream.of(State.values())
                                .filter(_ -> random.nextInt(3) == 0)
                                .toArray(State[]::new)));
                continue;
            }
            Append next = waiting.get(random.nextInt(waiting.size()));
            next.waits = false;
            if (random.nextInt(8) == 0) {
                expected.removeIf(number -> number == next.number);
                queues.remove(next);
            } else {
                queues.finish(next);
            }
        }
        assertThat(logged).isEqualTo(expected);
    }

    private Append add(String stream, int number, State... slowIn) {
        var append = new Append(stream, number, List.of(slowIn));
        queues.add(append);
        return append;
    }

    private final class Append extends StreamQueues.Entry {
        final int number;
        final List<State> slowIn;
        State state = State.ARRIVED;
        boolean waits;

        Append(String stream, int number, List<State> slowIn) {
            super(new Call.Append(
                    new TableName("a", "b"), "id", 0, stream, 1, number, 1, 0, null, RowFormat.NATIVE, new byte[0]));
            this.number = number;
            this.slowIn = slowIn;
        }

        @Override
        protected void enter(State next) {
            state = next;
            if (next == State.LOGGING) {
                logged.add(number);
            } else if (slowIn.contains(next)) {
                waits = true;
            } else {
                queues.finish(this);
            }
        }
    }
}
