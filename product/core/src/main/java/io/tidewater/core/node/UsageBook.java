package io.tidewater.core.node;

import io.tidewater.api.table.NamespaceUsage;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.UsageDay;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.UsageMeter;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What each namespace has used of this run of the node, day by day. It overwrites one object for each day, so that the figures outlast
 * the process. A kill loses the last minute's. Runs on the loop.
 */
final class UsageBook {
    private static final Duration INTERVAL = Duration.ofMinutes(1);

    /** An idle node's own requests are not worth one more in each minute. */
    private static final int TURNS_FOR_SHARED_ALONE = 30;

    /** A store that is down must not keep the node from stopping. */
    private static final Duration PATIENCE_AT_STOP = Duration.ofSeconds(1);

    private static final int EXPIRED_AT_ONCE = 1000;

    private final Environment env;
    private final UsageMeter meter;
    private final Supplier<String> run;

    /** The figures that the store may lack, by key. */
    private final Map<String, List<NamespaceUsage>> unsaved = new TreeMap<>();

    private LocalDate day;
    private List<NamespaceUsage> used = List.of();
    private CompletableFuture<?> saving = Futures.done();
    private boolean isKept;
    private long turns;

    UsageBook(Environment env, UsageMeter meter, Supplier<String> run) {
        this.env = env;
        this.meter = meter;
        this.run = run;
        this.day = today(env);
    }

    static LocalDate today(Environment env) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(env.loop().wallMillis()), ZoneOffset.UTC);
    }

    String key() {
        return UsageDay.keyOf(day, run.get());
    }

    /** All that belongs under {@link #key}. */
    List<NamespaceUsage> used() {
        List<NamespaceUsage> fresh = meter.take();
        used = NamespaceUsage.sum(Stream.concat(used.stream(), fresh.stream()));
        if (unsaved.containsKey(key())
                || fresh.stream().anyMatch(each -> !each.name().equals(NamespaceUsage.SHARED))) {
            unsaved.put(key(), used);
        }
        return used;
    }

    /** Stores the figures from now on. */
    void keep() {
        isKept = true;
        env.loop().schedule(INTERVAL, () -> {
            keep();
            turn();
        });
    }

    private void turn() {
        var _ = used();
        LocalDate today = today(env);
        // A clock that goes back must not start a day again, over its figures.
        boolean dayIsOver = today.isAfter(day);
        if (++turns % TURNS_FOR_SHARED_ALONE == 0 || dayIsOver) {
            unsaved.put(key(), used);
        }
        if (dayIsOver) {
            day = today;
            used = List.of();
        }
        if (saving.isDone()) {
            saving = save();
        }
        if (dayIsOver || turns == TURNS_FOR_SHARED_ALONE) {
            expire();
        }
    }

    CompletableFuture<?> close() {
        if (!isKept) {
            return Futures.done();
        }
        var _ = used();
        return env.loop()
                .cancelAfter(
                        PATIENCE_AT_STOP,
                        env.loop().resume(saving).handle((_, _) -> true).thenCompose(_ -> save()))
                .handle((_, _) -> true);
    }

    private CompletableFuture<?> save() {
        if (env.level().current() < UsageDay.LEVEL) {
            return Futures.done();
        }
        return Futures.all(new TreeMap<>(unsaved)
                .entrySet().stream()
                        .map(page -> env.loop()
                                .resume(env.store().overwrite(page.getKey(), UsageDay.encode(page.getValue())))
                                .thenRun(() -> unsaved.remove(page.getKey(), page.getValue())))
                        .toList());
    }

    /** By the store's clock too, so that one wrong clock erases nothing. */
    private void expire() {
        long own = env.loop().wallMillis();
        env.store().list(UsageDay.FOLDER, "", EXPIRED_AT_ONCE).thenCompose(keys -> {
            long now = Math.min(
                    own,
                    env.store()
                            .storeTime(UsageDay.FOLDER)
                            .map(StoreTime::earliestMillis)
                            .orElse(own));
            String kept = UsageDay.startOf(LocalDate.ofInstant(Instant.ofEpochMilli(now), ZoneOffset.UTC)
                    .minusDays(Call.Usage.MAX_DAYS));
            return env.store()
                    .delete(keys.stream().filter(key -> key.compareTo(kept) < 0).toList());
        });
    }
}
