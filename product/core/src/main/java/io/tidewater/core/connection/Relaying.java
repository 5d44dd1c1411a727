package io.tidewater.core.connection;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.AppendPacer;
import io.tidewater.protocol.routing.Admission;
import io.tidewater.protocol.routing.Lanes;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What the {@link Relay}s of a node's socket threads share: who owns what, and the waits there. Thread-safe. */
public final class Relaying {
    final String address;
    final RouteFeed routes;
    private final Transport peers;
    private final Admission admission;
    private final PeerWaits waits = new PeerWaits();

    /** The successors that former owners have named, newest first. They hold until this node's own routes next change. */
    private final List<Route> hints = new CopyOnWriteArrayList<>();

    public Relaying(String address, RouteFeed routes, Transport peers, Admission admission) {
        this.address = address;
        this.routes = routes;
        this.peers = peers;
        this.admission = admission;
        routes.subscribe(hints::clear);
    }

    /** The relay of one socket thread. Its appends stay on that thread, on which {@code lanes} must run. */
    public Relay on(Scheduler loop, Lanes lanes) {
        lanes.admitBy(admission);
        return new Relay(this, loop, lanes, peers);
    }

    /** The same for a thread whose sockets are polled by the logs' beat. */
    public Relay on(Scheduler loop, Lanes lanes, Duration beat) {
        lanes.holdBatchesFor(() -> AppendPacer.relayHold(beat, loop.wallMillis()));
        return on(loop, lanes);
    }

    public PeerWaits waits() {
        return waits;
    }

    /** The route of a position that another node is believed to own. */
    @Nullable
    Route elsewhere(long position) {
        if (!hints.isEmpty()) {
            for (Route hint : hints) {
                if (hint.contains(position)) {
                    return hint;
                }
            }
        }
        Route route = routes.routeAt(position);
        return route == null || route.address() == null || address.equals(route.address()) ? null : route;
    }

    /** A peer has said that it does not own the position, and perhaps who does. */
    void movedTo(long position, @Nullable Route hint) {
        hints.removeIf(older -> older.contains(position) && !older.equals(hint));
        if (hint != null
                && hint.address() != null
                && !address.equals(hint.address())
                && routes.current().nodes().contains(hint.address())
                && !hints.contains(hint)) {
            hints.addFirst(hint);
        }
    }
}
