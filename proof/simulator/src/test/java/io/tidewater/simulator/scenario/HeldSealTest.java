package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.lake.ToyLake;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A seal that triggers the pass of a table of one tablet waits a little for it. */
class HeldSealTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void aQuickCheckpointNeedsNoSecondCall() {
        story.write(10);

        assertTicketAndReceipt(story.await(seal()), 1, 1);
    }

    @Test
    void aSlowPassDoesNotKeepTheTicketFromItsJob() {
        story.write(10);
        story.hold(uploading(ToyLake.DATA_SUFFIX));

        var reply = seal();
        story.pass(2);

        assertTicketAndReceipt(reply.resultNow(), 1, 0);
    }

    @Test
    void anOwnerThatIsReplacedMeanwhileGivesTheTicketAndNoProof() {
        story.write(10);
        var upload = story.hold(uploading(ToyLake.DATA_SUFFIX));
        var reply = seal();
        story.until(() -> story.count(Count.TRIGGERS) > 0);

        var old = story.freezeOwner();
        upload.lift();
        old.wake();

        assertTicketAndReceipt(story.await(reply), 1, 0);
    }

    private CompletableFuture<Reply> seal() {
        return story.ask(story.owner(), new Call.Seal(ORDERS, null, 0, true));
    }

    private static void assertTicketAndReceipt(Reply reply, long sealed, long published) {
        assertThat(reply).isInstanceOfSatisfying(Reply.Sealed.class, seal -> {
            assertThat(seal.generation()).isEqualTo(sealed);
            assertThat(Objects.requireNonNull(seal.receipt()).published()).containsExactly(published);
        });
    }
}
