package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.SavedCut;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.StampSet;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.deletion.TrashCollector;
import io.tidewater.core.shard.maintenance.Maintainer;
import io.tidewater.core.shard.maintenance.RemovalJob;
import io.tidewater.core.shard.merge.Merger;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a delete (rule R14). Its cut is stored, and the home carries that to every tablet whoever began it. Rows are removed
 * only while its client keeps asking, since a mistyped filter must stop when its command does.
 */
public final class DeleteCalls {
    /** A delete stops once its client has been away for this long. Between two of its calls it is away for a round trip. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** One sweep lists garbage and another deletes it. The third, and the slack, are for the work itself. */
    private static final int SWEEPS = 3;

    private static final Duration SLACK = Duration.ofSeconds(10);

    private final ShardContext context;
    private final Lookup lookup;
    private final Merger merger;
    private final Publisher publisher;
    private final Demands demands;
    private final Maintainer maintainer;
    private final Set<Call.CutTablet> placing = new HashSet<>();

    /** By their calls, without the time to wait. */
    private final Map<Call.DeleteRows, Delete> deletes = new HashMap<>();

    public DeleteCalls(
            ShardContext context,
            Lookup lookup,
            Merger merger,
            Publisher publisher,
            Demands demands,
            Maintainer maintainer) {
        this.context = context;
        this.lookup = lookup;
        this.merger = merger;
        this.publisher = publisher;
        this.demands = demands;
        this.maintainer = maintainer;
        for (Tablet tablet : context.state().tablets()) {
            tablet.cuts().entries().forEach(cut -> place(tablet, cut));
        }
    }

    /** The cut comes first, so that it is as early as can be. One whose filter proves wrong does no harm. */
    public CompletableFuture<Reply> begin(Call.BeginDelete call) {
        var ref = new TabletRef(call.table(), null, 0);
        return context.log().commit(cutAt(ref, call.id()), Pace.NOW).thenCompose(_ -> {
            Tablet home = lookup.existing(ref);
            TableDefinition table = home.definition();
            SavedCut cut = cutOf(home, call.id());
            place(home, cut);
            return parse(call.where(), table.schema())
                    .thenCompose(_ -> demands.until(
                            home,
                            () -> home.cuts()
                                    .named(cut.id())
                                    .map(SavedCut::isPlaced)
                                    .orElse(true)))
                    .thenApply(_ -> new Reply.DeleteBegun(table.id(), table.schemaId(), cut.atMillis()));
        });
    }

