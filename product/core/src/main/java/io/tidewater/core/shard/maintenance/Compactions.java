package io.tidewater.core.shard.maintenance;

import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Joining;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose small files are being joined more readily than usual, which may take several rounds. It is only a hint: a caller who
 * waits asks the next owner again. Runs on the loop.
 */
final class Compactions {
    private final Map<Tablet, CompletableFuture<Void>> asked = new LinkedHashMap<>();

    /** How each table's last round joined files, if it left some for the next. */
    private final Map<Tablet, Joining> unfinished = new WeakHashMap<>();

    /** The version in which each table was last left with nothing to join. */
    private final Map<Tablet, String> compacted = new WeakHashMap<>();

    Compactions(ShardContext context) {
        context.log()
                .onClose(() -> List.copyOf(asked.values())
                        .forEach(
                                done -> done.completeExceptionally(context.log().moved())));
    }

    CompletableFuture<Void> ask(Tablet home) {
        return home.home().base().snapshotId() == null || versionOf(home).equals(compacted.get(home))
                ? Futures.done()
                : asked.computeIfAbsent(home, _ -> Futures.pending()).copy();
    }

    boolean isAsked(Tablet home) {
        return asked.containsKey(home);
    }

    Joining nextFor(Tablet home, boolean isAtRest) {
        if (isAsked(home)) {
            return Joining.ALL;
        }
        return isAtRest ? Joining.AT_REST : unfinished.getOrDefault(home, Joining.SPARINGLY);
    }

    /** @param hadAllRows whether no rows were added during the round */
    void published(Tablet home, Joining joining, boolean more, boolean hadAllRows) {
        if (more) {
            unfinished.put(home, joining);
            return;
        }
        unfinished.remove(home);
        if (joining == Joining.ALL) {
            if (hadAllRows) {
                compacted.put(home, versionOf(home));
            }
            end(home, null);
        }
    }

    void end(Tablet home, @Nullable Throwable failure) {
        Optional.ofNullable(asked.remove(home)).ifPresent(done -> {
            if (failure == null) {
                done.complete(null);
            } else {
                done.completeExceptionally(failure);
            }
        });
    }

    private static String versionOf(Tablet home) {
        return home.home().base().metadataKey();
    }
}
