package io.tidewater.protocol.routing;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an owner is worth a connection of its own, and when a writer needs a spare. Each is dialled in the background, and calls go on through the
 * relay until it answers, so an address that cannot be reached costs no time. Runs on the scheduler only.
 */
final class Shortcuts {
    /** A second of this costs a relay about as much as a handshake costs the owner. */
    private static final long LARGE_BYTES_A_SECOND = 256 << 10;

    /** How long a writer goes without a spare. It grows with each try, since a node may be out of reach, or have no room. */
    private static final Backoff ALONE = new Backoff(10_000, 300_000);

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long AGAIN_AFTER_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final Duration PROBE_PATIENCE = Duration.ofMillis(300);

    private final Dispatcher dispatcher;
    private final Transport transport;
    private final Scheduler scheduler;
    private final Nodes nodes;
    private final TokenBucket dials;
    private final Map<String, Long> dialledNanos = new HashMap<>();
    private final Map<String, Long> relayedBytes = new HashMap<>();
    private long countedFromNanos;
    private boolean hasWritten;
    private long settledNanos;
    private long settleAfterNanos;
    private long homewardNanos;
    private int spareWaits;
    private long spareWaitNanos;
    private long aloneSinceNanos;
    private @Nullable CompletableFuture<?> probe;

    Shortcuts(Dispatcher dispatcher, Transport transport, Scheduler scheduler, Nodes nodes) {
        this.dispatcher = dispatcher;
        this.transport = transport;
        this.scheduler = scheduler;
        this.nodes = nodes;
        this.dials = new TokenBucket(8, Duration.ofSeconds(20), scheduler::nanoTime);
        this.countedFromNanos = scheduler.nanoTime();
    }

    /**
     * Told of each write. A job whose relay owns none of its tables moves to a node that does, which spreads jobs as their
     * tables are spread. It takes minutes over that, unless all jobs have been given the same few URLs.
     */
    void wrote(String owner, int bytes) {
        long now = scheduler.nanoTime();
        boolean crowded = !hasWritten && nodes.hasFewSeeds();
        if (!hasWritten) {
            hasWritten = true;
            settledNanos = now;
            settleAfterNanos = scheduler.random().nextLong(60 * SECOND_NANOS, 300 * SECOND_NANOS);
            awaitSpare(now);
            homewardNanos = now;
        }
        boolean away = nodes.isAway();
        if (away ? now - homewardNanos >= 0 : crowded && nodes.isFar(owner)) {
            String node = nodes.isFar(owner) ? nodes.nearestOf(nodes.near(), scheduler.random()) : owner;
            scheduler.execute(() -> turnTo(node));
            awaitHome(now);
        } else if (!away) {
            awaitHome(now);
        }
        if (nodes.isFar(owner)) {
            return;
        }
        if (nodes.isEstablished(owner)) {
            settledNanos = now;
        } else if (isLarge(owner, bytes, now) || crowded || now - settledNanos >= settleAfterNanos) {
            settledNanos = now;
            dial(owner);
        }
    }

    /** A zone's jobs all leave their relay in one instant. They come back over a minute, so that it is not swamped again. */
    private void awaitHome(long now) {
        homewardNanos = now + settleAfterNanos / 5;
    }

    private void turnTo(String node) {
        if (!nodes.isEstablished(node) && !nodes.isSpare(node)) {
            dial(node);
        } else if (!dispatcher.relayThrough(node)) {
            ask(node).thenRun(() -> dispatcher.relayThrough(node));
        }
    }

    /** The relay may be cut from this owner. */
    void bypassRelay(String owner) {
        if (nodes.isBetterRelayed(owner)) {
            scheduler.execute(() -> turnTo(owner));
        } else {
            dial(owner);
        }
    }

    /**
     * Told of each acknowledgement. Without a spare, all the jobs of a node that fails would shake hands just when the others
     * have least time. So it is dialled while they are prompt. It stays idle, since a second socket to write to costs more than
     * relaying. See journal/decisions/clients/a-spare-connection.md.
     */
    void stored(boolean promptly) {
        long now = scheduler.nanoTime();
        if (!promptly || !nodes.wantsSpare()) {
            aloneSinceNanos = now;
        } else if (hasWritten && now - aloneSinceNanos >= spareWaitNanos) {
            awaitSpare(now);
            List<String> others = nodes.unopened();
            if (!others.isEmpty()) {
                String spare = nodes.nearestOf(others, scheduler.random());
                nodes.beginSpare(spare);
                Replies.ask(transport, spare, RouteSearch.ROUTES);
            }
        }
    }

    /** The time without any connection does not count towards a spare, or every job would dial one as an outage ends. */
    void reconnected() {
        aloneSinceNanos = scheduler.nanoTime();
    }

    private void awaitSpare(long now) {
        aloneSinceNanos = now;
        spareWaitNanos = ALONE.after(++spareWaits, scheduler.random()).toNanos();
    }

    private boolean isLarge(String owner, long bytes, long now) {
        if (now - countedFromNanos >= SECOND_NANOS) {
            countedFromNanos = now;
            relayedBytes.clear();
        }
        return relayedBytes.merge(owner, bytes, Long::sum) >= LARGE_BYTES_A_SECOND;
    }

    /** Ends when the dial has, or at once if none is made. */
    CompletableFuture<?> dial(String owner) {
        long now = scheduler.nanoTime();
        dialledNanos.values().removeIf(then -> now - then >= AGAIN_AFTER_NANOS);
        boolean thrifty = nodes.isAnySlow() && !dials.isFull();
        if (thrifty || nodes.isOpen(owner) || nodes.isGone(owner) || dialledNanos.containsKey(owner) || !dials.take()) {
            return Futures.done();
        }
        dialledNanos.put(owner, now);
        nodes.beginShortcut(owner);
        return ask(owner);
    }

    private CompletableFuture<?> ask(String node) {
        long now = scheduler.nanoTime();
        return Replies.ask(transport, node, RouteSearch.ROUTES)
                .handleAsync(
                        (replies, thrown) -> {
                            if (thrown == null) {
                                dispatcher.answered(node, now);
                            }
                            return nodes.endShortcut(node);
                        },
                        scheduler);
    }

    /** Where a plain request for that node should go: to the node, unless only a load balancer can be reached. */
    CompletableFuture<Router.Way> wayTo(String node) {
        if (nodes.onlyWayIn() == null) {
            return Futures.completed(knownWayTo(node));
        }
        if (probe == null) {
            String other =
                    nodes.isOpen(node) ? nodes.unopened().stream().findFirst().orElse(null) : node;
            probe = other == null ? Futures.done() : Futures.anyOf(dial(other), scheduler.sleep(PROBE_PATIENCE));
        }
        return probe.thenApply(done -> knownWayTo(node));
    }

    private Router.Way knownWayTo(String node) {
        String door = nodes.onlyWayIn();
        return door == null ? new Router.Way(node, List.of(node)) : new Router.Way(door, nodes.live());
    }
}
