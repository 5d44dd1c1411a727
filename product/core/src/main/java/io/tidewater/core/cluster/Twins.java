package io.tidewater.core.cluster;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Notices another process that runs under this node's address. Peers know one node at each address, so only the heartbeat
 * that the two overwrite in turn can show it. Runs on the loop.
 */
final class Twins {
    /** The last run's final heartbeats may land late, but they do not go on moving. */
    private static final int SIGHTINGS = 3;

    private static final int LOOKS_TO_FORGET = 5;

    private final Scheduler loop;
    private final Timing timing;
    private final Heartbeats heartbeats;
    private @Nullable NodeStatus other;
    private long nextLookNanos;
    private int sightings;
    private int looksInVain;

    Twins(Scheduler loop, Timing timing, Heartbeats heartbeats) {
        this.loop = loop;
        this.timing = timing;
        this.heartbeats = heartbeats;
        this.nextLookNanos = loop.nanoTime() + timing.discovery().toNanos();
    }

    boolean isDue() {
        return loop.nanoTime() - nextLookNanos >= 0;
    }

    /** For when this node's own heartbeat is oldest, and so most likely to have been overwritten. */
    void look(NodeStatus self) {
        nextLookNanos = loop.nanoTime() + timing.discovery().toNanos();
        loop.resume(heartbeats.newest(self.address())).thenAccept(found -> {
            NodeStatus stored = found.map(Heartbeat::status).orElse(self);
            boolean seenBefore = other != null && other.run().equals(stored.run());
            if (stored.run().equals(self.run()) || (other != null && seenBefore && stored.beat() <= other.beat())) {
                sightings = ++looksInVain < LOOKS_TO_FORGET ? sightings : 0;
            } else {
                sightings = seenBefore ? sightings + 1 : 1;
                looksInVain = 0;
                other = stored;
            }
        });
    }

    Optional<NodeStatus.Stall> stall() {
        return Optional.ofNullable(other)
                .filter(_ -> sightings >= SIGHTINGS)
                .map(twin -> new NodeStatus.Stall(
                        "keeping its shards",
                        twin.startedAtMillis(),
                        "another process runs as " + twin.address()
                                + " too. Stop one, or give each its own `advertise`"));
    }
}
