package io.tidewater.core.connection;

import io.tidewater.api.wire.Call;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** How long the calls that this node passes on wait at each peer. Calls that ask to wait are left out. Thread-safe. */
public final class PeerWaits {
    private Map<String, Sample> ended = new TreeMap<>();
    private final Map<Object, Oldest> unanswered = new HashMap<>();
    private final Set<String> limitedNamespaces = ConcurrentHashMap.newKeySet();

    /**
     * One peer's waits.
     *
     * @param calls how many were answered or given up since the last {@link #read}
     * @param meanNanos how long those took
     * @param oldestNanos how long the oldest unanswered call has waited, or 0
     */
    public record Sample(long calls, long meanNanos, long oldestNanos) {
        Sample plus(Sample other) {
            long all = calls + other.calls;
            long total = calls * meanNanos + other.calls * other.meanNanos;
            return new Sample(all, total / Math.max(1, all), Math.max(oldestNanos, other.oldestNanos));
        }
    }

    private record Oldest(String peer, long nanos) {}

    /** By the peer's address, as of a quarter of a second ago at most. It starts the counts again, so it has one reader. */
    public synchronized Map<String, Sample> read() {
        Map<String, Sample> samples = ended;
        ended = new TreeMap<>();
        unanswered.values().forEach(call -> samples.merge(call.peer, new Sample(0, 0, call.nanos), Sample::plus));
        return samples;
    }

    /** The node's shards keep this up to date. */
    public Set<String> limitedNamespaces() {
        return limitedNamespaces;
    }

    /** Whether the append may be held by an admin's limit, which says nothing of the peer's speed. */
    boolean mayBeThrottled(Call.Append append) {
        return !limitedNamespaces.isEmpty()
                && limitedNamespaces.contains(append.table().namespace());
    }

    synchronized void report(Object connection, String peer, Sample sample) {
        if (sample.calls > 0) {
            ended.merge(peer, new Sample(sample.calls, sample.meanNanos, 0), Sample::plus);
        }
        if (sample.oldestNanos > 0) {
            unanswered.put(connection, new Oldest(peer, sample.oldestNanos));
        } else {
            unanswered.remove(connection);
        }
    }
}
