package io.tidewater.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.fake.FakeNodes;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Router;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamWriterTest {
    private static final Schema OLD = Schema.parse("url string");
    private static final Schema NEW = OLD.addColumn("user", Type.parse("long"));
    private static final TableDefinition CLICKS =
            new TableDefinition(TableName.parse("web.clicks"), "t1", 1, List.of(OLD, NEW), List.of());
    private static final Reply FULL = Reply.Failure.of(ErrorCode.BUSY, "full");

    private final FakeClock clock = new FakeClock(1);
    private final FakeNodes nodes = new FakeNodes();

    private StreamWriter open(StreamOptions options) {
        var writer = new Streams(new Router(List.of("a"), nodes, clock), clock).open(CLICKS, "job", options);
        answer(new Reply.Opened(new StreamState("job", 9, 0, null, 0)));
        return writer.join();
    }

    private Call<?> answer(Reply... replies) {
        clock.runFor(Duration.ZERO);
        FakeNodes.Request request = nodes.last();
        request.answer(replies);
        clock.runFor(Duration.ZERO);
        return request.calls().get(0);
    }

    private static RowBatch row(String url) {
        return RowBatch.builder(OLD).addRow(url).build();
    }

    private static void assertRefused(ErrorCode code, ThrowingCallable append) {
        assertThatThrownBy(append).hasFieldOrPropertyWithValue("code", code);
    }

    @Test
    void aFullBufferRefusesAppendsUntilAnAcknowledgementMakesRoom() {
        StreamWriter writer = open(StreamOptions.defaults().withBufferBytes(1_000));
        writer.append(row("x".repeat(1_000)));

        assertRefused(ErrorCode.BUSY, () -> writer.append(row("/")));
        var ready = writer.whenReady();
        assertThat(ready).isNotDone();
        answer(new Reply.Appended(1));

        assertThat(ready).isCompleted();
        assertThat(writer.nextOffset()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyBatchGetsThroughANodeThatIsOftenFullAndAnswersInAnyOrder(long seed) {
        var random = new Random(seed);
        StreamWriter writer = open(StreamOptions.defaults());
        nodes.requests.clear();
        var acknowledged = new ArrayList<Long>();
        var node = new OftenFull(random);
        for (int turn = 0; turn < 20_000 && acknowledged.size() < 100; turn++) {
            if (turn < 100) {
                writer.append(row("x".repeat(random.nextInt(600_000)))).thenAccept(acknowledged::add);
            }
            clock.runFor(Duration.ofMillis(random.nextInt(40)));
            nodes.requests.removeIf(request -> request.response().isCancelled() && random.nextBoolean());
            if (!nodes.requests.isEmpty() && random.nextInt(3) == 0) {
                FakeNodes.Request request = nodes.requests.remove(random.nextInt(nodes.requests.size()));
                request.answer(request.calls().stream().map(node::answer).toArray(Reply[]::new));
            }
        }

        assertThat(acknowledged)
                .isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
        assertThat(node.stored).isEqualTo(100);
    }

    /** Appends a batch each second, and gives what the node, which answers nothing, has been sent. */
    private List<FakeNodes.Request> fallBehind(StreamWriter writer, List<CompletableFuture<Long>> outcomes) {
        nodes.requests.clear();
        List<Supplier<CompletableFuture<Long>>> appends = List.of(
                () -> writer.append(row("/1"), "a"),
                () -> writer.append(row("/2"), "b"),
                () -> writer.append(row("/3"), "c"),
                () -> writer.append(RowBatch.builder(OLD).build(), "d"),
                () -> writer.append(row("/4")),
                () -> writer.append(row("/5")));
        for (var append : appends) {
            outcomes.add(append.get());
            clock.runFor(Duration.ofSeconds(1));
        }
        return List.copyOf(nodes.requests);
    }

    @Test
    void aBacklogGoesAsOneWithItsLastCursorAndEachBatchGetsItsOwnOffset() {
        var outcomes = new ArrayList<CompletableFuture<Long>>();
        List<FakeNodes.Request> sent = fallBehind(open(StreamOptions.defaults()), outcomes);
        assertThat(sent).hasSize(2);

        sent.get(0).answer(new Reply.Appended(1));
        sent.get(1).answer(new Reply.Appended(2));
        var joined = (Call.Append) answer(new Reply.Appended(5));

        assertThat(joined.offset()).isEqualTo(2);
        assertThat(joined.cursor()).isEqualTo("d");
        assertThat(joined.rows())
                .isEqualTo(BatchCodec.encode(RowBatch.builder(OLD)
                        .addRow("/3")
                        .addRow("/4")
                        .addRow("/5")
                        .build()));
        assertThat(outcomes).extracting(outcome -> outcome.getNow(null)).containsExactly(1L, 2L, 3L, 3L, 4L, 5L);
    }

    @Test
    void aBatchThatWasSentIsNeverJoined() {
        List<FakeNodes.Request> sent = fallBehind(open(StreamOptions.defaults()), new ArrayList<>());

        sent.get(1).answer(Reply.Failure.of(ErrorCode.OFFSET_GAP, "overtaken"));
        sent.get(0).answer(new Reply.Appended(1));
        clock.runFor(Duration.ZERO);

        assertThat(nodes.requests).hasSize(3);
        assertThat(nodes.requests.get(2).calls()).isEqualTo(sent.get(1).calls());
        nodes.requests.get(2).answer(new Reply.Appended(2));
        clock.runFor(Duration.ZERO);
        assertThat(nodes.requests).hasSize(4);
    }

    @Test
    void aJoinedBatchThatIsRefusedTakesNoEarlierOneWithIt() {
        var outcomes = new ArrayList<CompletableFuture<Long>>();
        List<FakeNodes.Request> sent = fallBehind(open(StreamOptions.defaults()), outcomes);
        sent.get(0).answer(new Reply.Appended(1));
        sent.get(1).answer(new Reply.Appended(2));
        Reply bad = Reply.Failure.of(ErrorCode.BAD_ROWS, "bad");

        answer(bad);
        nodes.requests.get(3).answer(new Reply.Appended(3));
        nodes.requests.get(4).answer(new Reply.Appended(3));
        nodes.requests.get(5).answer(bad);
        clock.runFor(Duration.ZERO);

        assertThat(outcomes.subList(0, 4))
                .extracting(outcome -> outcome.getNow(null))
                .containsExactly(1L, 2L, 3L, 3L);
        assertThat(outcomes.subList(4, 6)).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void aBatchThatCannotBeSentFailsWithThoseBehindIt() {
        var router = new Router(List.of("a"), nodes, clock);
        Caller starved = new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                if (call instanceof Call.Append) {
                    throw new OutOfMemoryError("no room for a frame");
                }
                return router.call(call);
            }
        };
        var opening = new Streams(starved, clock).open(CLICKS, "job", StreamOptions.defaults());
        answer(new Reply.Opened(new StreamState("job", 9, 0, null, 0)));
        var outcomes = List.of(opening.join().append(row("/")), opening.join().append(row("/next")));

        clock.runFor(Duration.ZERO);

        assertThat(outcomes).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** Takes batches, also from requests that the client has given up. */
    private static final class OftenFull {
        private final Random random;
        private long stored;

        OftenFull(Random random) {
            this.random = random;
        }

        Reply answer(Call<?> call) {
            long offset = ((Call.Append) call).offset();
            if (random.nextInt(4) == 0) {
                return FULL;
            }
            if (offset > stored) {
                return Reply.Failure.of(ErrorCode.OFFSET_GAP, "gap");
            }
            long end = offset + BatchCodec.rowCount(((Call.Append) call).rows());
            stored = Math.max(stored, end);
            return new Reply.Appended(end);
        }
    }

    @Test
    void aBatchThatIsRefusedHereLeavesTheOffsetWhereItWas() {
        StreamWriter writer = open(StreamOptions.defaults());

        assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> writer.append(row("x".repeat(Limits.MAX_BATCH_BYTES))));
        assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> writer.saveCursor("x".repeat(Limits.MAX_CURSOR_BYTES + 1)));
        assertRefused(ErrorCode.BAD_ROWS, () -> writer.append(RowBatch.empty(Schema.parse("other string"))));
        assertRefused(ErrorCode.BAD_ROWS, () -> writer.append(List.of(Map.of("ulr", "/")), null));

        assertThat(writer.close()).isCompletedWithValue(0L);
    }

    @Test
    void aBatchInAnOlderSchemaIsSentUnderThatSchemaId() {
        open(StreamOptions.defaults()).append(row("/"));

        assertThat(answer(new Reply.Appended(1))).hasFieldOrPropertyWithValue("schemaId", 0);
    }

    @Test
    void aPoisonRowInAColumnarBatchGoesToTheHandlerAndTheRestAreSent() {
        List<Long> rejected = new ArrayList<>();
        StreamWriter writer = open(StreamOptions.defaults().withOnRejected((row, cause) -> rejected.add(cause.row())));
        var rows = RowBatch.builder(OLD).addRow("/first");
        rows.column(0).appendBytes(new byte[] {(byte) 0xff});

        writer.append(rows.addRow("/last").build());

        var sent = (Call.Append) answer(new Reply.Appended(2));
        assertThat(rejected).containsExactly(1L);
        assertThat(BatchCodec.decode(OLD, sent.rows()).rows())
                .containsExactly(Map.of("url", "/first"), Map.of("url", "/last"));
    }

    @Test
    void nanosecondsStopTheAppendDespiteAHandlerUnlessTheyAreToBeCut() {
        Schema times = Schema.parse("at timestamptz");
        Map<String, ?> row = Map.of("at", Instant.EPOCH.plusNanos(1_001));
        StreamWriter writer = open(StreamOptions.defaults().withOnRejected((bad, cause) -> {}));
        var cutting = new NamedRows(List.of(), times, Rounding.USUAL.cuttingNanoseconds(true), columns -> times);

        assertThatThrownBy(() -> writer.append(List.of(row), null, times, columns -> times))
                .hasMessageContaining("cutNanoseconds()");
        assertThat(cutting.add(row)).isEmpty();
        assertThat(cutting.builder().build().get(0, "at")).isEqualTo(Instant.EPOCH.plusNanos(1_000));
    }

    @Test
    void batchesBeforeAFenceAreAcknowledgedAndEverythingAfterItFails() {
        StreamWriter writer = open(StreamOptions.defaults());
        var before = writer.append(row("/"), "c1");
        var after = writer.append(row("/"), "c2");

        answer(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        nodes.requests.remove(nodes.last());
        answer(new Reply.Appended(1));

        assertThat(before).isCompletedWithValue(1L);
        assertThat(after).isCompletedExceptionally();
        assertThat(writer.cursor()).isEqualTo("c1");
        assertRefused(ErrorCode.STREAM_FENCED, () -> writer.append(row("/")));
        assertThat(writer.close()).isCompletedExceptionally();
    }

    @Test
    void cancellingAnAppendDoesNotLetCloseSucceedEarly() {
        StreamWriter writer = open(StreamOptions.defaults());
        writer.append(row("/")).cancel(false);

        var closed = writer.close();
        assertThat(closed).isNotDone();
        answer(new Reply.Appended(1));

        assertThat(closed).isCompletedWithValue(1L);
    }
}
