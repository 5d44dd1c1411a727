package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Reply.Progress;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.maintenance.Maintainer;
import io.tidewater.core.shard.maintenance.Scrubber;
import io.tidewater.core.shard.merge.Merger;
import io.tidewater.core.shard.merge.StoredOffers;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.Views;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The steps of a checkpoint that follow its {@linkplain Seals seal}, and reading a tablet. Nothing here outlives the request that it serves (rule R10). */
public final class CheckpointCalls {

    private final ShardContext context;
    private final Lookup lookup;
    private final Views views;
    private final Merger merger;
    private final Publisher publisher;
    private final Demands demands;
    private final Scrubber scrubber;
    private final Maintainer maintainer;
    private final CheckpointWaits waits;

    public CheckpointCalls(
            ShardContext context,
            Lookup lookup,
            Views views,
            Merger merger,
            Publisher publisher,
            Demands demands,
            Scrubber scrubber,
            Maintainer maintainer,
            CheckpointWaits waits) {
        this.context = context;
        this.lookup = lookup;
        this.views = views;
        this.merger = merger;
        this.publisher = publisher;
        this.demands = demands;
        this.scrubber = scrubber;
        this.maintainer = maintainer;
        this.waits = waits;
    }

    public CompletableFuture<Reply> compact(Call.Compact call) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        Tablet known = context.state().find(ref);
        if (known != null && known.generations().hasSealed()) {
            merger.trigger(known);
        }
        // A caller between its seal and its watch is taking a checkpoint, and should not pay for a round each time.
        boolean isStep = known == null || known.generations().hasSealed();
        return lookup.confirmed(ref).thenCompose(tablet -> {
            merger.trigger(tablet);
            Long waitMillis = call.waitMillis();
            if (tablet.isHome() && waitMillis != null) {
                return progressWithin(Duration.ofMillis(waitMillis), joinFiles(tablet), ref);
            }
            if (tablet.isHome() && !isStep) {
                var _ = joinFiles(tablet);
            }
            return Futures.completed(
                    Objects.requireNonNullElse(progressOf(tablet), new Progress(Progress.State.DONE, 0, null, null)));
        });
    }

    private CompletableFuture<Void> joinFiles(Tablet home) {
        long sealed = home.generations().sealedThrough();
        return demands.until(home, () -> home.generations().retiredThrough() >= sealed)
                .thenCompose(_ -> maintainer.compact(home));
    }

    private CompletableFuture<Reply> progressWithin(Duration wait, CompletableFuture<Void> joined, TabletRef ref) {
        CompletableFuture<Progress.State> state = joined.thenApply(_ -> Progress.State.DONE);
        Scheduler.Timer expiry = context.env().loop().schedule(wait, () -> state.complete(Progress.State.RUNNING));
        return state.whenComplete((_, _) -> expiry.cancel()).thenApply(reached -> {
            lookup.existing(ref);
            return new Progress(reached, 0, null, null);
        });
    }

    /**
     * Asks for a ticket's generations again, and waits a while for them to be published.
     *
     * @param abandoned completes, on any thread, if the caller goes away
     */
    public CompletableFuture<Reply> watch(Call.Watch call, CompletableFuture<?> abandoned) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        long proof = context.log().nextUnsent();
        long askedNanos = context.env().loop().nanoTime();
        return lookup.expected(ref, tablet -> isCurrent(tablet, call) && wasSealed(tablet, generationsOf(tablet, call)))
                .thenCompose(tablet -> {
                    if (tablet.isHome() && call.origin() == null) {
                        throw new TidewaterException(
                                ErrorCode.BAD_TICKET,
                                "the ticket lacks the origin that its seal gave, so nothing shows that it is of this history of "
                                        + call.table()
                                        + ". Send that too, or upgrade the client and take a new checkpoint");
                    }
                    if (!isCurrent(tablet, call)) {
                        throw new TidewaterException(
                                ErrorCode.BAD_TICKET,
                                "the ticket was sealed before " + call.table()
                                        + " lost part of its log,"
                                        + " so its rows may be gone. Let writers resume, and take a new checkpoint");
                    }
                    List<Long> generations = generationsOf(tablet, call);
                    if (!wasSealed(tablet, generations)) {
                        throw new TidewaterException(
                                ErrorCode.BAD_TICKET,
                                "the ticket names generations " + call.generations() + ", but " + call.table() + " has "
                                        + tablet.definition().tablets() + " tablets and tablet " + tablet.index()
                                        + " is sealed through "
                                        + tablet.numbering()
                                                .shown(tablet.generations().sealedThrough()));
                    }
                    long own = generations.get(tablet.index());
                    if (own > tablet.generations().mergedThrough()) {
                        merger.trigger(tablet);
                    }
                    publisher.merges().want(tablet, own);
                    CompletableFuture<Void> woken = demands.until(tablet, () -> isPublished(tablet, generations));
                    waits.watching(tablet, () -> isPublished(tablet, generations), woken);
                    Scheduler.Timer expiry = context.env()
                            .loop()
                            .schedule(Duration.ofMillis(call.waitMillis()), () -> woken.complete(null));
                    abandoned.whenCompleteAsync(
                            (_, _) -> woken.cancel(false), context.env().loop());
                    return woken.whenComplete((_, _) -> expiry.cancel()).thenCompose(_ -> {
                        // A receipt says how long it stays readable, and an expired watch may be waiting at a stale
                        // owner.
                        boolean proven = context.state().position() >= proof && isPublished(tablet, generations);
                        return proven
                                ? Futures.done()
                                : context.log().barrier(isPublished(tablet, generations) ? Pace.NOW : Pace.GATHER);
                    });
                })
                .thenApply(_ -> {
                    Tablet tablet = lookup.existing(ref);
                    List<Long> generations = generationsOf(tablet, call);
                    return isPublished(tablet, generations)
                            ? new Progress(
                                    Progress.State.DONE,
                                    0,
                                    null,
                                    tablet.isHome()
                                            ? views.receipt(tablet).after(demands.workSince(tablet, askedNanos))
                                            : null)
                            : merger.progressOf(tablet, generations.get(tablet.index()));
                });
    }

    /** That a merge is published stays true, so the answer needs no write of its own. */
    public CompletableFuture<Reply> offer(Call.Offer call) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        return lookup.expected(ref, _ -> true)
                .thenCompose(home -> {
                    if (call.work() != null) {
                        demands.noteWork(home, call.work());
                    }
                    return StoredOffers.fetch(context, call)
                            .thenCompose(merges -> publisher.merges().offer(home, merges));
                })
                .thenApply(_ -> {
                    lookup.existing(ref);
                    return new Reply.Done();
                });
    }

    /** It is only a hint, so a home that does not know the table passes over it. */
    public CompletableFuture<Reply> foretell(Call.Foretell call) {
        Tablet home = context.state().find(new TabletRef(call.table(), call.tableId(), 0));
        if (home != null) {
            publisher.merges().foresee(home, call.merges());
        }
        return Futures.completed(new Reply.Done());
    }

    /** A caller that wants no rows is asking after the table's health, so its files are checked first. A scan meets a missing file by itself. */
    public CompletableFuture<Reply> read(Call.ReadTablet call) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        Tablet known = context.state().find(ref);
        CompletableFuture<Void> checked = known == null || call.withRows() ? Futures.done() : scrubber.readAhead(known);
        return checked.thenCompose(_ -> lookup.lookedUp(ref))
                .thenApply(tablet -> views.tablet(
                        tablet,
                        call.withRows(),
                        call.withoutSchemas(),
                        stateOf(tablet),
                        context.stalls().oldestOf(call.table()).orElse(null)));
    }

    /** A shard's status tells of one tablet's trouble only. */
    private @Nullable Progress stateOf(Tablet tablet) {
        return scrubber.problemOf(tablet)
                .map(lack -> new Progress(Progress.State.FAILING, 0, lack, null))
                .orElseGet(() -> progressOf(tablet));
    }

    private @Nullable Progress progressOf(Tablet tablet) {
        Generations rows = tablet.generations();
        return rows.retiredThrough() == rows.sealedThrough() || merger.isResting(tablet)
                ? null
                : merger.progressOf(tablet, rows.sealedThrough());
    }

    /** The home seals first, so a loss that kept its seal kept every row that the ticket promises. */
    private boolean isCurrent(Tablet tablet, Call.Watch call) {
        String origin = call.origin();
        return tablet.numbering().includes(call.generations())
                && (!tablet.isHome() || (origin != null && context.state().descendsFrom(origin)));
    }

    private static List<Long> generationsOf(Tablet tablet, Call.Watch call) {
        return tablet.numbering().stored(call.generations());
    }

    private static boolean wasSealed(Tablet tablet, List<Long> generations) {
        return generations.size() == tablet.definition().tablets()
                && generations.stream().allMatch(generation -> generation >= 0)
                && generations.get(tablet.index()) <= tablet.generations().sealedThrough();
    }

    private boolean isPublished(Tablet tablet, List<Long> generations) {
        return publisher.readers().covers(tablet, generations);
    }
}
