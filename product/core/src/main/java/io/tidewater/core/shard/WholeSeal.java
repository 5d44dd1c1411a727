package io.tidewater.core.shard;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.log.Tenure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Seals a table's other tablets beside its home. A client learns of them only from the home's answer, so it would seal
 * them a log write later. Runs on the loop.
 */
final class WholeSeal {
    /** After this the client seals them itself, and so hears why one does not answer. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private WholeSeal() {}

    /** Gives the home's answer, with every tablet's generation if all of them answer in time. */
    static CompletableFuture<Reply> join(
            Tenure tenure, TableDefinition table, boolean trigger, CompletableFuture<Reply> home) {
        List<CompletableFuture<Reply.Sealed>> others = IntStream.range(1, table.tablets())
                .mapToObj(tablet -> tenure.call(new Call.Seal(table.name(), table.id(), tablet, trigger)))
                .toList();
        Scheduler.Timer expiry =
                tenure.env().loop().schedule(PATIENCE, () -> others.forEach(seal -> seal.cancel(false)));
        CompletableFuture<List<Reply.Sealed>> answers = Futures.all(others).whenComplete((_, _) -> expiry.cancel());
        return home.thenCompose(reply -> answers.handle((seals, failure) ->
                // The name may have passed to a new table, if this owner was behind.
                failure == null
                                && reply instanceof Reply.Sealed own
                                && own.tableId().equals(table.id())
                        ? whole(own, seals)
                        : reply));
    }

    private static Reply whole(Reply.Sealed home, List<Reply.Sealed> others) {
        List<Long> generations = Stream.concat(Stream.of(home), others.stream())
                .map(Reply.Sealed::generation)
                .toList();
        return new Reply.Sealed(home.tableId(), home.tablets(), home.generation(), home.receipt(), generations);
    }
}
