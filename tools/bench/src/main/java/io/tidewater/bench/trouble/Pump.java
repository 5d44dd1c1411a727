package io.tidewater.bench.trouble;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.http.HttpTransport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Keeps a fixed number of prepared batches of one stream under way. It goes round the client's writer, which would join the
 * batches of a stream that is behind, and so hide how many a node can take. Runs on its transport's thread.
 */
final class Pump {
    private static final String STREAM = "pump";
    private static final Duration AFTER_A_REFUSAL = Duration.ofMillis(100);

    /** What all pumps send, over and over, and what became of it. Thread-safe. */
    static final class Supply {
        final LongAdder acknowledged = new LongAdder();
        final LongAdder refused = new LongAdder();
        private final List<byte[]> batches;
        private final int rowsInEach;

        volatile boolean ended;

        Supply(List<byte[]> batches, int rowsInEach) {
            this.batches = batches;
            this.rowsInEach = rowsInEach;
        }
    }

    private final HttpTransport transport;
    private final String node;
    private final Supply supply;
    private final Call.Append stream;
    private final long firstBatch;
    private final CompletableFuture<Long> finished = new CompletableFuture<>();

    private int window;
    private int underWay;
    private long sentRows;
    private long storedRows;
    private boolean goingBack;

    private Pump(HttpTransport transport, String node, Supply supply, TableDefinition table, long token) {
        this.transport = transport;
        this.node = node;
        this.supply = supply;
        this.stream = new Call.Append(
                table.name(), table.id(), 0, STREAM, token, 0, 0, 0, null, RowFormat.NATIVE, new byte[0]);
        this.firstBatch = Math.floorMod(stream.position(), supply.batches.size());
    }

    static CompletableFuture<Pump> open(HttpTransport transport, String node, Supply supply, TableDefinition table) {
        return transport
                .send(node, List.of(new Call.OpenStream(table.name(), table.id(), 0, STREAM, STREAM, 0)))
                .thenApply(replies -> {
                    if (replies.getFirst() instanceof Reply.Failure failure) {
                        throw failure.toException();
                    }
                    var opened = (Reply.Opened) replies.getFirst();
                    return new Pump(
                            transport, node, supply, table, opened.stream().token());
                });
    }

    TableName table() {
        return stream.table();
    }

    /** Gives the stream's rows, once the supply has ended and all that was ever sent is acknowledged. */
    CompletableFuture<Long> run(int batchesUnderWay) {
        transport.scheduler().execute(() -> {
            window = batchesUnderWay;
            fill();
        });
        return finished;
    }

    private void fill() {
        // After a refusal, a whole window covers every batch whose outcome is unknown.
        boolean sends = goingBack || !supply.ended;
        goingBack = false;
        for (; sends && underWay < window; underWay++, sentRows += supply.rowsInEach) {
            byte[] rows =
                    supply.batches.get((int) ((firstBatch + sentRows / supply.rowsInEach) % supply.batches.size()));
            transport
                    .send(node, List.of(stream.withBatch(sentRows, 0, Long.toString(sentRows), rows)))
                    .whenComplete((replies, thrown) ->
                            answered(thrown == null ? replies.getFirst() : Reply.Failure.of(thrown)));
        }
        if (underWay == 0) {
            finished.complete(storedRows);
        }
    }

    private void answered(Reply reply) {
        underWay--;
        if (reply instanceof Reply.Failure failure) {
            supply.refused.increment();
            goingBack = true;
            if (!failure.code().retryable() && failure.code() != ErrorCode.OFFSET_GAP) {
                finished.completeExceptionally(failure.toException());
                window = 0;
            }
        } else if (reply instanceof Reply.Appended appended && appended.nextOffset() > storedRows) {
            supply.acknowledged.add(appended.nextOffset() - storedRows);
            storedRows = appended.nextOffset();
        }
        if (!goingBack) {
            fill();
        } else if (underWay == 0) {
            sentRows = storedRows;
            transport.scheduler().schedule(AFTER_A_REFUSAL, this::fill);
        }
    }
}
