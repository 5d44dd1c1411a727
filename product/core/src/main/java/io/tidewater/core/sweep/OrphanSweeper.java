package io.tidewater.core.sweep;

import io.tidewater.api.time.Futures;
import io.tidewater.core.Counters;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.UploadLedger;
import io.tidewater.core.record.LogRecord;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * Deletes uploads that were never committed and never can be (rule R12): those of an ended epoch that its log does not
 * name, and those that this owner gave up on. Time only lets stragglers land first; it proves nothing.
 */
public final class OrphanSweeper {
    /** The first look comes after this fraction of the retention period. */
    private static final int GRACE_DIVISOR = 12;

    /** A frozen owner may wake and finish an upload, so an ended epoch gets a last look this many periods later. */
    private static final int LAST_LOOK_PERIODS = 24;

    private final Tenure tenure;
    private final Duration grace;
    private List<Long> abandonedBefore = List.of();
    private long ownDueNanos;

    public OrphanSweeper(Tenure tenure) {
        this.tenure = tenure;
        this.grace = tenure.settings().retention().dividedBy(GRACE_DIVISOR);
        this.ownDueNanos = tenure.env().loop().nanoTime();
    }

    public void start() {
        tenure.repeat(tenure.settings().sweepInterval(), this::round);
    }

    private CompletableFuture<Void> round() {
        return CompletableFuture.allOf(tenure.manifest().ledger().epochs().stream()
                .map(epoch ->
                        epoch.endedAtMillis() == null ? sweepOwn(epoch) : sweepEnded(epoch, epoch.endedAtMillis()))
                .toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Void> sweepOwn(UploadLedger.Epoch epoch) {
        long now = tenure.env().loop().nanoTime();
        if (now - ownDueNanos < 0) {
            return Futures.done();
        }
        ownDueNanos = now + grace.toNanos();
        List<Long> abandoned = tenure.uploads().abandoned(epoch);
        var ripe = new TreeSet<>(abandoned);
        ripe.retainAll(Set.copyOf(abandonedBefore));
        abandonedBefore = abandoned;
        return ripe.isEmpty()
                ? Futures.done()
                : sweep(ripe.first(), ripe::contains, new LogRecord.Swept(epoch.uploads(), List.copyOf(ripe), false));
    }

    private CompletableFuture<Void> sweepEnded(UploadLedger.Epoch epoch, long endedAtMillis) {
        Duration wait = epoch.swept() ? tenure.settings().retention().multipliedBy(LAST_LOOK_PERIODS) : grace;
        if (Math.abs(tenure.env().loop().wallMillis() - endedAtMillis) < wait.toMillis()) {
            return Futures.done();
        }
        long first = epoch.gaps().isEmpty() ? epoch.next() : epoch.gaps().getFirst();
        return sweep(first, epoch::isUncommitted, new LogRecord.Swept(epoch.uploads(), List.of(), epoch.swept()));
    }

    private CompletableFuture<Void> sweep(long first, LongPredicate isOrphan, LogRecord.Swept record) {
        ObjectStore store = tenure.env().store();
        return tenure.resume(store.list(record.uploads(), Keys.upload(record.uploads(), first), Integer.MAX_VALUE)
                        .thenCompose(keys -> {
                            List<String> orphans = keys.stream()
                                    .filter(key -> isOrphan.test(Keys.uploadNumber(record.uploads(), key)))
                                    .toList();
                            return store.delete(orphans)
                                    .thenRun(() ->
                                            tenure.counters().add(Counters.Count.DELETED_ORPHANS, orphans.size()));
                        }))
                .thenCompose(_ -> tenure.log().commit(record, ShardLog.Pace.GATHER));
    }
}
