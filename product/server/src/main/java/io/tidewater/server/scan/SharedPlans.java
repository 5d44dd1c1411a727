package io.tidewater.server.scan;

import io.tidewater.api.table.TableName;
import io.tidewater.core.scan.ScanPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Plans one table once at a time, since a plan carries a copy of the rows that are only in the log. Scans that arrive
 * meanwhile share the next plan: the one under way might miss rows that were acknowledged before they began. Thread-safe.
 */
final class SharedPlans {
    private record Key(TableName table, boolean baseOnly) {}

    private record Request(CompletableFuture<ScanPlan> answer, Supplier<CompletableFuture<ScanPlan>> fetch) {}

    /** Has a key while a plan is under way, with the requests for the next. */
    private final Map<Key, List<Request>> next = new HashMap<>();

    /** The caller has checked that it may read the table. Cancelling the result withdraws the request. */
    CompletableFuture<ScanPlan> plan(TableName table, boolean baseOnly, Supplier<CompletableFuture<ScanPlan>> fetch) {
        var key = new Key(table, baseOnly);
        var request = new Request(new CompletableFuture<>(), fetch);
        synchronized (next) {
            List<Request> queue = next.putIfAbsent(key, new ArrayList<>());
            if (queue != null) {
                queue.removeIf(other -> other.answer.isDone());
                queue.add(request);
                return request.answer;
            }
        }
        start(key, List.of(request));
        return request.answer;
    }

    private void start(Key key, List<Request> requests) {
        CompletableFuture<ScanPlan> plan = requests.getFirst().fetch.get();
        CompletableFuture.allOf(requests.stream().map(Request::answer).toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> {
                    plan.cancel(false);
                    startNext(key);
                });
        plan.whenComplete((planned, thrown) -> requests.forEach(request -> {
            if (thrown == null) {
                request.answer.complete(planned);
            } else {
                request.answer.completeExceptionally(thrown);
            }
        }));
    }

    private void startNext(Key key) {
        List<Request> requests;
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
