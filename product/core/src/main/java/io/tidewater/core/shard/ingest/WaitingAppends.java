package io.tidewater.core.shard.ingest;

import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/**
 * A shard's appends that the node's port has no room for. They are load like any other, or a node that chokes would look
 * idle. Runs on the loop.
 */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
public final class WaitingAppends {
    /** A backfill waits for credit all the time, briefly, and that is no problem. */
    private static final Duration WORTH_TELLING = Duration.ofSeconds(5);

    private record Waiting(Call.Append stream, long sinceNanos) {}

    /** A call that has waited out its deadline is refused, and its client takes less than this to ask again. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);

    /** One table's appends, for as long as some are waiting. */
    private static final class Line {
        int waiting;
        long letIn;
        long askedAgainByNanos;
    }

    private final Scheduler loop;
    private final OfferedLoad load;
    private final SequencedMap<CompletableFuture<Boolean>, Waiting> oldestFirst = new LinkedHashMap<>();
    private final Map<TableName, Line> lines = new LinkedHashMap<>();

    public WaitingAppends(Scheduler loop, OfferedLoad load) {
        this.loop = loop;
        this.load = load;
    }

    /** {@code letIn} ends the wait, and is true if the append then goes on to the shard. */
    public void add(Call.Append stream, int bytes, CompletableFuture<Boolean> letIn) {
        load.offered(stream.position(), bytes);
        oldestFirst.put(letIn, new Waiting(stream, loop.nanoTime()));
        Line line = lines.computeIfAbsent(stream.table(), _ -> new Line());
        long since = loop.nanoTime();
        line.waiting++;
        loop.resume(letIn).thenAccept(comes -> {
            oldestFirst.remove(letIn);
            line.waiting--;
            long now = loop.nanoTime();
            line.askedAgainByNanos =
                    now + (!comes && now - since > WORTH_TELLING.toNanos() ? LONGEST_PAUSE.toNanos() : 0);
            if (comes) {
                line.letIn++;
                load.countedAlready(bytes);
            }
        });
    }

    /** Gives each table that has appends waiting, with a count that rises whenever one is let in. */
    public void forEachTable(ObjLongConsumer<TableName> action) {
        lines.values().removeIf(line -> line.waiting == 0 && loop.nanoTime() - line.askedAgainByNanos >= 0);
        lines.forEach((table, line) -> action.accept(table, line.letIn));
    }

    public Optional<String> problem() {
        return oldestFirst.values().stream()
                .findFirst()
                .filter(oldest -> loop.nanoTime() - oldest.sinceNanos() > WORTH_TELLING.toNanos())
                .map(oldest -> "appends to " + oldest.stream().table() + " have waited over "
                        + WORTH_TELLING.toSeconds() + " s for room in the node (request-memory)");
    }
}
