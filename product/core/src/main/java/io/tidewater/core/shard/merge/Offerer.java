package io.tidewater.core.shard.merge;

import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.MergeList;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.state.Tablet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a tablet's merges to its table's home, which alone can publish them. It keeps offering them until the base table holds them,
 * and then retires them.
 */
final class Offerer {
    private final ShardContext context;
    private final Demands demands;
    private final Set<Tablet> offering = new HashSet<>();

    private final OfferMarks marks;

    Offerer(ShardContext context, Demands demands) {

        this.context = context;
        this.demands = demands;
        this.marks = new OfferMarks(context);
    }

    void offerMerged(Tablet tablet) {
        if (offering.add(tablet)) {
            offerAfter(tablet, tablet.generations().retiredThrough(), 0);
        } else if (context.env().level().current() >= 5) {
            // The home may hold back the offer that is under way until it has this merge too. That offer's sequel
            // retires both.
            List<Merge> merges = List.copyOf(tablet.generations().merges());
            var _ = marks.keep(demands.dueOfUploads(tablet)).thenCompose(_ -> offer(tablet, merges));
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
        marks.keep(demands.dueOfUploads(tablet))
                .thenCompose(_ -> offer(tablet, merges))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        context.failures().report("offering " + tablet, tablet, failure);
                        context.chores().retry(failures, () -> offerAfter(tablet, published, failures + 1));
                        return;
                    }
                    context.failures().recovered(tablet);
                    context.log()
                            .commit(new LogRecord.Retired(tablet.ref(), through), demands.paceFor(tablet))
                            .thenRun(() -> demands.changed(tablet));
                    offerAfter(tablet, through, 0);
                });
    }

    /** A list's upload is never committed, so it is swept like any orphan once the offer has ended. */
    private CompletableFuture<Reply.Done> offer(Tablet tablet, List<Merge> merges) {
        TableDefinition table = tablet.definition();
        CheckpointWork taken = demands.takeWork(tablet);
        CheckpointWork work = context.env().level().current() >= 5 ? taken : null;
        long incarnation = context.state().incarnation();
        if (StoredOffers.fitsACall(merges)) {
            return context.call(new Call.Offer(table.name(), table.id(), merges, null, work, incarnation));
        }
        Environment env = context.env();
        return context.uploads().withUploadId(uploadId -> {
            String key = uploadId.keyPrefix() + "merges.list";
            return context.resume(Futures.supplyAsync(
                                    () -> MergeList.encode(merges, env.level().current()), env.background())
                            .thenCompose(bytes -> env.store().upload(key, bytes)))
                    .thenCompose(_ ->
                            context.call(new Call.Offer(table.name(), table.id(), List.of(), key, work, incarnation)));
        });
    }
}
