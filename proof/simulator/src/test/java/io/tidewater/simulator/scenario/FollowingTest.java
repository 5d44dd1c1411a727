package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A takeover must not grow with the pack interval. */
class FollowingTest {
    @AutoClose
    final Story story = new Story(Story.hasty().packInterval(Duration.ofSeconds(60)), 1);

    @Test
    void theStandbyHasReadTheLogBeforeItsOwnerDies() {
        Client.Writer writer = story.open("job");
        // Through several packs and trims, which it must pass without beginning again.
        story.pass(10);
        var snapshots = story.when(reading(Keys.snapshotsOf(story.state().shard())), Fate.SUCCEEDS);
        for (int second = 0; second < 150; second++) {
            story.await(writer.append(1));
            story.pass(1);
        }
        assertThat(story.count(Count.SNAPSHOTS)).isGreaterThan(1);
        assertThat(story.state().packReferences().loggedBytes()).isPositive();
        long end = story.state().position();
        var log = story.when(
                reading(Keys.logOf(story.state().shard())).and(request -> Keys.numberIn(request.key()) < end),
                Fate.SUCCEEDS);
        var last = story.when(reading(story.state().keyAt(end)), Fate.SUCCEEDS);

        Machine old = story.owner();
        old.kill();
        story.awaitOwnerOtherThan(old);
        story.checkpoint();

        assertThat(log.hits()).isZero();
        assertThat(last.hits()).as("looks at what the claim was built on").isOne();
        assertThat(snapshots.hits()).isZero();
        assertThat(story.rowsInBase()).isEqualTo(150);
    }

    @Test
    void aSwampedStandbyDoesNotBeginToFollowUntilItHasCaughtUp() {
        var relief = new CompletableFuture<Void>();
        Client.Writer writer = story.open("job");
        story.cluster.machines().forEach(machine -> machine.swampUntil(relief));
        Machine old = story.owner();
        old.kill();
        story.awaitOwnerOtherThan(old);
        story.await(writer.append(1));
        long end = story.state().position();
        var owner = story.owner().host();
        var log = story.when(
                reading(Keys.logOf(story.state().shard()))
                        .and(request -> !request.sender().equals(owner) && Keys.numberIn(request.key()) <= end),
                Fate.SUCCEEDS);

        story.pass(15);
        assertThat(log.hits()).isZero();

        relief.complete(null);
        story.pass(5);
        assertThat(log.hits()).isPositive();
    }

    private static Predicate<StoreRequest> reading(String prefix) {
        return request ->
                request.verb() == StoreRequest.Verb.GET && request.key().startsWith(prefix);
    }
}
