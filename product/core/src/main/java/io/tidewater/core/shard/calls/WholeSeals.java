package io.tidewater.core.shard.calls;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Seals a table's other tablets beside its home. A client learns of them only from the home's answer, so it would seal them
 * a log write later. Runs on the loop.
 */
public final class WholeSeals {
    /** So long after the home's own seal the client is left to seal them, and so hears why one does not answer. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final ShardContext context;
    private final Publisher publisher;

    public WholeSeals(ShardContext context, Publisher publisher) {
        this.context = context;
        this.publisher = publisher;
    }

    /** Adds every tablet's generation to the home's {@code own} answer, if the call asks for that and they answer in time. */
    public CompletableFuture<Reply> extend(Call.Seal call, CompletableFuture<Reply> own) {
        Tablet home =
                call.all() ? context.state().find(new TabletRef(call.table(), call.tableId(), call.tablet())) : null;
        if (home == null || !home.isHome() || home.definition().tablets() == 1 || home.hasIntent()) {
            return own;
        }
        TableDefinition table = home.definition();
        List<CompletableFuture<Reply.Sealed>> others = IntStream.range(1, table.tablets())
                .mapToObj(tablet -> context.call(new Call.Seal(table.name(), table.id(), tablet, call.trigger())))
                .toList();
        CompletableFuture<Reply> whole = own.thenCompose(reply -> context.env()
                        .loop()
                        .cancelAfter(PATIENCE, Futures.all(others))
                        .handle((seals, failure) -> failure == null ? joined(reply, seals) : reply))
                .whenComplete((_, _) -> others.forEach(seal -> seal.cancel(false)));
        if (call.trigger()) {
            publisher.gather(home, whole.thenApply(WholeSeals::ticketIn));
        }
        return whole;
    }

    /** The name may have passed to a new table by the time that the home's seal was logged. */
    private static Reply joined(Reply reply, List<Reply.Sealed> others) {
        if (!(reply instanceof Reply.Sealed home
                && home.tableId().equals(others.getFirst().tableId()))) {
            return reply;
        }
        List<Long> generations = Stream.concat(Stream.of(home), others.stream())
                .map(Reply.Sealed::generation)
                .toList();
        return new Reply.Sealed(
                home.tableId(), home.tablets(), home.generation(), home.receipt(), home.origin(), generations);
    }

    private static List<Long> ticketIn(Reply reply) {
        return reply instanceof Reply.Sealed sealed && sealed.generations() != null ? sealed.generations() : List.of();
    }
}
