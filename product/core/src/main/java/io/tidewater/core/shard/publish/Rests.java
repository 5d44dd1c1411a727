package io.tidewater.core.shard.publish;

import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;

/**
 * Tells when a table has stopped getting rows. One that gets them has a round of maintenance coming anyway, so only
 * one at rest is worth a round for its raw pages and its last small files. A new owner starts the wait again. Runs on the loop.
 */
final class Rests {
    private static final Duration LONGEST_GAP = Duration.ofMinutes(20);

    private final ShardContext context;
    private final Consumer<Tablet> onWaited;
    private final Set<Tablet> watched = new HashSet<>();

    /** The version that each table had when its last whole wait began. */
    private final Map<Tablet, String> versions = new WeakHashMap<>();

    Rests(ShardContext context, Consumer<Tablet> onWaited) {
        this.context = context;
        this.onWaited = onWaited;
    }

    /** If it is not, the listener is told when to ask again. */
    boolean isAtRest(Tablet home) {
        if (!home.generations().merges().isEmpty()) {
            // The listener hears of their version.
            return false;
        }
        String version = home.home().base().metadataKey();
        boolean rests = version.equals(versions.get(home));
        if (!rests && watched.add(home)) {
            Duration gap =
                    Collections.min(List.of(LONGEST_GAP, context.settings().mergeAge()));
            // Spread, or the rounds of one burst's tables would all meet a later burst.
            context.chores().after(gap.multipliedBy(2).plus(context.chores().spread(gap)), () -> {
                watched.remove(home);
                versions.put(home, version);
                onWaited.accept(home);
            });
        }
        return rests;
    }
}
