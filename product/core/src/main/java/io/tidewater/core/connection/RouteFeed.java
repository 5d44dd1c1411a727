package io.tidewater.core.connection;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's routes, for threads other than its loop, with word of each change. Thread-safe. */
public final class RouteFeed {
    /** A new owner ends the wait at once. This only bounds how old the list of nodes can be. */
    private static final long WAIT_MILLIS = 1_000;

    private final List<Runnable> subscribers = new CopyOnWriteArrayList<>();
    private volatile Reply.Routes current = Reply.Routes.NONE;
    private volatile Duration patience = Duration.ZERO;

    /** Starts from a node's first routes, and asks it again after each answer for as long as it lives. */
    public void follow(Function<Call.GetRoutes, CompletableFuture<Reply>> node, Reply.Routes routes) {
        if (!routes.equals(current)) {
            current = routes;
            subscribers.forEach(Runnable::run);
        }
        node.apply(new Call.GetRoutes(current.routes(), WAIT_MILLIS))
                .thenAccept(reply -> follow(node, (Reply.Routes) reply));
    }

    public Reply.Routes current() {
        return current;
    }

    /** How long clients should bear with this node, because no other would serve them sooner. Usually zero. */
    public Duration patience() {
        return patience;
    }

    public void setPatience(Duration asked) {
        patience = asked;
    }

    /** {@code onChange} runs on the node's loop. */
    public void subscribe(Runnable onChange) {
        subscribers.add(onChange);
    }

    public @Nullable Route routeAt(long position) {
        List<Route> routes = current.routes();
        int low = 0;
        for (int high = routes.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (routes.get(middle).start() <= position) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return routes.isEmpty() ? null : routes.get(low);
    }
}
