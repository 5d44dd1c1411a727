package io.tidewater.core.shard.calls;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.merge.Merger;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.Views;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Serves the first call of a checkpoint, which seals the table's open generations. docs/checkpoint.md describes the whole path.
 *
 * <p>The home seals the table's other tablets too. A client learns of them only from the home's answer, so it would seal them one
 * log write later. The home then holds its answer until it has the whole ticket and a receipt that covers it. That saves the job a
 * watch, and the log the write that a watch needs as proof of ownership (rule R6). A table of one tablet takes the same steps. Runs
 * on the loop.
 */
public final class Seals {
    /**
     * How long an answer is held once the home's own seal is logged. That is enough for a pass in a burst. It is no longer, since a job
     * whose node fails meanwhile has no ticket and must seal again. The client does whatever the answer leaves undone.
     */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(1);

    private final ShardContext context;
    private final Lookup lookup;
    private final Views views;
    private final Merger merger;
    private final Publisher publisher;
    private final Demands demands;
    private final CheckpointWaits waits;

    public Seals(
            ShardContext context,
            Lookup lookup,
            Views views,
            Merger merger,
            Publisher publisher,
            Demands demands,
            CheckpointWaits waits) {
        this.context = context;
        this.lookup = lookup;
        this.views = views;
        this.merger = merger;
        this.publisher = publisher;
        this.demands = demands;
        this.waits = waits;
    }

    /** A seal is logged even when there seems nothing to seal, since only the log can say so (rule R6). */
    public CompletableFuture<Reply> seal(Call.Seal call) {
        context.counters().increment(Counters.Count.SEALS);
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        Tablet known = context.state().find(ref);
        if (known != null && call.trigger()) {
            demands.noteSeal(known);
        }
        boolean isAwaited = known != null && waits.isWaiting(known);
        long askedNanos = context.env().loop().nanoTime();
        CompletableFuture<Outcome> logged = context.log().sealFirst(ref, () -> {
            Tablet tablet = context.state().find(ref);
            if (call.trigger() && tablet != null) {
                merger.triggerAheadOfSeal(tablet);
            }
        });
        var sealing = new Sealing(call, askedNanos, known == null ? List.of() : sealOthers(call, known));
        CompletableFuture<Reply> reply = logged.thenCompose(sealing::answer)
                .whenComplete((_, _) -> sealing.others.forEach(seal -> seal.cancel(false)));
        if (call.trigger() && known != null && sealing.seals(known.definition().tablets())) {
            publisher.merges().gather(known, sealing.ticket, reply, isAwaited);
        }
        return reply;
    }

    private List<CompletableFuture<Reply.Sealed>> sealOthers(Call.Seal call, Tablet tablet) {
        if (!call.all() || !tablet.isHome() || tablet.hasIntent()) {
            return List.of();
        }
        TableDefinition table = tablet.definition();
        return IntStream.range(1, table.tablets())
                .mapToObj(index -> context.call(new Call.Seal(table.name(), table.id(), index, call.trigger())))
                .toList();
    }

    /** One seal call, until it is answered. */
    private final class Sealing {
        final Call.Seal call;
        final long askedNanos;
        final List<CompletableFuture<Reply.Sealed>> others;

        /** Each tablet's generation as a client sees it, or none if this call does not learn them all. It never fails. */
        final CompletableFuture<List<Long>> ticket = Futures.pending();

        Sealing(Call.Seal call, long askedNanos, List<CompletableFuture<Reply.Sealed>> others) {
            this.call = call;
            this.askedNanos = askedNanos;
            this.others = others;
        }

        /** Whether it seals every tablet of a table that has so many. */
        boolean seals(int tablets) {
            return others.size() + 1 == tablets;
        }

        CompletableFuture<Reply> answer(Outcome outcome) {
            if (!(outcome instanceof Outcome.Sealed sealed)) {
                return Futures.completed(Replies.of(outcome));
            }
            return lookup.expected(
                            new TabletRef(call.table(), sealed.tableId(), call.tablet()), tablet -> !tablet.hasIntent())
                    .thenCompose(tablet -> hold(sealed, tablet));
        }

        private CompletableFuture<Reply> hold(Outcome.Sealed sealed, Tablet tablet) {
            if (call.trigger()) {
                merger.trigger(tablet);
            }
            Reply.Sealed asLogged = replyTo(sealed, tablet, askedNanos);
            if (!seals(sealed.tablets())) {
                return Futures.completed(asLogged);
            }
            Futures.all(others)
                    .whenComplete((seals, failure) ->
                            ticket.complete(failure == null ? ticketOf(asLogged, seals) : List.of()));
            CompletableFuture<Void> woken = demands.until(tablet, () -> hasAllItCanGet(tablet));
            if (call.trigger()) {
                waits.watching(tablet, () -> hasAllItCanGet(tablet), woken);
            }
            if (woken.isDone()) {
                return Futures.completed(withTicket(asLogged));
            }
            ticket.thenRun(() -> demands.changed(tablet));
            // If the time runs out or the shard is lost, the receipt is the one that the seal's own write proved.
            return context.env()
                    .loop()
                    .cancelAfter(LONGEST_HOLD, woken)
                    .handle((_, failure) -> withTicket(
                            failure == null && !tablet.isDropped() ? replyTo(sealed, tablet, askedNanos) : asLogged));
        }

        private boolean hasAllItCanGet(Tablet home) {
            return ticket.isDone()
                    && (!call.trigger()
                            || ticket.resultNow().isEmpty()
                            || publisher.readers().covers(home, home.numbering().stored(ticket.resultNow())));
        }

        /** The home's own generation is in every answer, so a ticket of one adds nothing. */
        private Reply withTicket(Reply.Sealed home) {
            List<Long> generations = ticket.getNow(List.of());
            return generations.size() <= 1
                    ? home
                    : new Reply.Sealed(
                            home.tableId(),
                            home.tablets(),
                            home.generation(),
                            home.receipt(),
                            home.origin(),
                            generations);
        }
    }

    /** The name may have passed to a new table by the time that the home's seal was logged. */
    private static List<Long> ticketOf(Reply.Sealed home, List<Reply.Sealed> others) {
        return others.stream().allMatch(other -> other.tableId().equals(home.tableId()))
                ? Stream.concat(Stream.of(home), others.stream())
                        .map(Reply.Sealed::generation)
                        .toList()
                : List.of();
    }

    private Reply.Sealed replyTo(Outcome.Sealed sealed, Tablet tablet, long askedNanos) {
        return new Reply.Sealed(
                sealed.tableId(),
                sealed.tablets(),
                tablet.numbering().shown(sealed.generation()),
                tablet.isHome() && !publisher.readers().holdsBack(tablet)
                        ? views.receipt(tablet).after(demands.workSince(tablet, askedNanos))
                        : null,
                tablet.isHome() ? context.state().origin() : null);
    }
}
