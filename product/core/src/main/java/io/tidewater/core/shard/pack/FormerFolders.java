package io.tidewater.core.shard.pack;

import io.tidewater.core.format.LogFolder;
import io.tidewater.core.log.Trimmer;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ShardState;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Trims what a log has left behind in other buckets. They may be slow or down, so nothing waits for it. Runs on the loop. */
final class FormerFolders {
    /** How long after a move the writes that it gave up may still land. */
    private static final Duration STRAGGLERS = Duration.ofMinutes(10);

    private final ShardContext context;
    private final ShardState state;
    private final Trimmer trimmer;
    private final Set<LogFolder> untidy = new LinkedHashSet<>();
    private final Set<LogFolder> underWay = new HashSet<>();
    private long quietFromNanos;

    FormerFolders(ShardContext context, Trimmer trimmer) {
        this.context = context;
        this.state = context.state();
        this.trimmer = trimmer;
        watchFor(Duration.ZERO);
        context.log().onMove(() -> watchFor(STRAGGLERS));
    }

    /** The snapshot at this position is stored. */
    void trim(long snapshotPosition) {
        List<LogFolder> inUse = state.foldersAfter(snapshotPosition);
        boolean lastTime = context.env().loop().nanoTime() - quietFromNanos >= 0;
        long watchedUntil = quietFromNanos;
        for (LogFolder folder : List.copyOf(untidy)) {
            if (!inUse.contains(folder) && underWay.add(folder)) {
                context.resume(trimmer.trimElsewhere(folder, state, snapshotPosition))
                        .whenComplete((_, failure) -> {
                            underWay.remove(folder);
                            if (failure == null && lastTime && watchedUntil == quietFromNanos) {
                                untidy.remove(folder);
                            }
                        });
            }
        }
    }

    private void watchFor(Duration time) {
        untidy.addAll(state.foldersAfter(0));
        quietFromNanos = context.env().loop().nanoTime() + time.toNanos();
    }
}
