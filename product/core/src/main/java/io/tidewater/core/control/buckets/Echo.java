package io.tidewater.core.control.buckets;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.control.buckets.CopiedBucket.Numbered;
import io.tidewater.core.format.Keys;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells another route to a bucket from a copy or a replica, which shows all that the bucket holds, but passes no write back. A process
 * stores a call through the doubted route, and each running node that reads it repeats it in the other buckets, or in the only one.
 */
final class Echo implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Echo.class);
    private static final Duration LISTENING_INTERVAL = Duration.ofSeconds(5);
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

    /** Nodes with routes of their own usually start together, so a new node listens at the shorter interval for its first looks. */
    private static final int EAGER_LOOKS = 20;

    private static final int LOOKS_PER_CALL = 6;
    private static final int CALLS = 7;

    /** Callers share one object, since a GET costs the nodes far less than a listing. */
    private static final int MOST_LINES = 200;

    private final List<Numbered> buckets;
    private final List<Thread> listeners;

    /** Answers calls until it is closed. */
    Echo(List<Numbered> buckets) {
        this.buckets = buckets;
        this.listeners = buckets.stream()
                .map(bucket -> Thread.startVirtualThread(() -> listenTo(bucket)))
                .toList();
    }

    /** Whether a node that uses {@code known} reads what is written to {@code doubted}. Blocks. */
    static boolean isHeard(Numbered known, Numbered doubted) {
        String caller = UUID.randomUUID().toString();
        // A call or its echo may be overwritten by a rival's, so it is repeated.
        for (int call = 0; call < CALLS; call++) {
            String calls = Stream.concat(
                            Stream.of(caller + " " + call),
                            read(doubted, callsIn(doubted)).lines())
                    .limit(MOST_LINES)
                    .collect(Collectors.joining("\n"));
            doubted.bucket().put(callsIn(doubted), calls.getBytes(UTF_8));
            for (int look = 0; look < LOOKS_PER_CALL; look++) {
                CopiedBucket.pause(LOOK_INTERVAL);
                if (read(known, echoIn(known, doubted)).contains(caller)) {
                    return true;
                }
            }
        }
        return false;
    }

    private void listenTo(Numbered called) {
        byte[] answered = {};
        for (long look = 0; !Thread.currentThread().isInterrupted(); look++) {
            try {
                CopiedBucket.pause(look < EAGER_LOOKS ? LOOK_INTERVAL : LISTENING_INTERVAL);
                byte[] calls = called.bucket().get(callsIn(called)).orElse(answered);
                if (!Arrays.equals(calls, answered)) {
                    buckets.stream()
                            .filter(other -> buckets.size() == 1 || !other.equals(called))
                            .forEach(other -> other.bucket().put(echoIn(other, called), calls));
                    answered = calls;
                }
            } catch (TidewaterException failure) {
                LOG.debug("cannot answer calls in {}", called.bucket().url(), failure);
            }
        }
    }

    private static String read(Numbered from, String key) {
        return from.bucket().get(key).map(bytes -> new String(bytes, UTF_8)).orElse("");
    }

    private static String callsIn(Numbered called) {
        return Keys.MIRRORS + called.number() + "/calls";
    }

    private static String echoIn(Numbered other, Numbered called) {
        return Keys.MIRRORS + other.number() + "/echoes/" + called.number();
    }

    @Override
    public void close() {
        listeners.forEach(Thread::interrupt);
    }
}
