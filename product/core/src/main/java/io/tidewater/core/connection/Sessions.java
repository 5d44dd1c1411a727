package io.tidewater.core.connection;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** The connections of one of a node's socket threads. They share one timer, and one wake-up for many replies. */
public final class Sessions {
    /** The most that a client's {@link Allowance} grows to. Beside this many bytes, asking costs little. */
    public static final int ALLOWANCE_BYTES = 256 << 10;

    /** Another node's connection carries the appends of many jobs. */
    private static final int ALLOWANCES_OF_A_NODE = 16;

    private static final Duration TICK = Duration.ofMillis(50);

    /** Up to this size so few shards change hands that every node can tell all its clients of each at once. */
    private static final int FEW_NODES = 6;

    /**
     * What all of a node's connections share.
     *
     * @param peers bounds the calls that only nodes make, which clients must not be able to crowd out
     * @param bulk checks the rows of large appends
     * @param allowances backs what connections may send without asking
     * @param relayed bounds the granted appends that are passed on. They hold their owner's credit while they wait for
     *     it, so if it were {@code clients}, two nodes could each wait for the other
     * @param allowanceBytes the most that one of them may
     */
    public record Port(
            String address,
            RouteFeed routes,
            Budget clients,
            Budget peers,
            Budget allowances,
            Budget relayed,
            Executor bulk,
            int allowanceBytes) {
        /** With as much memory for allowances, and for relayed appends, as for clients' other calls. */
        public Port(String address, RouteFeed routes, Budget clients, Budget peers, Executor bulk, int allowanceBytes) {
            this(
                    address,
                    routes,
                    clients,
                    peers,
                    new Budget(clients.maxBytes(), 0),
                    new Budget(clients.maxBytes(), 0),
                    bulk,
                    allowanceBytes);
        }
    }

    final Port port;
    final Scheduler loop;
    private final Set<Session> open = new LinkedHashSet<>();
    private final List<Session> watched = new ArrayList<>();
    private final List<SessionOutput> written = new ArrayList<>();
    private final Queue<Runnable> posted = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainDue = new AtomicBoolean();
    private final IdentityHashMap<Reply.Routes, List<Route>> changesSince = new IdentityHashMap<>();
    private Reply.Routes routes;
    private boolean ticking;
    private volatile int unansweredCalls;

    /** To be made and used on {@code loop}. */
    public Sessions(Port port, Scheduler loop) {
        this.port = port;
        this.loop = loop;
        port.routes().subscribe(() -> post(this::announce));
        this.routes = port.routes().current();
    }

    /** Greets a client. {@code listens} is false for another node, which has its own view of the routes. */
    public Session open(Pipe pipe, Service service, boolean listens) {
        announce();
        var session = new Session(this, pipe, service, port.allowanceBytes() * (listens ? 1 : ALLOWANCES_OF_A_NODE));
        if (listens) {
            open.add(session);
            session.output.told = routes;
        }
        session.output.send(new Frame.Hello(port.address(), session.allowanceBytes(), routes));
        flush();
        return session;
    }

    /** As of the last tick. Any thread may ask. */
    public int unansweredCalls() {
        return unansweredCalls;
    }

    /** Runs the task on the loop, from any thread. What a batch of tasks writes to one connection leaves together. */
    void post(Runnable task) {
        posted.add(task);
        if (!drainDue.get() && drainDue.compareAndSet(false, true)) {
            loop.execute(this::drain);
        }
    }

    /** How many connections wait for replies. */
    int busyConnections() {
        return watched.size();
    }

    void flushSoon(SessionOutput output) {
        written.add(output);
    }

    void flush() {
        for (int i = 0; i < written.size(); i++) {
            written.get(i).flush();
        }
        written.clear();
    }

    /** The session is ticked until it says that it is idle. */
    void watch(Session session) {
        watched.add(session);
        if (!ticking) {
            ticking = true;
            loop.schedule(TICK, this::tick);
        }
    }

    void forget(Session session) {
        open.remove(session);
    }

    private void drain() {
        drainDue.set(false);
        for (Runnable task = posted.poll(); task != null; task = posted.poll()) {
            task.run();
        }
        flush();
    }

    private void tick() {
        long now = loop.nanoTime();
        watched.removeIf(session -> !session.tick(now));
        unansweredCalls = watched.stream().mapToInt(Session::unansweredCalls).sum();
        ticking = !watched.isEmpty();
        if (ticking) {
            loop.schedule(TICK, this::tick);
        }
        flush();
    }

    /**
     * A write to each of a node's sockets costs as much as a second of their appends. If every node made one for every
     * change, a few moves would swamp a large cluster. So there only the new owner does, and the others tell a writer
     * with its next acknowledgement (journal/decisions/control/thirty-nodes-by-default.md).
     */
    @SuppressWarnings("ReferenceEquality") // The feed keeps one object until something changes.
    private void announce() {
        Reply.Routes before = routes;
        routes = port.routes().current();
        if (routes == before) {
            return;
        }
        changesSince.clear();
        List<Route> changed = changesSince(before);
        if (changed.isEmpty()) {
            return;
        }
        boolean toAll = routes.nodes().size() <= FEW_NODES
                || changed.stream().anyMatch(route -> port.address().equals(route.address()));
        long now = loop.nanoTime();
        for (Session session : open) {
            if (toAll || session.mayAwaitRoutes(now)) {
                session.output.flushSoon();
            }
        }
    }

    /** Adds to a write the routes that its client has not been told. */
    @SuppressWarnings("ReferenceEquality")
    void addNews(SessionOutput output, Pipe pipe) {
        Reply.Routes told = output.told;
        if (told != null && told != routes) {
            output.told = routes;
            List<Route> changed = changesSince(told);
            if (!changed.isEmpty()) {
                pipe.write(new Frame.News(routes.withRoutes(changed)));
            }
        }
    }

    private List<Route> changesSince(Reply.Routes older) {
        return changesSince.computeIfAbsent(older, _ -> {
            Set<Route> known = new HashSet<>(older.routes());
            return routes.routes().stream()
                    .filter(route -> route.address() != null && !known.contains(route))
                    .toList();
        });
    }
}
