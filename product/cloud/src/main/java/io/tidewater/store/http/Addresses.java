package io.tidewater.store.http;

import io.netty.resolver.NameResolver;
import io.netty.util.concurrent.Future;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The addresses behind one name, and which of them work. S3 answers each look-up with a few of its many front ends, and
 * retires any of them without notice. Thread-safe.
 */
final class Addresses {
    private static final long LOOK_UP_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long SOONEST_LOOK_UP_NANOS = Duration.ofMillis(250).toNanos();

    /** How long connections stay with an address that look-ups no longer give. */
    private static final long REMEMBERED_NANOS = Duration.ofSeconds(60).toNanos();

    private static final long SET_ASIDE_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int MOST_UNANSWERED = 3;

    private static final class Health {
        long seenNanos;
        long usableNanos = System.nanoTime();
        int unanswered;
    }

    private final String host;
    private final NameResolver<InetAddress> resolver;
    private final Map<InetAddress, Health> known = new HashMap<>();
    private List<InetAddress> latest = List.of();
    private CompletableFuture<Void> lookUp = CompletableFuture.completedFuture(null);
    private long lookedUpNanos = System.nanoTime() - LOOK_UP_NANOS;
    private int turn;

    Addresses(String host, NameResolver<InetAddress> resolver) {
        this.host = host;
        this.resolver = resolver;
    }

    /** Where to open a connection: each working address in turn, and not {@code avoided} if there is a choice. */
    synchronized CompletableFuture<InetAddress> next(@Nullable InetAddress avoided) {
        refresh();
        if (latest.isEmpty()) {
            lookUpAfter(SOONEST_LOOK_UP_NANOS);
            return lookUp.thenApply(_ -> choose(avoided));
        }
        return CompletableFuture.completedFuture(choose(avoided));
    }

    /** Looks the name up again when that is due. While look-ups fail, the last answer stands. */
    synchronized void refresh() {
        lookUpAfter(LOOK_UP_NANOS);
    }

    /** Whether a connection to it is worth keeping. */
    synchronized boolean isUsable(InetAddress address) {
        return works(address) || (known.containsKey(address) && latest.stream().noneMatch(this::works));
    }

    synchronized boolean hasOtherThan(InetAddress address) {
        return latest.stream().anyMatch(other -> !other.equals(address) && works(other));
    }

    synchronized void answered(InetAddress address) {
        Health health = known.get(address);
        if (health != null) {
            health.unanswered = 0;
        }
    }

    /** One abandoned request is a slow one. A few in a row are an address that swallows them. */
    synchronized void abandoned(InetAddress address) {
        Health health = known.get(address);
        if (health != null && ++health.unanswered >= MOST_UNANSWERED) {
            setAside(address);
        }
    }

    synchronized void setAside(InetAddress address) {
        Health health = known.get(address);
        if (health != null) {
            health.usableNanos = System.nanoTime() + SET_ASIDE_NANOS;
        }
        lookUpAfter(SOONEST_LOOK_UP_NANOS);
    }

    private synchronized InetAddress choose(@Nullable InetAddress avoided) {
        List<InetAddress> working = latest.stream()
                .filter(address -> works(address) && !address.equals(avoided))
                .toList();
        if (working.isEmpty() && avoided != null && works(avoided)) {
            return avoided;
        }
        List<InetAddress> choices = working.isEmpty() ? latest : working;
        return choices.get(Math.floorMod(turn++, choices.size()));
    }

    private boolean works(InetAddress address) {
        Health health = known.get(address);
        return health != null && System.nanoTime() - health.usableNanos >= 0;
    }

    private void lookUpAfter(long intervalNanos) {
        if (!lookUp.isDone() || System.nanoTime() - lookedUpNanos < intervalNanos) {
            return;
        }
        lookedUpNanos = System.nanoTime();
        var done = new CompletableFuture<Void>();
        lookUp = done;
        Future<List<InetAddress>> answer = resolver.resolveAll(host);
        answer.addListener(_ -> {
            if (answer.isSuccess()) {
                learn(answer.getNow());
                done.complete(null);
            } else {
                done.completeExceptionally(answer.cause());
            }
        });
    }

    private synchronized void learn(List<InetAddress> answer) {
        List<InetAddress> version4 =
                answer.stream().filter(Inet4Address.class::isInstance).toList();
        latest = version4.isEmpty() ? List.copyOf(answer) : version4;
        long now = System.nanoTime();
        latest.forEach(address -> known.computeIfAbsent(address, _ -> new Health()).seenNanos = now);
        known.values().removeIf(health -> now - health.seenNanos > REMEMBERED_NANOS);
    }
}
