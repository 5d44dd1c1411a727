package io.tidewater.core.merge;

import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.Environment;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.record.LogRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Keeps offering the merges of tablets away from home until their base tables hold them, and then retires them. */
final class Offerer {
    private final Tenure tenure;
    private final Waiters waiters;
    private final Set<Tablet> offering = new HashSet<>();
    private final OfferMarks marks;

    Offerer(Tenure tenure, Waiters waiters) {
        this.tenure = tenure;
        this.waiters = waiters;
        this.marks = new OfferMarks(tenure);
    }

    void offerMerged(Tablet tablet) {
        if (offering.add(tablet)) {
            offerAfter(tablet, tablet.generations().retiredThrough(), 0);
        }
    }

    /** The next offer does not wait for the record that retires the last. */
    private void offerAfter(Tablet tablet, long published, int failures) {
        List<Merge> merges = tablet.generations().merges().stream()
                .filter(merge -> merge.to() > published)
                .toList();
        if (merges.isEmpty()) {
            offering.remove(tablet);
            return;
        }
        long through = merges.getLast().to();
        marks.keep(tenure.dueNow(tablet.ref().table()))
                .thenCompose(_ -> offer(tablet.definition(), merges))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        tenure.report("offering " + tablet, tablet, failure);
                        tenure.retry(failures, () -> offerAfter(tablet, published, failures + 1));
                        return;
                    }
                    tenure.mended(tablet);
                    tenure.log()
                            .commit(new LogRecord.Retired(tablet.ref(), through), waiters.paceFor(tablet))
                            .thenRun(() -> waiters.changed(tablet));
                    offerAfter(tablet, through, 0);
                });
    }

    /** A list's upload is never committed, so it is swept like any orphan once the offer has ended. */
    private CompletableFuture<Reply.Done> offer(TableDefinition table, List<Merge> merges) {
        if (MergeList.fitsACall(merges)) {
            return tenure.call(new Call.Offer(table.name(), table.id(), merges, null));
        }
        Environment env = tenure.env();
        return tenure.uploads().withLot(lot -> {
            String key = lot.keyPrefix() + "merges.list";
            return tenure.resume(Futures.supplyAsync(new MergeList(merges)::encode, env.background())
                            .thenCompose(bytes -> env.store().upload(key, bytes)))
                    .thenCompose(_ -> tenure.call(new Call.Offer(table.name(), table.id(), List.of(), key)));
        });
    }
}