    public CompletableFuture<Reply> cut(Call.CutTablet call) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        return context.log().commit(cutAt(ref, call.id()), Pace.NOW).thenApply(_ -> {
            Tablet tablet = lookup.existing(ref);
            merger.trigger(tablet);
            return new Reply.Sealed(
                    call.tableId(),
                    tablet.definition().tablets(),
                    cutOf(tablet, call.id()).generations().getFirst(),
                    null);
        });
    }

    private LogRecord.MakeCut cutAt(TabletRef tablet, String id) {
        return new LogRecord.MakeCut(tablet, id, context.commitTimeMillis());
    }

    private void place(Tablet home, SavedCut cut) {
        for (int index = 1; index < cut.generations().size(); index++) {
            var call = new Call.CutTablet(
                    home.ref().table(),
                    home.definition().id(),
                    index,
                    cut.id(),
                    context.state().incarnation());
            if (cut.generations().get(index) == SavedCut.UNPLACED && placing.add(call)) {
                place(home, call, 0);
            }
        }
    }

    private void place(Tablet home, Call.CutTablet call, int failures) {
        if (home.isDropped()) {
            placing.remove(call);
            return;
        }
        context.call(call)
                .thenCompose(reply -> context.log()
                        .commit(
                                new LogRecord.Placed(home.ref(), call.id(), call.tablet(), reply.generation()),
                                Pace.NOW))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        placing.remove(call);
                        publisher.merges().publishIfDue(home);
                        demands.changed(home);
                    } else {
                        context.failures().report("beginning a delete from " + call.table(), failure);
                        context.chores().retry(failures, () -> place(home, call, failures + 1));
                    }
                });
    }

    /**
     * That a version holds all of a cut's rows but the matching ones stays true of every later version, so success needs no write
     * of its own. Any other answer may be a stale owner's (rule R6).
     *
     * @param abandoned completes, on any thread, if the caller goes away
     */
    public CompletableFuture<Reply> delete(Call.DeleteRows call, CompletableFuture<?> abandoned) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        return lookup.expected(ref, home -> find(home, call).isPresent()).thenCompose(home -> {
            Delete delete = deletes.computeIfAbsent(call.waiting(0), key -> new Delete(home, key));
            return delete.await(Duration.ofMillis(call.waitMillis()), abandoned)
                    .thenCompose(_ -> delete.ended.state() == Future.State.SUCCESS
                            ? Futures.done()
                            : context.log().barrier(Pace.GATHER))
                    .thenApply(_ -> {
                        SavedCut cut = require(lookup.existing(ref), call);
                        // One that was given up while this answer waited for the log begins again at the next call.
                        if (delete.ended.state() == Future.State.FAILED && delete.wanted) {
                            deletes.remove(delete.call, delete);
                            throw TidewaterException.from(delete.ended.exceptionNow());
                        }
                        return new Reply.Deleted(
                                cut.rows(),
                                delete.ended.state() == Future.State.SUCCESS ? goneByMillis() : null,
                                delete.cause());
                    });
        });
    }

    /** Old snapshots go first, and then their files. The log and the packs go by their own times, which are usually shorter. */
    private long goneByMillis() {
        Settings settings = context.settings();
        long now = Math.max(context.env().loop().wallMillis(), context.commitTimeMillis());
        long unreached = now + context.env().lake().purgeDelay().toMillis();
        long unread = Math.max(
                unreached + settings.retention().toMillis(), context.state().promisedUntilMillis());
        long unpacked = now
                + settings.mergeAge()
                        .plus(settings.packInterval().multipliedBy(2))
                        .plus(settings.packRetention())
                        .toMillis();
        return Math.max(unread + TrashCollector.marginOf(settings.retention()).toMillis(), unpacked)
                + settings.sweepInterval().multipliedBy(SWEEPS).plus(SLACK).toMillis();
    }

    private CompletableFuture<Filter> parse(String where, Schema schema) {
        return context.resume(Futures.supplyAsync(
                () -> Filter.parse(where, schema), context.env().background()));
    }

    private static SavedCut cutOf(Tablet tablet, String id) {
        return tablet.cuts().named(id).orElseThrow(() -> forgotten(tablet));
    }

    /** A late copy of the first call could make a forgotten cut again, further on. */
    private static Optional<SavedCut> find(Tablet home, Call.DeleteRows call) {
        return home.cuts()
                .named(call.id())
                .filter(cut -> cut.atMillis() == call.begunAtMillis()
                        && call.schemaId() <= home.definition().schemaId());
    }

    private static SavedCut require(Tablet home, Call.DeleteRows call) {
        return find(home, call).orElseThrow(() -> forgotten(home));
    }

    private static TidewaterException forgotten(Tablet tablet) {
        return new TidewaterException(
                ErrorCode.BAD_TICKET,
                tablet.ref().table() + " no longer knows where this delete began, so it has stopped. Run it again");
    }

    /** One delete, from its first call here until its client has left. */
    private final class Delete {
        final Tablet home;
        final Call.DeleteRows call;
        final CompletableFuture<Long> ended;
        private @Nullable RemovalJob job;
        private int callers;
        private long calls;
        private boolean wanted = true;

        Delete(Tablet home, Call.DeleteRows call) {
            this.home = home;
            this.call = call;
            require(home, call);
            merger.trigger(home);
            this.ended = parse(call.where(), home.definition().schemas().get(call.schemaId()))
                    .thenCompose(filter -> demands.until(
                                    home,
                                    () -> givesUpAFileThatBlocks()
                                            || find(home, call)
                                                    .map(SavedCut::isPublished)
                                                    .orElse(true))
                            .thenCompose(_ -> remove(Removal.of(filter).givingUp(call.damagedFile()))));
        }

        /** With a primary key, a damaged file stops every commit that must search it. Giving it up removes no other row, so it needs no cut. */
        private boolean givesUpAFileThatBlocks() {
            return call.damagedFile() != null && home.definition().primaryKey() != null;
        }

        private CompletableFuture<Long> remove(Removal matching) {
            Supplier<Removal> earlier = () -> {
                SavedCut cut = require(home, call);
                return matching.with(new StampSet(cut.through(), cut.stragglers()));
            };
            job = RemovalJob.stepwise(earlier, () -> wanted, call.id());
            return maintainer.run(home, job);
        }

        @Nullable
        String cause() {
            return job == null
                    ? merger.progressOf(home, home.generations().sealedThrough())
                            .cause()
                    : job.cause();
        }

        CompletableFuture<Void> await(Duration time, CompletableFuture<?> abandoned) {
            Scheduler loop = context.env().loop();
            CompletableFuture<Void> woken = Futures.pending();
            Scheduler.Timer expiry = loop.schedule(time, () -> woken.complete(null));
            callers++;
            ended.whenComplete((_, _) -> woken.complete(null));
            abandoned.whenCompleteAsync((_, _) -> woken.cancel(false), loop);
            return woken.whenComplete((_, _) -> {
                expiry.cancel();
                callers--;
                long last = ++calls;
                context.chores().after(PATIENCE, () -> {
                    if (callers == 0 && calls == last) {
                        wanted = false;
                        deletes.remove(call, this);
                    }
                });
            });
        }
    }
}
