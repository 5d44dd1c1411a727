package io.tidewater.core.shard.calls;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.definition.DefinitionPropagator;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the tablet that a request names. A node may have lost the shard without knowing, so before it answers a read, or says that a
 * table is missing, it proves that it is still the owner (rule R6).
 */
public final class Lookup {
    private final ShardContext context;
    private final DefinitionPropagator propagator;

    public Lookup(ShardContext context, DefinitionPropagator propagator) {
        this.context = context;
        this.propagator = propagator;
    }

    /**
     * The tablet as of a position that is first sent after this call. A home is given only once all its table's tablets
     * have its definition, so that a caller never meets a tablet that knows less than the home has told it.
     */
    CompletableFuture<Tablet> confirmed(TabletRef ref) {
        return after(context.log().barrier(ShardLog.Pace.NOW), ref);
    }

    /** The same for a request that only reads. It seldom costs a write. */
    CompletableFuture<Tablet> lookedUp(TabletRef ref) {
        return after(context.log().confirmReceipts(), ref);
    }

    /** The same for one that is in no hurry, and whose answer has no receipt. */
    CompletableFuture<Tablet> lookedUpAtLeisure(TabletRef ref) {
        return after(context.log().confirmAtLeisure(), ref);
    }

    private CompletableFuture<Tablet> after(CompletableFuture<Void> proof, TabletRef ref) {
        return proof.thenCompose(_ -> {
            Tablet tablet = existing(ref);
            return tablet.hasIntent()
                    ? propagator.finish(tablet).thenCompose(_ -> confirmed(ref))
                    : Futures.completed(tablet);
        });
    }

    /** The tablet at once if it is known to be as the caller expects, and otherwise {@link #confirmed}. */
    CompletableFuture<Tablet> expected(TabletRef ref, Predicate<Tablet> expectation) {
        Tablet tablet = context.state().find(ref);
        return tablet != null && expectation.test(tablet) ? Futures.completed(tablet) : confirmed(ref);
    }

    /** For use once ownership has been proved for the request. */
    Tablet existing(TabletRef ref) {
        Tablet tablet = context.state().find(ref);
        if (tablet == null) {
            throw ShardState.noSuchTable(ref).toException();
        }
        return tablet;
    }
}
