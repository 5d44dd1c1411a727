package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes and jobs that have been told their zones. */
class ZonesTest {
    private static final String HOME = "zone-0";
    private static final int TABLETS = 16;

    /** The zone of the node to which a job sent each append. */
    private final List<String> sentTo = new ArrayList<>();

    @AutoClose
    private Story story;

    @ParameterizedTest
    @CsvSource({"3, false", "9, false", "9, true", "24, true"})
    void losingAZoneIsATakeoverByStandbys(int nodes, boolean silently) {
        begin(nodes);
        List<Client.Writer> writers = writersIn("zone-1");
        story.await(appendTo(writers));
        story.pass(15);
        assertThat(IntStream.range(0, TABLETS)
                        .mapToObj(tablet -> story.cluster
                                .ownerOf(ORDERS, tablet)
                                .orElseThrow()
                                .zone()))
                .contains(HOME);

        // A node that had not followed the log would have to begin with one.
        var snapshots = story.hold(Story.reading("/snapshots/"));
        machinesAtHome().forEach(silently ? Machine::pause : Machine::kill);
        CompletableFuture<?> stored = appendTo(writers);

        assertThat(story.world.runUntil(stored::isDone, Duration.ofSeconds(3))).isTrue();
        snapshots.lift();
        assertThat(story.rows()).isEqualTo(2 * TABLETS);
    }

    @ParameterizedTest
    @CsvSource({"3", "9"})
    void aJobSendsEveryRowToItsOwnZoneWhereverItsTablesAre(int nodes) {
        begin(nodes);
        List<Client.Writer> writers = writersIn(HOME);
        writeFor(writers, 1);
        sentTo.clear();

        writeFor(writers, 30);

        assertThat(sentTo).hasSize(30 * TABLETS).containsOnly(HOME);
    }

    @Test
    void aJobLeavesItsZoneWhenItMustAndComesBack() {
        begin(3);
        List<Client.Writer> writers = writersIn(HOME);
        writeFor(writers, 15);

        machinesAtHome().forEach(Machine::kill);
        CompletableFuture<?> stored = appendTo(writers);
        assertThat(story.world.runUntil(stored::isDone, Duration.ofSeconds(3))).isTrue();

        machinesAtHome().forEach(Machine::start);
        writeFor(writers, 70);
        sentTo.clear();
        writeFor(writers, 2);
        assertThat(sentTo).containsOnly(HOME);
    }

    @Test
    void aJobComesBackToARelayThatWasSlow() {
        begin(3);
        List<Client.Writer> writers = writersIn(HOME);
        writeFor(writers, 15);
        Machine relay = machinesAtHome().getFirst();

        sentTo.clear();
        relay.pause();
        CompletableFuture<?> stored = appendTo(writers);
        story.pass(4);
        relay.wake();
        story.await(stored);
        assertThat(sentTo).anyMatch(zone -> !zone.equals(HOME));

        writeFor(writers, 130);
        sentTo.clear();
        writeFor(writers, 2);
        assertThat(sentTo).containsOnly(HOME);
    }

    @Test
    void aJobGoesRoundARelayThatIsCutFromAnOwner() {
        begin(3);
        List<Client.Writer> writers = writersIn(HOME);
        writeFor(writers, 15);

        story.cluster.network().cut("node-0", "node-1");
        story.cluster.network().cut("node-1", "node-0");

        writeFor(writers, 70);
        assertThat(story.rows()).isEqualTo(85 * TABLETS);
    }

    private void begin(int nodes) {
        story = Story.inZones(nodes, Story.hasty().shards(3 * nodes).packInterval(Duration.ofSeconds(5)), TABLETS, 1);
        story.cluster.network().observe(new Network.Observer() {
            @Override
            public void arrived(Network.Request request) {
                if (request.has(Call.Append.class) && request.sender().name().startsWith("job")) {
                    sentTo.add(zoneOf(request.address()));
                }
            }

            @Override
            public void passedOn(Network.Request request) {
                arrived(request);
            }
        });
    }

    private String zoneOf(String address) {
        return Objects.requireNonNull(story.cluster
                .machines()
                .get(story.cluster.addresses().indexOf(address))
                .zone());
    }

    private List<Machine> machinesAtHome() {
        return story.cluster.machines().stream()
                .filter(machine -> HOME.equals(machine.zone()))
                .toList();
    }

    /** One for each tablet, each in a job of its own. */
    private List<Client.Writer> writersIn(String zone) {
        return IntStream.range(0, TABLETS)
                .mapToObj(tablet -> IntStream.iterate(0, i -> i + 1)
                        .mapToObj(i -> "job-" + i)
                        .filter(name -> HashSpace.tabletOf(name, TABLETS) == tablet)
                        .findFirst()
                        .orElseThrow())
                .map(name -> story.await(
                        new Client(story.cluster, name, story.cluster.addresses(), zone).open(ORDERS, name)))
                .toList();
    }

    private static CompletableFuture<?> appendTo(List<Client.Writer> writers) {
        return Futures.all(writers.stream().map(writer -> writer.append(1)).toList());
    }

    private void writeFor(List<Client.Writer> writers, int seconds) {
        for (int second = 0; second < seconds; second++) {
            story.await(appendTo(writers));
            story.pass(1);
        }
    }
}
