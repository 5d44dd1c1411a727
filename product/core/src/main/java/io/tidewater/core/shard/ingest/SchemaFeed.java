package io.tidewater.core.shard.ingest;

import io.tidewater.core.lease.SchemaCache;
import io.tidewater.core.runtime.KnownTablet;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import org.jspecify.annotations.Nullable;

/** Keeps the node's copies of a shard's schemas in step with its state. Runs on the loop. */
public final class SchemaFeed {
    private final ShardState state;
    private final SchemaCache cache;

    /** An idle tablet becomes known with its next append, so that a takeover does nothing for it. */
    public SchemaFeed(ShardState state, SchemaCache cache) {
        this.state = state;
        this.cache = cache;
        state.tablets().stream()
                .filter(tablet -> tablet.generations().unmergedBytes() > 0)
                .forEach(this::remember);
    }

    public void remember(Tablet tablet) {
        if (!tablet.isDropped()) {
            cache.remember(tablet.ref(), tablet.definition().schemas(), tablet);
        }
    }

    /** What the shard's state would find under that name, if it was this shard that made the tablet known. */
    public @Nullable Tablet tabletOf(@Nullable KnownTablet known) {
        return known != null && cache.stateOf(known) instanceof Tablet tablet && !tablet.isDropped() ? tablet : null;
    }

    /** Called after each log object. */
    public void forgetDropped() {
        for (Tablet tablet : state.lastChanged()) {
            if (tablet.isDropped()) {
                cache.forget(tablet.ref());
            }
        }
    }
}
