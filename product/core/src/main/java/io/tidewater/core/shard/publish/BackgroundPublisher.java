package io.tidewater.core.shard.publish;

import io.tidewater.api.time.Futures;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Agenda;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Looks after base tables that nobody is asking for: publishes them now and then, and keeps their next commit quick. */
final class BackgroundPublisher {
    private static final Duration LONGEST_INTERVAL = Duration.ofSeconds(2);

    /** A new owner of 2,500 tables has read their metadata in under a minute, at 100 requests a second. */
    private static final int WARMED_AT_ONCE = 100;

    private final ShardContext context;
    private final BooleanSupplier catchingUp;
    private final MergePublisher publisher;
    private final Queue<Tablet> cold;
    private final Agenda agenda;
    private long lastRoundMillis;

    BackgroundPublisher(ShardContext context, MergePublisher publisher, BooleanSupplier catchingUp) {
        this.context = context;
        this.catchingUp = catchingUp;
        this.publisher = publisher;
        // The more often a table has been merged, the sooner its next commit is likely to come.
        this.cold = context.state().tablets().stream()
                .filter(Tablet::isHome)
                .sorted(Comparator.comparingLong(
                        home -> -home.home().published().getFirst()))
                .collect(Collectors.toCollection(ArrayDeque::new));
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
        var periods = Periods.ofVersions(context.settings());
        agenda.round(now, tablet -> {
            if (!tablet.isHome() || tablet.generations().merges().isEmpty()) {
                return Agenda.WHEN_CHANGED;
            }
            if (periods.differ(tablet, lastRoundMillis, now)) {
                publisher.publishAll(tablet);
            }
            return periods.endOf(tablet, now);
        });
        lastRoundMillis = now;
        if (!catchingUp.getAsBoolean()) {
            warm();
        }
        return Futures.done();
    }

    /** A table's period may have ended while its shard had no owner, so merges that wait do not wait for the next. */
    private void warm() {
        for (int warmed = 0; warmed < WARMED_AT_ONCE && !cold.isEmpty(); ) {
            Tablet tablet = cold.remove();
            if (tablet.isDropped()) {
                continue;
            }
            if (!tablet.generations().merges().isEmpty()) {
                publisher.publishAll(tablet);
                warmed++;
            } else if (tablet.generations().unmergedBytes() > 0) {
                context.env().lake().prefetch(tablet.home().base());
                warmed++;
            }
        }
    }
}
