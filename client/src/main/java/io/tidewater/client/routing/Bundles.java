package io.tidewater.client.routing;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Decides when a job's appends to several owners go as one request, for one owner to forward the rest. A request costs a
 * node several times what a small append does, and a node that forwards for thousands of jobs needs few requests.
 */
final class Bundles {
    /** A request that carries more than this is worth its cost. */
    private static final int MOST_BYTES = 32 << 10;

    private static final int MOST_APPENDS = 4;

    /** A job that writes more often has batches in flight, which those sent by the shorter way would overtake. */
    private static final Duration PAUSE_BEFORE = Duration.ofMillis(200);

    /** The same stream wins each time, so a job keeps one connection, and forwarding is spread as the streams are. */
    private static final Comparator<Pending> RANK = Comparator.comparingInt(
            pending -> HashSpace.mix(((Call.Append) pending.call).stream().hashCode() ^ (int) pending.position));

    private final Scheduler scheduler;
    private final int fewestOwners;
    private long lastAppendNanos;

    Bundles(Scheduler scheduler, int fewestOwners) {
        this.fewestOwners = fewestOwners;
        this.scheduler = scheduler;
        this.lastAppendNanos = scheduler.nanoTime() - PAUSE_BEFORE.toNanos();
    }

    /** Marks which of one turn's new calls may be forwarded. */
    void consider(List<Pending> calls) {
        long now = scheduler.nanoTime();
        boolean rested = now - lastAppendNanos >= PAUSE_BEFORE.toNanos();
        for (Pending pending : calls) {
            if (pending.call instanceof Call.Append) {
                pending.forwardable = rested;
                lastAppendNanos = now;
            }
        }
    }

    /** Removes the calls to send as one request, each owner's in order, and gives them. There may be none. */
    List<Pending> take(Map<String, List<Pending>> byOwner) {
        if (byOwner.size() < fewestOwners) {
            return List.of();
        }
        List<List<Pending>> light =
                byOwner.values().stream().filter(Bundles::isLight).toList();
        if (light.size() < fewestOwners) {
            return List.of();
        }
        byOwner.values().removeIf(Bundles::isLight);
        return light.stream().flatMap(List::stream).toList();
    }

    /** The call whose owner gets the bundle. It is not forwarded, so the router learns when that shard moves. */
    static Pending anchorOf(List<Pending> bundle) {
        return Collections.min(bundle, RANK);
    }

    /** A call that was refused or left unanswered goes straight to its owner, and holds up no other owner's. */
    private static boolean isLight(List<Pending> calls) {
        int bytes = 0;
        for (Pending pending : calls) {
            if (!pending.forwardable || pending.refusals > 0 || pending.timeouts > 0) {
                return false;
            }
            bytes += ((Call.Append) pending.call).rows().length;
            if (bytes > MOST_BYTES) {
                return false;
            }
        }
        return calls.size() <= MOST_APPENDS;
    }
}
