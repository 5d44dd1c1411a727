package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Trouble that could feed itself. The store serves one queue at a fixed rate, and spends it even on requests whose senders
 * have given up, so every retry, hedge and takeover delays the rest. Jobs write and checkpoint throughout.
 * {@code -Dnodes=30} takes minutes.
 */
class OverloadTest {
    private static final int NODES = Integer.getInteger("nodes", 15);
    private static final int STEPS_A_SECOND = 50;

    /** About four times what the jobs need, in requests a second. */
    private static final int AMPLE = 100 * NODES;

    private static final int MOST_WAIT_SECONDS = 10;

    private final Story story = new Story(Settings.builder().shards(12), 1, Long.getLong("seed", 1));
    private final List<Job> jobs;
    private final Rule<?, ?> queue;
    private final List<CompletableFuture<?>> unfinished = new ArrayList<>();
    private int second;

    private record Job(Client client, Client.Writer writer) {}

    OverloadTest() {
        while (story.cluster.machines().size() < NODES) {
            story.cluster.addMachine();
        }
        story.pass(25);
        jobs = story.await(Futures.all(IntStream.range(0, 4 * NODES)
                .mapToObj(i -> {
                    Client client = story.newClient();
                    var table = new TableName("load", "t" + i);
                    return client.createTable(table, 1)
                            .thenCompose(_ -> client.open(table, "job"))
                            .thenApply(writer -> new Job(client, writer));
                })
                .toList()));
        queue = story.hold(_ -> true);
        run(5, AMPLE);
    }

    @Test
    void tenTimesWhatTheStoreCanServeEndsWhenTheStoreIsAmpleAgain() {
        run(40, AMPLE / 40);
        // The cause lasts until the store has worked off what it was sent meanwhile.
        run(Math.ceilDiv(queue.release(0), AMPLE), AMPLE);
        assertRecovers();
    }

    @Test
    void fiveTimesWhatTheStoreCanServeEndsInTimeThoughTheStoreHasItsQueueToWorkOff() {
        run(40, AMPLE / 20);
        assertRecovers();
    }

    @Test
    void theLossOfAThirdOfTheNodesAtOnceSinksNoOther() {
        story.cluster.machines().stream().skip(2L * NODES / 3).forEach(Machine::kill);
        assertRecovers();
    }

    @Test
    void aRestartOfEveryNodeUnderLoadEndsWhenTheyAreBack() {
        story.cluster.machines().forEach(Machine::kill);
        run(10, AMPLE);
        story.cluster.machines().forEach(Machine::start);
        assertRecovers();
    }

    /** What was waiting ends in time, and afterwards nothing waits for long and no shard moves. */
    private void assertRecovers() {
        assertAllEndWithin(MOST_WAIT_SECONDS);
        long takeovers = story.count(Counters.Count.TAKEOVERS);
        run(5, AMPLE);
        assertAllEndWithin(2);
        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        assertThat(story.count(Counters.Count.CLAIMS_LOST)).isZero();
    }

    private void assertAllEndWithin(int seconds) {
        var waiting = List.copyOf(unfinished);
        run(seconds, AMPLE);
        assertThat(waiting.stream()
                        .filter(call -> call.state() != Future.State.SUCCESS)
                        .count())
                .as("calls that wait after %d s", seconds)
                .isZero();
    }

    /** Each job appends once a second, and checkpoints every twenty. */
    private void run(int seconds, int requestsASecond) {
        for (int end = second + seconds; second < end; second++) {
            for (int i = 0; i < jobs.size(); i++) {
                Job job = jobs.get(i);
                unfinished.add(job.writer().append(1));
                if ((i + second) % 20 == 0) {
                    unfinished.add(job.client().checkpoint(job.writer().table()));
                }
            }
            for (int step = 0; step < STEPS_A_SECOND; step++) {
                queue.release(requestsASecond / STEPS_A_SECOND);
                story.world.runFor(Duration.ofSeconds(1).dividedBy(STEPS_A_SECOND));
            }
            unfinished.removeIf(call -> call.state() == Future.State.SUCCESS);
        }
    }
}
