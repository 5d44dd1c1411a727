package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A copy of a table's creation arrives long after the table was dropped. */
class LateCreationTest {
    private static final TableName BRIEF = new TableName("shop", "brief");

    @AutoClose
    private final Story story = new Story();

    @Test
    void itMakesNoTableHoweverManyOthersWereDroppedSince() {
        TableDefinition table = story.await(story.client.createTable(BRIEF, 1));
        story.await(story.client.drop(BRIEF));
        story.await(Futures.all(IntStream.range(0, 10_050)
                .mapToObj(other -> story.ask(story.owner(), new Call.RemoveTablet(BRIEF, "other-" + other, 1, 0)))
                .toList()));
        assertThat(story.state().hasTombstone(table.id())).isFalse();
        story.restartOwner();
        story.write(1);

        Reply late = story.await(story.ask(
                story.owner(),
                new Call.CreateTable(BRIEF, table.id(), table.schemas().getFirst(), 1, List.of())));

        assertThat(late)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.NO_SUCH_TABLE));
        story.await(story.client.createTable(BRIEF, 1));
    }
}
