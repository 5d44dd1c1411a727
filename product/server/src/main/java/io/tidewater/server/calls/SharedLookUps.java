package io.tidewater.server.calls;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps one look-up of a key under way at a time. Those that arrive meanwhile share the next, and never the one that was
 * sent before they came, whose answer may be too old for them (rule R6). Thread-safe.
 */
public final class SharedLookUps<K, V> {
    private record Request<V>(CompletableFuture<V> answer, Supplier<CompletableFuture<? extends V>> fetch) {}

    /** Has a key while its look-up is under way, with the requests for the next. */
    private final Map<K, List<Request<V>>> next = new HashMap<>();

    private final long limitMillis;

    public SharedLookUps() {
        this(Forwarding.LIMIT_MILLIS);
    }

    /** A request that has to wait its turn gets this long in all. */
    SharedLookUps(long limitMillis) {
        this.limitMillis = limitMillis;
    }

    /** The caller has checked that it may see the answer. A look-up is cancelled once all who wait for it have cancelled. */
    public CompletableFuture<V> get(K key, Supplier<CompletableFuture<? extends V>> fetch) {
        var request = new Request<V>(new CompletableFuture<>(), fetch);
        synchronized (next) {
            List<Request<V>> queue = next.putIfAbsent(key, new ArrayList<>());
            if (queue != null) {
                queue.add(request);
                return Forwarding.within(limitMillis, request.answer);
            }
        }
        start(key, List.of(request));
        return request.answer;
    }

    private void start(K key, List<Request<V>> requests) {
        CompletableFuture<? extends V> fetched = requests.getFirst().fetch.get();
        CompletableFuture.allOf(requests.stream().map(Request::answer).toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> {
                    fetched.cancel(false);
                    startNext(key);
                });
        fetched.whenComplete((value, thrown) -> requests.forEach(request -> {
            if (thrown == null) {
                request.answer.complete(value);
            } else {
                request.answer.completeExceptionally(thrown);
            }
        }));
    }

    private void startNext(K key) {
        List<Request<V>> requests;
        synchronized (next) {
            requests = next.remove(key);
            if (requests == null || requests.isEmpty()) {
                return;
            }
            next.put(key, new ArrayList<>());
        }
        start(key, requests);
    }
}
