package io.tidewater.core.workers;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.DecodeTurns;
import io.tidewater.core.rows.RowChecker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a node decode one costly batch at a time. A kilobyte of Arrow can stand for 128 MiB of rows, so the size of
 * requests bounds neither the memory nor the time that decoding them takes. Tablets take turns. On the loop.
 */
public final class DecodeQueue implements DecodeTurns {
    /** More than a client keeps in flight for one stream. */
    private static final int MOST_FOR_A_TABLET = 32;

    private record Place(Call.Append call, CompletableFuture<Void> turn) {}

    private final Scheduler loop;
    private final long mostBytes;

    /** The first place of the first tablet has the turn. */
    private final SequencedMap<TabletRef, Deque<Place>> queues = new LinkedHashMap<>();

    private long bytes;

    public DecodeQueue(Scheduler loop, long mostBytes) {
        this.loop = loop;
        this.mostBytes = mostBytes;
    }

    @Override
    public boolean hasRoomFor(Call.Append call) {
        Deque<Place> queue = queues.get(RowChecker.refOf(call));
        return bytes <= mostBytes && (queue == null || queue.size() < MOST_FOR_A_TABLET);
    }

    @Override
    public CompletableFuture<Void> awaitTurn(Call.Append call) {
        var place = new Place(call, Futures.pending());
        if (queues.isEmpty()) {
            place.turn().complete(null);
        }
        queues.computeIfAbsent(RowChecker.refOf(call), _ -> new ArrayDeque<>()).add(place);
        bytes += call.rows().length;
        return place.turn();
    }

    @Override
    public void endTurnSoon() {
        loop.execute(() -> {
            var first = queues.pollFirstEntry();
            bytes -= first.getValue().remove().call().rows().length;
            if (!first.getValue().isEmpty()) {
                queues.put(first.getKey(), first.getValue());
            }
            if (!queues.isEmpty()) {
                queues.firstEntry().getValue().element().turn().complete(null);
            }
        });
    }
}
