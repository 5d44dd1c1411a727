package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.layout.Envelope;
import io.tidewater.core.layout.Filing;
import io.tidewater.core.layout.TableFolders;
import io.tidewater.core.layout.Trash;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.StoreRequest.Verb;
import io.tidewater.store.Bucket;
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
    private final String list = Filing.key(story.manifest().shard(), 0, 0, 0, 1);

    @Test
    void itDeletesNoListedFile() {
        assertSparedAfterPauseAt(
                FILES, request -> request.verb() == Verb.GET && request.key().equals(list));
    }

    @Test
    void itDeletesNothingInADroppedTablesFolder() {
        assertSparedAfterPauseAt(
                List.of(STEM),
                request -> request.verb() == Verb.LIST && request.key().startsWith(STEM));
    }

    private void assertSparedAfterPauseAt(List<String> garbage, Predicate<StoreRequest> step) {
        String permit = Filing.permitFor(list).orElseThrow();
        FILES.forEach(file -> bucket.put(file, new byte[1]));
        bucket.put(permit, Envelope.TRASH.write(new Trash(List.of())));
        bucket.put(list, Envelope.TRASH.write(new Trash(garbage)));
        var held = story.hold(step);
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
