package io.tidewater.protocol.routing;

import io.tidewater.api.cluster.Route;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a router believes about who owns each position. A wrong belief costs a round trip, never a wrong answer. */
final class RouteTable {
    private final TreeMap<Long, Route> byStart = new TreeMap<>();

    @Nullable
    String ownerOf(long position) {
        Route route = routeAt(position);
        return route == null ? null : route.address();
    }

    private @Nullable Route routeAt(long position) {
        Map.Entry<Long, Route> entry = byStart.floorEntry(position);
        return entry != null && entry.getValue().contains(position) ? entry.getValue() : null;
    }

    /** Returns whether anything changed. */
    boolean learnAll(List<Route> routes) {
        boolean changed = false;
        for (Route route : routes) {
            changed |= learn(route);
        }
        return changed;
    }

    /** Takes in one route. A node that knows no owner does not erase one that is known. */
    boolean learn(Route route) {
        Route known = byStart.get(route.start());
        boolean sameShard =
                known != null && known.end() == route.end() && known.shard().equals(route.shard());
        if (route.equals(known) || (sameShard && route.address() == null) || route.start() >= route.end()) {
            return false;
        }
        cutAt(route.start());
        cutAt(route.end());
        byStart.subMap(route.start(), route.end()).clear();
        byStart.put(route.start(), route);
        return true;
    }

    /** After a split, the rest of the parent's range keeps its old address until a node says otherwise. */
    private void cutAt(long position) {
        Route whole = routeAt(position);
        if (whole != null && whole.start() < position) {
            byStart.put(whole.start(), new Route(whole.shard(), whole.start(), position, whole.address()));
            byStart.put(position, new Route(whole.shard(), position, whole.end(), whole.address()));
        }
    }
}
