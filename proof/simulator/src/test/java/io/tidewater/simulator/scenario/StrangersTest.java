package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.SimulatedStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of another store share the network, and some have the addresses that members had. */
class StrangersTest {
    private static final String STAGING = "staging";

    @AutoClose
    private final Story story = new Story();

    private final SimulatedStore elsewhere = new SimulatedStore(story.world);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStrangerAtADeadOwnersAddressIsNoMember(boolean onACopy) {
        // The client met the first node while it was alone, and a stranger in a lone node's place passes for a restart.
        story.await(story.client.router().ask(new Call.GetRoutes(List.of(), 0)));
        story.write(5);
        Machine dead = story.owner();
        dead.kill();
        if (onACopy) {
            copy("");
        }

        try (var stranger = new Outsider(story, dead.address(), elsewhere)) {
            story.pass(15);
            for (Machine member : story.peersOf(dead)) {
                assertThat(addressesIn(statusOf(member))).hasSize(2).doesNotContain(dead.address());
            }
            assertServesAlone(stranger, dead.address());
            story.await(story.open("job").append(5));
            assertThat(story.await(story.client.scan(Story.ORDERS, false))).isEqualTo(10);
        }
    }

    /** With {@code replicated} the original's heartbeats go on moving in the copy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOfARunningClusterIsNeverJoinedToIt(boolean replicated) {
        story.write(5);
        story.pass(5);
        copy("");

        try (var copy = new Outsider(story, STAGING, elsewhere)) {
            for (int look = 0; look < 300; look++) {
                assertThat(addressesIn(copy.status())).containsExactly(STAGING);
                assertThat(addressesIn(statusOf(story.owner()))).doesNotContain(STAGING);
                story.world.runFor(Duration.ofMillis(50));
                if (replicated) {
                    copy(Keys.NODES);
                }
            }
            assertServesAlone(copy, STAGING);
        }
    }

    @Test
    void aCopyThatCannotReachTheOriginalNeverRoutesToIt() {
        story.pass(5);
        copy("");
        story.cluster.addresses().forEach(original -> story.cluster.network().cut(STAGING, original));

        try (var copy = new Outsider(story, STAGING, elsewhere)) {
            for (int look = 0; look < 300; look++) {
                assertThat(addressesIn(copy.status())).containsExactly(STAGING);
                story.world.runFor(Duration.ofMillis(50));
            }
            assertServesAlone(copy, STAGING);
        }
    }

    @Test
    void aNodeThatDoesNotSayWhoItIsIsSentNoCall() {
        try (var _ = new Outsider(story, "nameless", story.cluster.store(), true)) {
            story.pass(10);
            for (Machine member : story.cluster.machines()) {
                assertThat(story.await(story.ask(member, new Call.Relay("nameless", new Call.GetStatus()))))
                        .isInstanceOf(Reply.Failure.class);
            }
        }
    }

    @Test
    void norIsOneOnACopyToldAnyStatus() {
        copy("");
        try (var copy = new Outsider(story, STAGING, elsewhere, true)) {
            story.pass(15);
            assertServesAlone(copy, STAGING);
            assertThat(addressesIn(statusOf(story.owner()))).doesNotContain(STAGING);
        }
    }

    @Test
    void aClientSendsNothingToACopyAtItsNodesAddress() {
        Machine dead = story.owner();
        Transport client = clientThatHasMet(dead);
        dead.kill();
        copy("");

        try (var _ = new Outsider(story, dead.address(), elsewhere)) {
            story.pass(10);
            var sent = ask(client, dead);
            story.until(sent::isDone);
            assertThat(sent).isCompletedExceptionally();
            assertThat(sent.exceptionNow()).hasMessageContaining("a copy of the store");
        }
        dead.start();
        story.pass(5);
        assertThat(story.await(ask(client, dead))).singleElement().isInstanceOf(Reply.Status.class);
    }

    @Test
    void aClientFollowsItsClusterThroughARestartOfEveryNode() {
        Transport client = clientThatHasMet(story.owner());
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);
        story.pass(5);

        List<CompletableFuture<List<Reply>>> sent = story.cluster.machines().stream()
                .map(machine -> ask(client, machine))
                .toList();
        story.pass(1);
        assertThat(sent).allSatisfy(reply -> assertThat(reply).isCompleted());
    }

    private Transport clientThatHasMet(Machine machine) {
        Transport client = story.cluster.network().seenFrom(new Host(story.world, "job"));
        story.pass(2);
        story.await(ask(client, machine));
        return client;
    }

    private static CompletableFuture<List<Reply>> ask(Transport client, Machine machine) {
        return client.send(machine.address(), List.of(new Call.GetStatus()));
    }

    private void copy(String prefix) {
        story.cluster.store().objects().forEach((key, bytes) -> {
            if (key.startsWith(prefix)) {
                elsewhere.direct().put(key, bytes);
            }
        });
    }

    private static void assertServesAlone(Outsider outsider, String address) {
        Reply.Status status = outsider.status();
        assertThat(addressesIn(status)).containsExactly(address);
        assertThat(status.nodes().getFirst().shards()).singleElement().matches(NodeStatus.ShardStatus::serving);
    }

    private Reply.Status statusOf(Machine machine) {
        return (Reply.Status) story.await(story.ask(machine, new Call.GetStatus()));
    }

    private static List<String> addressesIn(Reply.Status status) {
        return status.nodes().stream().map(NodeStatus::address).toList();
    }
}
