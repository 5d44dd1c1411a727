package io.tidewater.core.shard.ingest;

import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.shard.context.ShardContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A shard's part in holding namespaces to their {@link RateLimit}s. Runs on the loop. */
public final class Throttles {
    /** How much time a namespace that writes below its limit may save up. */
    private static final long MOST_SAVED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardContext context;
    private final Set<String> limitedOnNode;
    private final Map<String, Throttle> throttles = new HashMap<>();

    /** Of the namespaces whose pace this shard keeps for the whole cluster. A new owner starts them afresh. */
    private final Map<String, Account> accounts = new HashMap<>();

    private long changesSeen;

    private record Account(int revision, long spentUntilNanos) {}

    /** @param limitedOnNode where it tells its node which namespaces have a limit */
    public Throttles(ShardContext context, Set<String> limitedOnNode) {
        this.context = context;
        this.limitedOnNode = limitedOnNode;
        followRules();
        context.log().onApplied(this::followRules);
    }

    /** Shards get the namespace's time in the order in which they report. */
    public Reply spend(Call.Spend call) {
        long now = context.env().loop().nanoTime();
        Account old = accounts.get(call.namespace());
        if (old != null && old.revision > call.revision()) {
            return new Reply.Pause(call.nanos());
        }
        long ahead = old == null || old.revision < call.revision()
                ? -MOST_SAVED_NANOS
                : Math.max(old.spentUntilNanos - now, -MOST_SAVED_NANOS);
        accounts.put(call.namespace(), new Account(call.revision(), now + ahead + call.nanos()));
        return new Reply.Pause(Math.max(0, ahead + call.nanos()));
    }

    @Nullable
    Throttle of(TableName table) {
        return throttles.isEmpty() ? null : throttles.get(table.namespace());
    }

    private void followRules() {
        if (changesSeen != context.state().namespaceChanges()) {
            changesSeen = context.state().namespaceChanges();
            context.state().namespaces().values().forEach(this::follow);
        }
    }

    private void follow(SavedNamespace rules) {
        Throttle old = throttles.get(rules.name());
        if (old != null && old.revision() == rules.revision()) {
            return;
        }
        RateLimit limit = rules.restore().limit();
        if (limit == null) {
            throttles.remove(rules.name());
            limitedOnNode.remove(rules.name());
        } else {
            throttles.put(rules.name(), new Throttle(context, rules.name(), rules.revision(), limit));
            limitedOnNode.add(rules.name());
        }
        if (old != null) {
            context.chores().after(Duration.ZERO, old::lift);
        }
    }
}
