package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.StoreRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The right to list is granted apart from the others, and no shard can be taken or trimmed without it. */
class RefusedListingsTest {
    @AutoClose
    private final Story story = new Story(Story.hasty().shards(3), 3);

    @Test
    void aNodeThatMayNotListStaysOutUntilItMay() {
        Machine bad = story.owner();
        var refusal = story.when(sentBy(bad).and(RefusedListingsTest::lists), Fate.FAILS);
        story.pass(30);
        long takeovers = story.count(Counters.Count.TAKEOVERS);
        story.pass(120);

        assertThat(ownsAShard(bad)).isFalse();
        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        refusal.lift();
        story.until(() -> ownsAShard(bad));
    }

    @Test
    void listingsThatEveryNodeIsRefusedMoveNothing() {
        story.pass(10);
        long takeovers = story.count(Counters.Count.TAKEOVERS);
        var refusal = story.when(RefusedListingsTest::lists, Fate.FAILS);
        story.pass(60);

        story.write(1);
        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        refusal.lift();
    }

    private static boolean lists(StoreRequest request) {
        return request.verb() == StoreRequest.Verb.LIST;
    }

    private boolean ownsAShard(Machine machine) {
        return story.cluster.auditors().history().manifests().stream()
                .anyMatch(state -> state.claim().address().equals(machine.address()));
    }
}
