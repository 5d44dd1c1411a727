package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.TrashFate;
import io.tidewater.core.format.TrashKey;
import io.tidewater.core.format.TrashList;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Rule;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.StoreRequest.Verb;
import io.tidewater.store.Bucket;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A node is paused while it empties a trash list, and a recovery removes that list before it wakes. */
class WokenEmptierTest {
    private static final String STEM = TableFolders.ALL + "0123456789abcdef-";
    private static final List<String> FILES = List.of(STEM + "0/restored", STEM + "1/restored");

    @AutoClose
    private final Story story = new Story();

    private final Bucket bucket = story.cluster.store().direct();
    private final String list = TrashKey.key(story.state().shard(), 0, 0, 0, 1);
    private final String permit = TrashKey.permitFor(list).orElseThrow();

    @Test
    void itDeletesNoListedFile() {
        file(FILES);
        assertSparedAfterPauseAt(story.hold(reading(list)));
    }

    @Test
    void itDeletesNothingInADroppedTablesFolder() {
        file(List.of(STEM));
        assertSparedAfterPauseAt(story.hold(
                request -> request.verb() == Verb.LIST && request.key().startsWith(STEM)));
    }

    @Test
    void itDeletesNothingOnASecondReadingOfItsPermitThatItSleptThrough() {
        file(FILES);
        var held = story.hold(reading(list));
        for (int slowReads = 0; slowReads < 2; slowReads++) {
            story.untilHit(held);
            story.world.runFor(Duration.ofMillis(1100));
            var slow = held;
            held = story.hold(reading(permit));
            slow.lift();
        }

        assertSparedAfterPauseAt(held);
    }

    @Test
    void aListThatWasSparedDeletesNothingThoughItLandsAgainWithItsPermit() {
        bucket.put(TrashKey.fateOf(list), Envelope.TRASH_FATE.write(TrashFate.SPARED));
        for (int landing = 0; landing < 2; landing++) {
            file(FILES);

            story.until(() -> !story.cluster.store().objects().containsKey(list));
            story.pass(60);

            assertThat(story.cluster.store().objects().keySet()).containsAll(FILES);
        }
        bucket.delete(FILES);
    }

    @Test
    void aStoreThatIsOnlySlowIsCleaned() {
        file(FILES);
        var held = story.hold(reading(list).or(reading(permit)));

        for (int reads = 0; reads < 8; reads++) {
            story.world.runFor(Duration.ofMillis(1500));
            held.release(Integer.MAX_VALUE);
        }

        assertThat(story.cluster.store().objects().keySet()).doesNotContainAnyElementsOf(FILES);
    }

    private static Predicate<StoreRequest> reading(String key) {
        return request -> request.verb() == Verb.GET && request.key().equals(key);
    }

    private void file(List<String> garbage) {
        FILES.forEach(file -> bucket.put(file, new byte[1]));
        bucket.put(permit, Envelope.TRASH.write(new TrashList(List.of())));
        bucket.put(list, Envelope.TRASH.write(new TrashList(garbage)));
    }

    private void assertSparedAfterPauseAt(Rule<?, ?> held) {
        story.untilHit(held);
        Machine emptier = story.owner();

        emptier.pause();
        held.lift();
        story.pass(1);
        bucket.delete(List.of(list, permit));
        story.pass(1);
        emptier.wake();
        story.pass(10);

        assertThat(story.cluster.store().objects().keySet()).containsAll(FILES);
        bucket.delete(FILES);
    }
}
