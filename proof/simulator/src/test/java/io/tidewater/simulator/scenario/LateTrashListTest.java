package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.Keys;
import io.tidewater.core.format.TrashKey;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.StoreRequest.Verb;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A permit whose list is long in coming is dropped, and the list then deletes nothing. */
class LateTrashListTest {
    @AutoClose
    private final Story story = new Story();

    @Test
    void garbageIsFiledAgainIfItsListLandsWhileThePermitIsBeingDropped() {
        story.cleanUp();
        String trash = Keys.trashOf(story.state().shard());
        String replaced = story.tablet(0).home().base().metadataKey();
        var permits = story.hold(request -> request.puts() && request.key().startsWith(trash));
        story.write(1);
        story.checkpoint();
        story.untilHit(permits);
        story.cluster.machines().forEach(Machine::pause);
        permits.lift();
        story.pass(90);
        var lists = story.hold(request -> request.puts()
                && request.key().startsWith(trash)
                && TrashKey.permittedBy(request.key()).isEmpty());
        var drops = story.hold(request -> request.verb() == Verb.DELETE
                && TrashKey.permittedBy(request.key()).isPresent());
        story.cluster.machines().forEach(Machine::wake);
        story.until(() -> lists.hits() > 0 && drops.hits() > 0);

        lists.lift();
        story.pass(1);
        drops.lift();

        story.cleanUp();
        assertThat(story.cluster.store().objects().keySet()).doesNotContain(replaced);
    }
}
