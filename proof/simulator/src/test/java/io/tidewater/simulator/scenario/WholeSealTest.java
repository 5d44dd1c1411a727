package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.Counters.Count;
import io.tidewater.core.record.LogRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A home that seals its table's other tablets, and publishes them together. */
class WholeSealTest {
    private static final Call.Seal ALL = new Call.Seal(ORDERS, null, 0, true, true);

    @AutoClose
    final Story story = new Story(Story.hasty().shards(4).mergeAge(Duration.ofMinutes(2)), 4);

    @BeforeEach
    void writeToEachTablet() {
        for (int tablet = 0; tablet < 4; tablet++) {
            story.writeTo(tablet, 1);
        }
    }

    @Test
    void oneCallGivesTheTicketAndOneVersionHoldsIt() {
        long versions = story.count(Count.PUBLISHES);

        assertThat(sealAll().generations()).containsExactly(1L, 1L, 1L, 1L);
        story.until(() -> story.count(Count.PUBLISHES) > versions);

        assertThat(story.tablet(0).home().published()).containsExactly(1L, 1L, 1L, 1L);
        assertThat(story.rowsInBase()).isEqualTo(4);
    }

    @Test
    void aTabletThatDoesNotAnswerIsLeftToTheClientAndHoldsUpNoOther() {
        String away =
                story.cluster.auditors().history().manifestOf(ORDERS, 3).shard().name();
        var stuck = story.hold(
                story.logging(LogRecord.Seal.class).and(put -> put.key().contains("/" + away + "/")));

        assertThat(sealAll().generations()).isNull();
        var checkpoint = story.client.checkpoint(ORDERS);
        story.until(() -> story.tablet(0).home().published().equals(List.of(1L, 1L, 1L, 0L)));
        assertThat(checkpoint).isNotDone();
        stuck.lift();

        assertThat(story.await(checkpoint).published()).containsExactly(1L, 1L, 1L, 1L);
    }

    private Reply.Sealed sealAll() {
        return (Reply.Sealed) story.await(story.ask(story.owner(), ALL));
    }
}
