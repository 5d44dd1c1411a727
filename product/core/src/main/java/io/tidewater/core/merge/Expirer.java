package io.tidewater.core.merge;

import io.tidewater.api.schema.Field;
import io.tidewater.api.table.Retention;
import io.tidewater.core.layout.NamespaceRules;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.port.Expiry;
import io.tidewater.core.record.Keeping;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Has maintenance take the expired rows out of a shard's tables, each now and then. Runs on the loop. */
public final class Expirer {
    /** Every table is due when a shard changes hands, and must not crowd out compaction and deletes. */
    private static final int AT_ONCE = 2;

    private final Tenure tenure;
    private final Erasures erasures;
    private final Map<Tablet, Expiry> lastLooks = new WeakHashMap<>();
    private final SequencedSet<Tablet> due = new LinkedHashSet<>();
    private NamespaceRules namespaces = NamespaceRules.NONE;
    private int running;

    /** Read before the namespaces' rules were, so that a row goes only if it had expired while its rule was in force. */
    private long asOfMillis;

    Expirer(Tenure tenure, Erasures erasures) {
        this.tenure = tenure;
        this.erasures = erasures;
        this.asOfMillis = tenure.env().loop().wallMillis();
        // At once, so that compaction knows which ages to keep apart.
        refresh();
        tenure.repeat(tenure.settings().sweepInterval(), () -> refresh().thenRun(this::walk));
    }

    /** Absent if the table keeps its rows, as it does if it lacks its namespace's column. */
    public static @Nullable Expiry expiryOf(Tablet home, NamespaceRules namespaces, long nowMillis) {
        Keeping keeping = home.keeping();
        Retention inherited = namespaces.of(home.ref().table().namespace()).retention();
        if (keeping.own()) {
            return by(
                    home,
                    field -> Integer.valueOf(field.id()).equals(keeping.columnId()),
                    keeping.keepMillis(),
                    nowMillis);
        }
        return inherited == null
                ? null
                : by(
                        home,
                        field -> field.name().equalsIgnoreCase(inherited.column()),
                        inherited.keepMillis(),
                        nowMillis);
    }

    private static @Nullable Expiry by(
            Tablet home, Predicate<Field> column, @Nullable Long keepMillis, long nowMillis) {
        return keepMillis == null
                ? null
                : home.definition().schema().fields().stream()
                        .filter(column.and(Retention::canGoBy))
                        .map(field -> new Expiry(field, keepMillis, nowMillis))
                        .findAny()
                        .orElse(null);
    }

    @Nullable
    Expiry expiryOf(Tablet home) {
        return home.isHome() && !home.isDropped() ? expiryOf(home, namespaces, asOfMillis) : null;
    }

    private CompletableFuture<Void> refresh() {
        long now = tenure.env().loop().wallMillis();
        return tenure.resume(namespaces.fetchNewest(tenure.env().store())).thenAccept(newest -> {
            namespaces = newest;
            asOfMillis = now;
        });
    }

    private void walk() {
        for (Tablet tablet : tenure.manifest().tablets()) {
            Expiry expiry = expiryOf(tablet);
            if (expiry != null && tablet.home().base().snapshotId() != null && isDue(tablet, expiry)) {
                due.add(tablet);
            }
        }
        advance();
    }

    private boolean isDue(Tablet home, Expiry expiry) {
        Expiry last = lastLooks.get(home);
        return last == null
                || !expiry.hasRuleOf(last)
                || Math.abs(expiry.nowMillis() - last.nowMillis()) >= expiry.intervalMillis();
    }

    private void advance() {
        while (running < AT_ONCE && !due.isEmpty() && tenure.log().isOpen()) {
            Tablet home = due.removeFirst();
            Expiry expiry = expiryOf(home);
            if (expiry != null && erasures.current(home) == null) {
                start(home, expiry);
            }
        }
    }

    /** One that fails gives up its place, and is tried again at the next walk. */
    private void start(Tablet home, Expiry expiry) {
        running++;
        Erasures.Job job = erasures.add(home, expiry, expiry.erasure(), () -> expiry.hasRuleOf(expiryOf(home)));
        job.await(() -> job.cause() != null).whenComplete((_, _) -> {
            if (job.isDone()) {
                lastLooks.put(home, expiry);
            }
            running--;
            tenure.env().loop().execute(this::advance);
        });
    }
}
