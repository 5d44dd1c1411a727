package io.tidewater.core.shard;

import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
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

    private record Waiting(Binding stream, long sinceNanos) {}

    /** Longer than a client pauses before it asks again. */
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(6);

    /** A table's spell without an append let in. */
    private static final class Spell {
        final long sinceNanos;
        int waiting;
        long turnedAwayNanos;

        Spell(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    private final Map<TableName, Spell> spells = new LinkedHashMap<>();
    private final Scheduler loop;
    private final OfferedLoad load;
    private final SequencedMap<CompletableFuture<Boolean>, Waiting> oldestFirst = new LinkedHashMap<>();

    WaitingAppends(Scheduler loop, OfferedLoad load) {
        this.loop = loop;
        this.load = load;
    }

    /** {@code letIn} ends the wait, and is true if the append then goes on to the shard. */
    public void add(Binding stream, int bytes, CompletableFuture<Boolean> letIn) {
        load.offered(stream.position(), bytes);
        oldestFirst.put(letIn, new Waiting(stream, loop.nanoTime()));
        Spell spell = spells.computeIfAbsent(stream.ref.table(), _ -> new Spell(loop.nanoTime()));
        spell.waiting++;
        letIn.thenAcceptAsync(
                comes -> {
                    oldestFirst.remove(letIn);
                    spell.waiting--;
                    spell.turnedAwayNanos = loop.nanoTime();
                    if (comes) {
                        spells.remove(stream.ref.table());
                        load.countedAlready(bytes);
                    }
                },
                loop);
    }

    /** The tables that keep trying and get no room, each with the time since which that has been so. */
    Map<TableName, Long> shutOut() {
        long now = loop.nanoTime();
        spells.values().removeIf(spell -> spell.waiting == 0 && now - spell.turnedAwayNanos > BETWEEN_TRIES.toNanos());
        var since = new LinkedHashMap<TableName, Long>();
        spells.forEach((table, spell) -> since.put(table, spell.sinceNanos));
        return since;
    }

    Optional<String> problem() {
        return oldestFirst.values().stream()
                .findFirst()
                .filter(oldest -> loop.nanoTime() - oldest.sinceNanos() > WORTH_TELLING.toNanos())
                .map(oldest -> "appends to " + oldest.stream().ref.table() + " have waited over "
                        + WORTH_TELLING.toSeconds() + " s for room in the node (request-memory)");
    }
}
