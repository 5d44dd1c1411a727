package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that reaches only a load balancer, and whose node is not its table's owner. */
class RelayTest {
    @AutoClose
    final Story story = new Story(Story.hasty().shards(3).failureTimeout(Duration.ofMillis(1200)), 1);

    private final Network network = story.cluster.network();
    private final List<Network.Request> passedOn = new ArrayList<>();
    private final List<Call.Append> atOwners = new ArrayList<>();
    private Client job;
    private Client.Writer writer;
    private long dialsBefore;

    @BeforeEach
    void connect() {
        network.observe(new Network.Observer() {
            @Override
            public void passedOn(Network.Request request) {
                passedOn.add(request);
            }

            @Override
            public void arrived(Network.Request request) {
                if (request.calls().getFirst() instanceof Call.Append append) {
                    atOwners.add(append);
                }
            }
        });
        for (int jobs = 0; passedOn.isEmpty(); jobs++) {
            assertThat(jobs).isLessThan(50);
            job = Client.behindBalancer(story.cluster, "job-" + jobs);
            writer = story.await(job.open(ORDERS, "stream-" + jobs));
            story.await(writer.append(1));
        }
        story.pass(6);
        atOwners.clear();
        dialsBefore = network.connectionsOpenedBy(job.host());
    }

    @Test
    void aStreamsBatchesReachTheOwnerOnceAndInOrder() {
        IntStream.range(0, 40).mapToObj(_ -> writer.append(1)).toList().forEach(story::await);

        assertThat(atOwners).extracting(Call.Append::sequence).hasSize(40).isSorted();
        assertThat(dials()).isZero();
    }

    @Test
    void onlyTheOwnerAcknowledgesHoweverLateItIs() {
        var log = story.hold(story.logging(LogRecord.Append.class));
        var batch = writer.append(1);
        story.pass(4);
        assertThat(batch).isNotDone();
        log.lift();
        story.await(batch);

        assertThat(atOwners).hasSize(1);
        assertThat(dials()).isZero();
    }

    @Test
    void aBatchWhoseAnswerIsLostIsSentOnceAndReportedInDoubt() {
        var log = story.hold(request -> request.puts() && request.key().contains("/log/"));
        var replies = network.seenFrom(new Host(story.world, "plain"))
                .send(relay().address(), passedOn.getLast().calls());
        story.until(() -> !atOwners.isEmpty());
        network.forgetConnectionsOf(relay().host());
        log.lift();

        assertThat(story.await(replies))
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        story.pass(10);
        assertThat(atOwners).hasSize(1);
    }

    @Test
    void aMovedShardCostsNoDial() {
        story.owner().stop();
        writeFor(10, Duration.ofSeconds(1));

        assertThat(dials()).isZero();
    }

    @Test
    void aFrozenOwnerIsReplacedWithoutADial() {
        story.owner().pause();
        writeFor(5, Duration.ofSeconds(2));

        assertThat(dials()).isZero();
    }

    @Test
    void aFrozenRelayIsLeft() {
        Machine frozen = relay();
        frozen.pause();
        network.takeOutOfBalancer(frozen.address());
        writeFor(5, Duration.ofMillis(1600));

        assertThat(dials()).isOne();
    }

    @Test
    void soIsOneThatIsHeardButDoesNotAnswer() {
        Machine slow = relay();
        network.takeOutOfBalancer(slow.address());
        var routes = story.await(job.router().ask(new Call.GetRoutes(List.of(), 0)));
        job.router().ask(new Call.GetRoutes(routes.routes(), 20_000));
        story.world.runFor(Duration.ofMillis(100));
        network.cut(job.host().name(), slow.address());
        writeFor(5, Duration.ofSeconds(3));

        assertThat(dials()).isOne();
    }

    @Test
    void soIsOneThatIsCutFromTheOwner() {
        network.takeOutOfBalancer(relay().address());
        network.cut(relay().address(), story.owner().address());

        writeFor(20, Duration.ofSeconds(10));
    }

    /** Only the longer silences would make a job dial more often than its budget allows. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aJobWhoseNodesAllStutterKeepsToItsBudgetAndSendsNoBatchMoreThanTwice(int seconds) {
        IntStream.range(0, 9).forEach(_ -> story.cluster.addMachine());
        story.pass(20);
        job = story.newClient();
        writer = story.await(job.open(ORDERS, "among-twelve"));
        dialsBefore = network.connectionsOpenedBy(job.host());
        List<CompletableFuture<?>> batches = new ArrayList<>();
        for (int stutter = 0; stutter < 18; stutter++) {
            story.cluster
                    .addresses()
                    .forEach(node -> network.cut(node, job.host().name()));
            batches.add(writer.append(1));
            story.pass(seconds);
            network.heal();
            story.world.runFor(Duration.ofMillis(100));
        }
        batches.forEach(story::await);

        assertThat(dials()).as("three at once, and one in each 20 s").isBetween(1L, 3L + 18 * seconds / 20);
        assertThat(atOwners).hasSizeBetween(18, 36);
    }

    private Machine relay() {
        return story.cluster.machines().stream()
                .filter(node -> node.address().equals(passedOn.getLast().address()))
                .findFirst()
                .orElseThrow();
    }

    private long dials() {
        return network.connectionsOpenedBy(job.host()) - dialsBefore;
    }

    private void writeFor(int seconds, Duration longestWait) {
        long end = story.world.nowNanos() + Duration.ofSeconds(seconds).toNanos();
        while (story.world.nowNanos() < end) {
            assertThat(story.world.runUntil(writer.append(1)::isDone, longestWait))
                    .as("acknowledged within %s", longestWait)
                    .isTrue();
        }
    }
}
