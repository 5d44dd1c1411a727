package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.record.LogRecord;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.Rows;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Columns that change while calls are late, repeated or cut off. */
class ColumnChangesTest {
    @AutoClose
    final Story story = new Story(Story.hasty(), 2);

    @Test
    void aReplacedColumnRefusesNewRowsButNotARepeatEvenAfterARestart() {
        TableDefinition old = story.await(story.client.addColumn(ORDERS, "x")).definition();
        Client.Writer writer = story.open("job");
        story.await(writer.append(3));
        story.await(story.client.dropColumn(ORDERS, "x"));
        story.await(writer.append(2));
        story.await(story.client.addColumn(ORDERS, "x"));
        story.restartOwner();

        int tablet = HashSpace.tabletOf("job", 2);
        long token = story.await(story.client.router().call(new Call.ListStreams(ORDERS, old.id(), tablet)))
                .streams()
                .getFirst()
                .token();
        byte[] rows = BatchCodec.encode(Rows.batch(old.schema(), 0, 2));
        var repeat = new Call.Append(
                ORDERS, old.id(), tablet, "job", token, 3, 2, old.schemaId(), null, RowFormat.NATIVE, rows);
        assertThat(story.await(story.client.router().call(repeat)).nextOffset()).isEqualTo(5);

        assertThat(refusalOf(writer.append(1))).isEqualTo(ErrorCode.SCHEMA_CONFLICT);
        story.await(story.open("job").append(1));
        assertThat(story.rows()).isEqualTo(6);
    }

    @Test
    void aLateCopyDoesNotTurnAutoColumnsOnAgain() {
        TableDefinition on =
                story.await(story.client.setAutoColumns(ORDERS, true)).definition();
        story.await(story.client.setAutoColumns(ORDERS, false));

        assertThat(refusalOf(story.client.router().call(new Call.SetAutoColumns(ORDERS, on.id(), 0, true))))
                .isEqualTo(ErrorCode.SCHEMA_CONFLICT);
        assertThat(story.await(story.open("job").bring("x"))).isEqualTo(Rows.FIRST_SCHEMA);
    }

    @Test
    void writersThatBringColumnsWhileTheHomeRestartsGetEachOnce() {
        story.await(story.client.setAutoColumns(ORDERS, true));
        var writers =
                IntStream.range(0, 6).mapToObj(i -> story.open("job-" + i)).toList();
        var stuck = story.hold(story.logging(LogRecord.Installed.class));
        var brought = IntStream.range(0, 6)
                .mapToObj(i -> writers.get(i).bring("x" + i % 3))
                .toList();
        story.untilHit(stuck);
        stuck.lift();
        story.restartOwner();

        brought.forEach(story::await);
        writers.forEach(writer -> story.await(writer.append(2)));

        assertThat(story.tablet(0).definition().schema().names())
                .containsExactlyInAnyOrder("id", "width", "x0", "x1", "x2");
        assertThat(story.rows()).isEqualTo(12);
    }

    private ErrorCode refusalOf(CompletableFuture<?> call) {
        story.until(call::isDone);
        return TidewaterException.from(call.exceptionNow()).code();
    }
}
