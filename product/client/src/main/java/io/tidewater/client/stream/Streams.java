package io.tidewater.client.stream;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Ids;
import io.tidewater.protocol.routing.Operation;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Opens, lists and deletes streams. Thread-safe. */
public final class Streams {
    /**
     * The first attempt learns the writer, and the second may lose to a dead client's late open. Whoever beats the third
     * named a token that is newer than this open, so it is a living rival, and might as well have come just after it.
     */
    private static final int ATTEMPTS = 3;

    private final Caller caller;
    private final Scheduler scheduler;
    private final OpenWriters writers;

    /** Whoever opens a writer answers for its batches. */
    public Streams(Caller caller, Scheduler scheduler) {
        this(caller, scheduler, OpenWriters.abandonedAtEnd());
    }

    public Streams(Caller caller, Scheduler scheduler, OpenWriters writers) {
        this.writers = writers;
        this.caller = caller;
        this.scheduler = scheduler;
    }

    /** Fences the stream's previous writer, and gives a writer that starts where the stored rows end. */
    public CompletableFuture<StreamWriter> open(TableName table, String stream, StreamOptions options) {
        return withDefinition(table, (operation, definition) -> operation.adopt(open(definition, stream, options)));
    }

    /** The same in one call fewer, for a caller that has the table's definition. */
    public CompletableFuture<StreamWriter> open(TableDefinition table, String stream, StreamOptions options) {
        int tablet = HashSpace.tabletOf(stream, table.tablets());
        var open = new Call.OpenStream(table.name(), table.id(), tablet, stream, Ids.draw(scheduler), options.epoch());
        return Operation.run(
                caller,
                operation -> take(operation, open.replacing(0), 1).thenApply(opened -> {
                    var pipeline = new Pipeline(caller, scheduler, open, opened.token());
                    return new StreamWriter(caller, table, opened, options, pipeline, writers);
                }));
    }

    /** Opens a stream for a caller that sends its own batches. */
    public CompletableFuture<StreamState> take(Call.OpenStream open) {
        return Operation.run(caller, operation -> take(operation, open.replacing(0), 1));
    }

    /** Each attempt names the writer that it fences, so one that arrives late cannot fence a newer writer. */
    private static CompletableFuture<StreamState> take(Operation operation, Call.OpenStream open, int attempt) {
        return operation.call(open).thenCompose(reply -> {
            StreamState found = reply.stream();
            if (!Boolean.TRUE.equals(reply.held())) {
                return CompletableFuture.completedFuture(found);
            }
            if (attempt >= ATTEMPTS && found.epoch() >= open.epoch()) {
                throw new TidewaterException(
                        ErrorCode.STREAM_FENCED,
                        "other writers are opening stream \"" + open.stream() + "\" at the same time");
            }
            return take(operation, open.replacing(found.token()), attempt + 1);
        });
    }

    /** The table's streams, by name. */
    public CompletableFuture<List<StreamState>> list(TableName table) {
        return withDefinition(
                table,
                (operation, definition) -> operation
                        .all(IntStream.range(0, definition.tablets())
                                .mapToObj(
                                        tablet -> operation.call(new Call.ListStreams(table, definition.id(), tablet)))
                                .toList())
                        .thenApply(tablets -> tablets.stream()
                                .flatMap(tablet -> tablet.streams().stream())
                                .sorted(Comparator.comparing(StreamState::name))
                                .toList()));
    }

    /** Forgets the stream's offset and cursor, and fences its writer. Its rows stay. */
    public CompletableFuture<Reply.Done> delete(TableName table, String stream) {
        return withDefinition(table, (operation, definition) -> {
            int tablet = HashSpace.tabletOf(stream, definition.tablets());
            return operation
                    .call(new Call.ListStreams(table, definition.id(), tablet))
                    .thenCompose(listed -> {
                        StreamState state = listed.streams().stream()
                                .filter(candidate -> candidate.name().equals(stream))
                                .findFirst()
                                .orElseThrow(() -> new TidewaterException(
                                        ErrorCode.NO_SUCH_STREAM, table + " has no stream \"" + stream + '"'));
                        return operation.call(
                                new Call.DeleteStream(table, definition.id(), tablet, stream, state.token()));
                    });
        });
    }

    private <T> CompletableFuture<T> withDefinition(
            TableName table, BiFunction<Operation, TableDefinition, CompletableFuture<T>> body) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.DescribeTable(table))
                        .thenCompose(described -> body.apply(operation, described.definition())));
    }
}
