package io.tidewater.core.control.identity;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.runtime.Timing;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Notices another process that runs under this node's address. Peers know one node at each address, so only the heartbeat
 * that the two overwrite in turn can show it. One of them must then stop, and they cannot agree on which, so each waits longer
 * the better its case is: the address leads to the one that is called, and otherwise the older stays. Runs on the loop.
 */
public final class DuplicateAddressCheck {
    /** The last run's final heartbeats may land late, but they seldom go on moving. */
    private static final int SIGHTINGS = 3;

    private static final int LOOKS_TO_FORGET = 5;

    private static final Comparator<NodeStatus> AGE =
            Comparator.comparingLong(NodeStatus::startedAtMillis).thenComparing(NodeStatus::run);

    private final Scheduler loop;
    private final Timing timing;
    private final Heartbeats heartbeats;
    private final CompletableFuture<String> ousted = Futures.pending();
    private @Nullable NodeStatus other;
    private boolean calledSinceLook;
    private long pingedUntilNanos;
    private long nextLookNanos;
    private int sightings;
    private int sightingsUncalled;
    private int looksInVain;

    public DuplicateAddressCheck(Scheduler loop, Timing timing, Heartbeats heartbeats) {
        this.loop = loop;
        this.timing = timing;
        this.heartbeats = heartbeats;
        this.pingedUntilNanos = loop.nanoTime();
        this.nextLookNanos = loop.nanoTime() + timing.discovery().toNanos();
    }

    public void called(Call<?> call) {
        if (call instanceof Call.Ping) {
            pingedUntilNanos = loop.nanoTime() + timing.discovery().toNanos();
        } else if (call instanceof Call.Routed<?> && !(call instanceof Call.BetweenNodes)) {
            calledSinceLook = true;
        }
    }

    private boolean isPinged() {
        return loop.nanoTime() - pingedUntilNanos < 0;
    }

    public Heartbeat.@Nullable Contest contest() {
        return isInSight() ? new Heartbeat.Contest(isPinged()) : null;
    }

    public CompletableFuture<String> ousted() {
        return ousted;
    }

    /** This node must then beat as fast as the other may, or it would be seen less often than it sees, and give way first. */
    public boolean isInSight() {
        return sightings > 0;
    }

    public boolean isDue() {
        return loop.nanoTime() - nextLookNanos >= 0;
    }

    /** For when this node's own heartbeat is oldest, and so most likely to have been overwritten. */
    public void look(NodeStatus self) {
        nextLookNanos = loop.nanoTime() + timing.discovery().toNanos();
        boolean calledByClient = calledSinceLook;
        calledSinceLook = false;
        loop.resume(heartbeats.newest(self.address())).thenAccept(found -> {
            NodeStatus stored = found.map(beat -> beat.status().restore()).orElse(self);
            boolean seenBefore = other != null && other.run().equals(stored.run());
            if (stored.run().equals(self.run()) || (other != null && seenBefore && stored.beat() <= other.beat())) {
                sightings = ++looksInVain < LOOKS_TO_FORGET ? sightings : 0;
            } else {
                sightings = seenBefore ? sightings + 1 : 1;
                looksInVain = 0;
                other = stored;
                Heartbeat twin = found.orElseThrow();
                Heartbeat.Contest theirs = twin.contest();
                // Peers use only the address, while a client may come by another road, such as a load balancer.
                boolean called = isPinged() || (calledByClient && (theirs == null || !theirs.pinged()));
                sightingsUncalled = called || sightings == 1 ? 0 : sightingsUncalled + 1;
                if (mustStop(self, twin)) {
                    ousted.complete(describe(stored) + ", so this one stops. Give each node its own `advertise`");
                }
            }
        });
    }

    private boolean mustStop(NodeStatus self, Heartbeat twin) {
        if (twin.contest() == null) {
            // One that ran beside this node would have seen it. These may be a dead run's heartbeats, landing late.
            return false;
        }
        boolean younger = AGE.compare(self, twin.status().restore()) > 0;
        return sightingsUncalled >= (younger ? SIGHTINGS : 2 * SIGHTINGS) || (younger && sightings >= 4 * SIGHTINGS);
    }

    private static String describe(NodeStatus twin) {
        return "another process runs as " + twin.address() + " too";
    }

    public Optional<NodeStatus.Stall> stall() {
        return Optional.ofNullable(other)
                .filter(_ -> sightings >= SIGHTINGS)
                .map(twin -> new NodeStatus.Stall(
                        "keeping its shards",
                        twin.startedAtMillis(),
                        describe(twin) + ". Stop one, or give each its own `advertise`"));
    }
}
