package io.tidewater.blob;

import io.tidewater.blob.s3.Operation.Verb;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** What the service keeps for each access key id: its request counts, and whether it is cut off. */
final class Clients {
    /** Callers have given up long before, and their connections must not pile up. */
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);

    private final Map<String, Counts> counts = new ConcurrentHashMap<>();
    private final Map<String, CountDownLatch> cuts = new ConcurrentHashMap<>();

    private record Counts(Map<Verb, LongAdder> byVerb, LongAdder throttled) {
        LongAdder of(Verb verb) {
            return byVerb.computeIfAbsent(verb, _ -> new LongAdder());
        }
    }

    void countRequest(String accessKeyId, Verb verb) {
        countsOf(accessKeyId).of(verb).increment();
    }

    void countThrottled(String accessKeyId) {
        countsOf(accessKeyId).throttled().increment();
    }

    Map<String, BlobStats.Requests> requests() {
        Map<String, BlobStats.Requests> requests = new TreeMap<>();
        counts.forEach((accessKeyId, count) -> requests.put(
                accessKeyId,
                new BlobStats.Requests(
                        count.of(Verb.PUT).sum(),
                        count.of(Verb.GET).sum(),
                        count.of(Verb.HEAD).sum(),
                        count.of(Verb.LIST).sum(),
                        count.of(Verb.DELETE).sum(),
                        count.throttled().sum())));
        return requests;
    }

    void cut(String accessKeyId) {
        cuts.putIfAbsent(accessKeyId, new CountDownLatch(1));
    }

    void heal(String accessKeyId) {
        CountDownLatch cut = cuts.remove(accessKeyId);
        if (cut != null) {
            cut.countDown();
        }
    }

    void healAll() {
        cuts.keySet().forEach(this::heal);
    }

    boolean isCut(String accessKeyId) {
        return cuts.containsKey(accessKeyId);
    }

    /** If the client is cut off, waits for the cut to end and then throws, so that the request is never answered. */
    void stayUnheardIfCut(String accessKeyId) throws InterruptedException, CutOffException {
        CountDownLatch cut = cuts.get(accessKeyId);
        if (cut != null) {
            boolean _ = cut.await(LONGEST_SILENCE.toMillis(), TimeUnit.MILLISECONDS);
            throw new CutOffException();
        }
    }

    private Counts countsOf(String accessKeyId) {
        return counts.computeIfAbsent(accessKeyId, _ -> new Counts(new ConcurrentHashMap<>(), new LongAdder()));
    }

    static final class CutOffException extends Exception {
        private static final long serialVersionUID = 1;
    }
}
