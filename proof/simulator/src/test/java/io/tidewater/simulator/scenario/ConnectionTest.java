package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Host;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ConnectionTest {
    @AutoClose
    final Story story = new Story(Story.hasty().shards(3), 3);

    @Test
    void aCheckpointOfTabletsOnSeveralNodesTakesOneConnectionHoweverLongItWaits() {
        for (int tablet = 0; tablet < 3; tablet++) {
            story.writeTo(tablet, 2);
        }
        var files = story.hold(Story.uploading(".metadata"));
        Client job = story.newClient();

        var checkpoint = job.checkpoint(ORDERS);
        story.pass(25);
        files.lift();
        story.await(checkpoint);

        assertThat(connectionsOpenedBy(job)).isOne();
    }

    @Test
    void aCallThatWasPassedOnGoesStraightToAnOwnerThatItsNodeIsCutFrom() {
        story.writeTo(0, 2);
        Machine owner = story.owner();
        Client job = story.newClient();
        story.cluster.network().cut(job.host().name(), owner.address());
        story.await(job.router().ask(new Call.GetStatus()));
        story.pass(10);
        story.cluster.network().heal(job.host().name(), owner.address());
        story.peersOf(owner).forEach(peer -> story.cluster.network().cut(peer.address(), owner.address()));

        var seal = job.router().call(new Call.Seal(ORDERS, null, 0, false));

        assertThat(story.world.runUntil(seal::isDone, Duration.ofSeconds(3))).isTrue();
        assertThat(seal.join().generation()).isPositive();
    }

    @Test
    void lateAcknowledgementsOpenNoConnectionAndRepeatNoBatch() {
        Client.Writer writer = story.open("job");
        long opened = connectionsOpenedBy(story.client);
        var log = story.hold(story.logging(LogRecord.Append.class));

        for (int second = 0; second < 4; second++) {
            writer.append(1);
            story.pass(1);
        }
        log.lift();
        story.await(writer.append(1));

        assertThat(connectionsOpenedBy(story.client)).isEqualTo(opened);
        assertThat(story.count(Counters.Count.APPENDS))
                .as("two singly, and three joined")
                .isEqualTo(3);
        assertThat(story.count(Counters.Count.ROWS)).isEqualTo(5);
    }

    @Test
    void aRequestThatALiveOwnerNeverAnswersIsSentAgain() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(1));
        story.cluster.network().forgetConnectionsOf(story.client.host());

        var checkpoint = story.client.checkpoint(ORDERS);

        assertThat(story.world.runUntil(checkpoint::isDone, Duration.ofSeconds(11)))
                .isTrue();
        assertThat(story.rowsInBase()).isOne();
    }

    @Test
    void aCallThatIsStuckGetsARetrySignalAtItsDeadline() {
        // Otherwise the owner may hand the shard on, which answers the call sooner.
        story.peersOf(story.owner()).forEach(Machine::kill);
        story.pass(5);
        story.hold(request -> request.puts() && request.key().contains("/log/"));

        var seal = story.ask(story.owner(), new Call.Seal(ORDERS, null, 0, false));
        story.world.runFor(Deadlines.CALL.minusSeconds(1));
        assertThat(seal).isNotDone();
        story.pass(3);

        assertThat(((Reply.Failure) seal.join()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aKilledOwnersShardsAreRoutedElsewhereWithinMilliseconds() {
        Machine owner = story.owner();
        Machine peer = story.peersOf(owner).getFirst();
        var routes = (Reply.Routes) story.await(story.ask(peer, new Call.GetRoutes(List.of(), 0)));
        var news = story.ask(peer, new Call.GetRoutes(routes.routes(), 60_000));
        story.pass(1);

        owner.kill();

        assertThat(story.world.runUntil(news::isDone, Duration.ofMillis(15))).isTrue();
    }

    @Test
    void aNodeKeepsItsShardsWhileItsPeersAreFullOfClientsCalls() {
        Machine idle = story.owner();
        long takeovers = story.count(Counters.Count.TAKEOVERS);
        var routes = (Reply.Routes) story.await(story.ask(idle, new Call.GetRoutes(List.of(), 0)));
        List<Call<?>> polls = Collections.nCopies(Machine.WAITING_CALLS, new Call.GetRoutes(routes.routes(), 60_000));

        for (Machine full : story.peersOf(idle)) {
            story.cluster.network().seenFrom(new Host(story.world, "crowd")).send(full.address(), polls);
        }
        story.pass(30);

        for (Machine full : story.peersOf(idle)) {
            assertThat(((Reply.Failure) story.await(story.ask(full, new Call.GetStatus()))).code())
                    .isEqualTo(ErrorCode.BUSY);
        }
        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        story.pass(31);
    }

    private long connectionsOpenedBy(Client client) {
        return story.cluster.network().connectionsOpenedBy(client.host());
    }
}
