package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.LostLog;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies of requests from a history that {@code accept-loss} gave up, which arrive once it has ended. */
class LateCopiesAfterALossTest {
    /**
     * The command cannot fence a segment of which nothing is left, and its owner then finds all its objects again. No time passes
     * for a node whose clock has stood still.
     */
    @ParameterizedTest
    @CsvSource({"1, false, false", "3, false, false", "3, true, false", "3, false, true"})
    void anOwnerWhoseWholeSegmentLandsAgainAcknowledgesNothing(int writes, boolean clockStops, boolean listingsHang) {
        try (var story = newStory(1, 1)) {
            Client.Writer writer = story.open("job");
            story.restartOwner();
            for (int i = 0; i < writes; i++) {
                story.await(writer.append(1));
            }
            Machine old = story.owner();
            story.cluster.machines().forEach(Machine::pause);
            long pausedNanos = story.world.nowNanos();
            long link = story.state().fences().getLast();
            long end = story.state().position();
            List<String> lost = LongStream.rangeClosed(link, end)
                    .mapToObj(story.state()::keyAt)
                    .toList();
            Map<String, byte[]> before = Map.copyOf(story.cluster.store().objects());
            accept(story, link - 2, end);

            lost.forEach(key ->
                    story.cluster.store().seenByCommands().putIfAbsent(key, Objects.requireNonNull(before.get(key))));
            story.estrange(old);
            story.confine(story.client, old);
            if (clockStops) {
                old.host().miss(Duration.ofNanos(story.world.nowNanos() - pausedNanos));
            }
            if (listingsHang) {
                story.hold(Story.sentBy(old).and(request -> request.verb() == StoreRequest.Verb.LIST));
            }
            old.wake();
            var late = writer.append(1);
            story.pass(3);

            assertThat(late).isNotDone();
            assertThat(old.count(Count.CLAIMS_LOST)).isOne();
            story.client.host().kill();
        }
    }

    /** Its other tablet has a tombstone, so its home needs one too. */
    @Test
    void aTableThatLostOnlyItsHomeIsNotMadeAgain() {
        try (var story = newStory(12, 2)) {
            story.writeTo(0, 1);

            assertThat(failureOf(story, loseAndRepeatTheCreation(story))).isEqualTo(ErrorCode.NO_SUCH_TABLE);
        }
    }

    @Test
    void aTableThatIsMadeAgainUnderItsIdRefusesTheLostOnesPositionsAndTickets() {
        try (var story = newStory(12, 1)) {
            story.write(2);
            Receipt lost = story.await(story.client.checkpoint(ORDERS));

            story.await(loseAndRepeatTheCreation(story));
            story.write(3);
            Receipt made = story.await(story.client.checkpoint(ORDERS));

            assertThat(made.tableId()).isEqualTo(lost.tableId());
            TableDefinition table = story.tablet(0).definition();
            BaseTable base = story.tablet(0).home().base();
            assertThatThrownBy(() -> base.sequenceOf(table, lost.position(), base.position(table)))
                    .extracting("code")
                    .isEqualTo(ErrorCode.BAD_POSITION);
            var withoutOrigin = new Call.Watch(ORDERS, lost.tableId(), 0, lost.published(), 0, null);
            assertThat(failureOf(story, story.client.router().call(withoutOrigin)))
                    .isEqualTo(ErrorCode.BAD_TICKET);
        }
    }

    /** Its writer believes that the stream has rows which are gone. */
    @Test
    void aLateCopyOfAnOpenDoesNotGiveItsTokenAgainInSuchATable() {
        try (var story = newStory(12, 1)) {
            var open = new Call.OpenStream(ORDERS, story.tablet(0).definition().id(), 0, "job", "writer", 0);
            long lost = story.await(story.client.router().call(open)).stream().token();

            story.await(loseAndRepeatTheCreation(story));

            assertThat(story.await(story.client.router().call(open)).stream().token())
                    .isNotEqualTo(lost);
        }
    }

    /** The id of its schema has passed to another, in which its rows make no sense. */
    @Test
    void aWriterOfALostSchemaHearsThatItsStreamIsGoneAndNotThatItsRowsAreBad() {
        try (var story = newStory(1, 1)) {
            String id = story.tablet(0).definition().id();
            long kept = story.state().position();
            story.await(story.client.addColumn(ORDERS, "lost"));
            var open = new Call.OpenStream(ORDERS, id, 0, "job", "writer", 0);
            long lost = story.await(story.client.router().call(open)).stream().token();
            accept(story, kept, story.state().position());
            story.cluster.machines().forEach(Machine::kill);
            story.cluster.machines().forEach(Machine::start);
            story.await(story.client.addColumn(ORDERS, "other"));

            byte[] rows = BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, 0, 1));
            LongFunction<ErrorCode> refusalOf = token -> failureOf(
                    story,
                    story.client
                            .router()
                            .call(new Call.Append(ORDERS, id, 0, "job", token, 0, 1, 1, null, RowFormat.NATIVE, rows)));
            assertThat(refusalOf.apply(lost)).isEqualTo(ErrorCode.NO_SUCH_STREAM);

            var again = new Call.OpenStream(ORDERS, id, 0, "job", "successor", 0);
            long present =
                    story.await(story.client.router().call(again)).stream().token();
            assertThat(refusalOf.apply(lost)).isEqualTo(ErrorCode.STREAM_FENCED);
            assertThat(refusalOf.apply(present)).isEqualTo(ErrorCode.BAD_ROWS);
        }
    }

    private static CompletableFuture<?> loseAndRepeatTheCreation(Story story) {
        TableDefinition table = story.tablet(0).definition();
        accept(story, 1, story.state().position());
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);
        return story.client
                .router()
                .call(new Call.CreateTable(ORDERS, table.id(), table.schema(), table.tablets(), List.of()));
    }

    private static ErrorCode failureOf(Story story, CompletableFuture<?> call) {
        return story.await(
                call.handle((_, failure) -> TidewaterException.from(Objects.requireNonNull(failure, "it succeeded"))
                        .code()));
    }

    private static Story newStory(int shards, int tablets) {
        return new Story(Story.hasty().shards(shards).packInterval(Duration.ofDays(1000)), tablets);
    }

    private static void accept(Story story, long kept, long last) {
        assertThat(new LostLog(story.cluster).accept(story.state().shard(), kept, last, last))
                .isTrue();
    }
}
