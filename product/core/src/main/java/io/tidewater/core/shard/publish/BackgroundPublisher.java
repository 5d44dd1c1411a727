package io.tidewater.core.shard.publish;

import io.tidewater.api.time.Futures;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Agenda;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Looks after base tables that nobody is asking for: publishes them now and then, and keeps their next commit quick. */
final class BackgroundPublisher {
    private static final Duration LONGEST_INTERVAL = Duration.ofSeconds(2);

    /** A new owner of 2,500 tables has read their metadata in under a minute, at 100 requests a second. */
    private static final int WARMED_AT_ONCE = 100;

    /** Merges that wait lie in the shard's memory and in each of its snapshots. They may take this fraction of the memory for rows. */
    private static final int SHARE_OF_MEMORY = 32;

    private static final int BYTES_BESIDE_DETAILS = 300;

    private final ShardContext context;
    private final BooleanSupplier catchingUp;
    private final MergePublisher publisher;
    private final Queue<Tablet> cold;
    private final Agenda agenda;
    private final Periods merges;
    private final Periods versions;
    private final Map<Tablet, Long> weights = new HashMap<>();
    private long waitingBytes;
    private long lastRoundMillis;

    BackgroundPublisher(ShardContext context, MergePublisher publisher, BooleanSupplier catchingUp) {
        this.context = context;
        this.catchingUp = catchingUp;
        this.publisher = publisher;
        // The more often a table has been merged, the sooner its next commit is likely to come.
        this.cold = context.state().tablets().stream()
                .filter(Tablet::isHome)
                .sorted(Comparator.comparingLong(home -> -home.generations().mergedThrough()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        this.merges = Periods.ofMerges(context.settings());
        this.versions = Periods.ofVersions(context.settings());
        this.agenda = context.newAgenda();
        this.lastRoundMillis = context.env().loop().wallMillis();
    }

    void start() {
        Duration interval =
                Collections.min(List.of(LONGEST_INTERVAL, context.settings().mergeAge()));
        // Not at once, since a takeover has more pressing reads.
        context.chores().after(interval, () -> context.chores().repeat(interval, this::round));
    }

    private CompletableFuture<Void> round() {
        long now = context.env().loop().wallMillis();
        agenda.round(now, tablet -> {
            weigh(tablet);
            if (!tablet.isHome() || tablet.generations().merges().isEmpty()) {
                return Agenda.WHEN_CHANGED;
            }
            if (isOld(tablet, now) || waitingBytes > context.settings().memoryBytes() / SHARE_OF_MEMORY) {
                publisher.publishAll(tablet);
            } else {
                publisher.publishIfDue(tablet);
            }
            // By then its namespace may have asked for every merge.
            return Math.min(versions.endOf(tablet, now), merges.endOf(tablet, now));
        });
        lastRoundMillis = now;
        if (!catchingUp.getAsBoolean()) {
            warm();
        }
        return Futures.done();
    }

    /**
     * A period may have ended while the shard had no owner. The last write shows that for a table at rest, and any other soon has
     * enough merges. So a new owner publishes no more than the old one would have.
     */
    private boolean isOld(Tablet home, long now) {
        Long lastWrite = home.lastWriteMillis();
        return versions.differ(home, lastRoundMillis, now)
                || (lastWrite != null && versions.differ(home, lastWrite, now));
    }

    private void weigh(Tablet tablet) {
        long bytes = tablet.isRemoved()
                ? 0
                : tablet.generations().merges().stream()
                        .flatMap(merge -> merge.files().stream())
                        .mapToLong(file -> BYTES_BESIDE_DETAILS + file.details().length)
                        .sum();
        Long before = bytes == 0 ? weights.remove(tablet) : weights.put(tablet, bytes);
        waitingBytes += bytes - (before == null ? 0 : before);
    }

    private void warm() {
        for (int warmed = 0; warmed < WARMED_AT_ONCE && !cold.isEmpty(); ) {
            Tablet tablet = cold.remove();
            Generations rows = tablet.generations();
            if (!tablet.isDropped()
                    && (rows.unmergedBytes() > 0 || !rows.merges().isEmpty())) {
                context.env().lake().prefetch(tablet.home().base());
                warmed++;
            }
        }
    }
}
