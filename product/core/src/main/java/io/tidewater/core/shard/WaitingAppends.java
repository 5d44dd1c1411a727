package io.tidewater.core.shard;

import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * A shard's appends that the node's port has no room for. They are load like any other, or a node that chokes would look
 * idle. Runs on the loop.
 */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
public final class WaitingAppends {
    /** A backfill waits for credit all the time, briefly, and that is no problem. */
    private static final Duration WORTH_TELLING = Duration.ofSeconds(5);

    private record Waiting(Call.Append stream, long sinceNanos) {}

    private final Scheduler loop;
    private final OfferedLoad load;
    private final SequencedMap<CompletableFuture<Boolean>, Waiting> oldestFirst = new LinkedHashMap<>();

    WaitingAppends(Scheduler loop, OfferedLoad load) {
        this.loop = loop;
        this.load = load;
    }

    /** {@code letIn} ends the wait, and is true if the append then goes on to the shard. */
    public void add(Call.Append stream, int bytes, CompletableFuture<Boolean> letIn) {
        load.offered(stream.position(), bytes);
        oldestFirst.put(letIn, new Waiting(stream, loop.nanoTime()));
        letIn.thenAcceptAsync(
                comes -> {
                    oldestFirst.remove(letIn);
                    if (comes) {
                        load.countedAlready(bytes);
                    }
                },
                loop);
    }

    Optional<String> problem() {
        return oldestFirst.values().stream()
                .findFirst()
                .filter(oldest -> loop.nanoTime() - oldest.sinceNanos() > WORTH_TELLING.toNanos())
                .map(oldest -> "appends to " + oldest.stream().table() + " have waited over "
                        + WORTH_TELLING.toSeconds() + " s for room in the node (request-memory)");
    }
}
