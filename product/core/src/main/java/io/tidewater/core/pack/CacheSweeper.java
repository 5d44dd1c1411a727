package io.tidewater.core.pack;

import io.tidewater.core.runtime.Environment;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Evicts the packs that the node has no use for, whatever the reason: their rows were merged, their shard has moved or
 * has another standby, or they were never committed. Runs on the loop.
 */
public final class CacheSweeper {
    private final Environment env;
    private Set<String> unusedBefore = Set.of();

    public CacheSweeper(Environment env) {
        this.env = env;
    }

    /** A pack goes at the second sweep in a row that finds it unused, since it may be on its way to the log or to a standby. */
    public void sweep(Set<String> inUse) {
        Set<String> unused =
                env.cache().keys().stream().filter(key -> !inUse.contains(key)).collect(Collectors.toSet());
        List<String> spent = unused.stream().filter(unusedBefore::contains).toList();
        unusedBefore = unused;
        if (!spent.isEmpty()) {
            env.background().execute(() -> spent.forEach(env.cache()::evict));
        }
    }
}
