package io.tidewater.core.shard.publish;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The checkpoints that a home takes for itself, since rows can be removed only from the base table. Runs on the loop. */
public final class OwnCheckpoints {
    private final ShardContext context;
    private final Demands demands;

    public OwnCheckpoints(ShardContext context, Demands demands) {
        this.context = context;
        this.demands = demands;
    }

    /** Completes once the base table has the rows that this tablet and all later ones have acknowledged so far. */
    public CompletableFuture<Void> fromTablet(int first, Tablet home) {
        TableDefinition table = home.definition();
        return Futures.all(IntStream.range(first, table.tablets())
                        .mapToObj(index -> context.call(new Call.Seal(table.name(), table.id(), index, true)))
                        .toList())
                .thenCompose(replies -> {
                    List<Long> through = home.numbering()
                            .stored(Stream.concat(
                                            Collections.nCopies(first, 0L).stream(),
                                            replies.stream().map(Reply.Sealed::generation))
                                    .toList());
                    return demands.until(home, () -> Receipt.reaches(home.home().published(), through));
                });
    }
}
