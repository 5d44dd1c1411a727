package io.tidewater.core.layout;

import io.tidewater.api.table.Retention;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Every namespace's retention. A namespace has no shard of its own, so each change stores all the rules anew under the
 * next number, with put-if-absent. None is deleted, so that a late write can never bring an old rule back.
 *
 * @param rules in order of namespace
 */
public record NamespaceRules(long number, List<Rule> rules) {
    public static final NamespaceRules NONE = new NamespaceRules(0, List.of());

    private static final String KEYS = "retention/";
    private static final Comparator<Rule> ORDER = Comparator.comparing(Rule::namespace);

    /** One namespace's retention, which has been changed {@code version} times. */
    public record Rule(
            String namespace, long version, @Nullable Retention retention) {}

    public Rule of(String namespace) {
        var none = new Rule(namespace, 0, null);
        int found = Collections.binarySearch(rules, none, ORDER);
        return found < 0 ? none : rules.get(found);
    }

    /** The rules as of some instant after this call. */
    public CompletableFuture<NamespaceRules> fetchNewest(ObjectStore store) {
        // A read costs a twelfth of a listing, and nearly always finds nothing.
        return store.find(keyOf(number + 1))
                .thenCompose(next -> next.isEmpty()
                        ? CompletableFuture.completedFuture(this)
                        : store.list(KEYS, keyOf(number), Integer.MAX_VALUE)
                                .thenCompose(keys -> store.get(keys.getLast())
                                        .thenApply(bytes ->
                                                Envelope.CLUSTER.read(keys.getLast(), bytes, NamespaceRules.class))));
    }

    /** Changes a namespace's retention if it is still at this version. Gives the rules as of some instant after that. */
    public CompletableFuture<NamespaceRules> change(
            ObjectStore store, String namespace, long version, @Nullable Retention retention) {
        return fetchNewest(store).thenCompose(newest -> {
            if (newest.of(namespace).version != version) {
                return CompletableFuture.completedFuture(newest);
            }
            var changed = new ArrayList<>(newest.rules);
            changed.remove(newest.of(namespace));
            changed.add(new Rule(namespace, version + 1, retention));
            changed.sort(ORDER);
            long next = newest.number + 1;
            return store.create(keyOf(next), Envelope.CLUSTER.write(new NamespaceRules(next, changed)))
                    .thenCompose(_ -> newest.change(store, namespace, version, retention));
        });
    }

    private static String keyOf(long number) {
        return KEYS + Keys.padded(number, 12);
    }
}
