package io.tidewater.core.shard.calls;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.arrival.Delivery;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.DecodeTurns;
import io.tidewater.core.lease.Leases;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.rows.RowChecker;
import io.tidewater.core.runtime.Completion;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.ingest.Admission;
import io.tidewater.core.shard.ingest.LargeBatches;
import io.tidewater.core.shard.ingest.OfferedLoad;
import io.tidewater.core.shard.ingest.SchemaFeed;
import io.tidewater.core.shard.merge.MergeTrigger;
import io.tidewater.core.shard.merge.Stager;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.WriterTokens;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opening, appending to, listing and deleting streams. */
public final class StreamCalls {
    /** What a repeat gets if its digest does not match. A post in an earlier schema gets the last. */
    private static final Set<ErrorCode> OTHER_ROWS = Set.of(
            ErrorCode.OFFSET_OVERLAP, ErrorCode.KEY_REUSED, ErrorCode.COMMIT_CONFLICT, ErrorCode.SCHEMA_CONFLICT);

    private final ShardContext context;
    private final Lookup lookup;
    private final RowChecker checker;
    private final DecodeTurns decodeQueue;
    private final SchemaFeed schemas;
    private final Admission admission;
    private final MergeTrigger mergeTrigger;
    private final LargeBatches batches;
    private final Stager stager;
    private final OfferedLoad load;

    private final Opens opens;
    private final KeyExpirer keys;
    private final ColumnTurns columnTurns = new ColumnTurns();
    private long rowsCounted;

    public StreamCalls(
            ShardContext context,
            Lookup lookup,
            Leases leases,
            Stager stager,
            MergeTrigger mergeTrigger,
            OfferedLoad load,
            Admission admission) {
        this.context = context;
        this.lookup = lookup;
        this.checker = new RowChecker(context.env().decoder(), context.env().level()::current);
        this.decodeQueue = leases.decoding();
        this.schemas = new SchemaFeed(context.state(), leases.schemas());
        this.admission = admission;
        this.mergeTrigger = mergeTrigger;
        this.batches = new LargeBatches(context, leases.rows(), leases.workers());
        this.stager = stager;
        this.load = load;
        this.opens = new Opens(context, lookup);
        this.keys = new KeyExpirer(context);
        this.rowsCounted = context.state().rowsAdded();
        context.log().onApplied(schemas::forgetDropped);
        context.log().onApplied(this::countNewRows);
    }

    /** @param abandoned completes, on any thread, if the caller goes away */
    public CompletableFuture<Reply> open(Call.OpenStream call, Future<?> abandoned) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        Optional<Tablet> known = Optional.ofNullable(context.state().find(ref));
        known.ifPresent(schemas::remember);
        if (known.flatMap(tablet -> whyStopped(tablet, call)).isEmpty()) {
            return logOpen(ref, call, abandoned);
        }
        return lookup.confirmed(ref)
                .thenCompose(tablet -> whyStopped(tablet, call)
                        .map(why -> Futures.<Reply>completed(Reply.Failure.of(ErrorCode.STREAM_FENCED, why)))
                        .orElseGet(() -> logOpen(ref, call, abandoned)));
    }

    private static Optional<String> whyStopped(Tablet tablet, Call.OpenStream call) {
        return tablet.streams().whyStopped(call.table(), call.stream());
    }

    private CompletableFuture<Reply> logOpen(TabletRef ref, Call.OpenStream call, Future<?> abandoned) {
        return opens.submit(ref, call, abandoned)
                .thenApply(outcome -> outcome instanceof Reply.Opened opened && opened.held() == null
                        ? new Reply.Opened(WriterTokens.shown(opened.stream(), call.writer()))
                        : outcome);
    }

    public CompletableFuture<Reply> list(Call.ListStreams call) {
        return lookup.confirmed(new TabletRef(call.table(), call.tableId(), call.tablet()))
                .thenApply(tablet -> new Reply.Streams(tablet.streams().shownStates()));
    }

    public CompletableFuture<Reply> findKey(Call.FindKey call) {
        return lookup.confirmed(new TabletRef(call.table(), call.tableId(), call.tablet()))
                .thenApply(tablet -> {
                    SavedKey known = call.key() == null ? null : tablet.keys().find(KeyExpirer.nameOf(call.key()));
                    if (known == null && call.key() != null && call.columnsHash() != null) {
                        columnTurns.take(
                                call.tableId(),
                                call.key(),
                                call.columnsHash(),
                                context.env().loop().nanoTime());
                    }
                    return new Reply.Key(
                            known != null && known.hasSchema() ? known.schemaId() : null,
                            tablet.keys()
                                    .refusalForNewRows(
                                            known, tablet, context.state().quotaBytes())
                                    .map(refused -> Reply.Failure.of(refused.code(), refused.message()))
                                    .orElse(null));
                });
    }

    public CompletableFuture<Reply> adopt(Call.AdoptWriters call) {
        Set<String> stopped = Set.copyOf(call.stoppedTransactions());
        var record = new LogRecord.Adopted(
                new TabletRef(call.table(), call.tableId(), call.tablet()),
                call.streams().stream()
                        .map(each -> new LogRecord.AdoptedStream(
                                each.name(), each.nextOffset(), each.cursor(), each.epoch()))
                        .toList(),
                call.transactions().stream()
                        .map(each -> new LogRecord.AdoptedTransaction(
                                each.name(), each.commits(), each.rows(), each.cursor(), stopped.contains(each.name())))
                        .toList(),
                Stream.ofNullable(call.keys())
                        .flatMap(List::stream)
                        .map(SavedKey::adopted)
                        .toList(),
                Stream.ofNullable(context.env().level().current() >= 4 ? call.committed() : null)
                        .flatMap(List::stream)
                        .map(each -> new LogRecord.AdoptedBatch(each.place(), each.hash()))
                        .toList());
        return context.log().submit(record, Pace.NOW).thenApply(outcome -> {
            Optional.ofNullable(context.state().find(record.tablet())).ifPresent(keys::watch);
            return Replies.of(outcome);
        });
    }

    public CompletableFuture<Reply> delete(Call.DeleteStream call) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        Tablet tablet = context.state().find(ref);
        long token = tablet == null ? call.token() : tablet.streams().counterOf(call.stream(), call.token());
        return context.log()
                .submit(new LogRecord.Delete(ref, call.stream(), token), Pace.NOW)
                .thenApply(Replies::of);
    }

    /** The append's tablet, if it is known without a look-up to be here and to have the append's schema. */
    @Nullable
    public Tablet tabletAtHand(Delivery append) {
        Tablet tablet = schemas.tabletOf(append.tablet());
        return tablet != null && hasSchemaOf(append.call(), tablet) ? tablet : null;
    }

    /** @param atHand from {@link #tabletAtHand} */
    public void append(Delivery append, @Nullable Tablet atHand, Completion<Reply> reply) {
        Call.Append call = append.call();
        boolean credited = admission.arrived(call, append.position(), append.bytes());
        if (atHand != null) {
            admit(append, credited, atHand, reply);
        } else {
            reply.after(
                    lookup.expected(RowChecker.refOf(call), tablet -> hasSchemaOf(call, tablet)),
                    tablet -> admit(append, credited, tablet, reply));
        }
    }

    private static boolean hasSchemaOf(Call.Append call, Tablet tablet) {
        return call.schemaId() <= tablet.definition().schemaId();
    }

    private void admit(Delivery append, boolean credited, Tablet tablet, Completion<Reply> reply) {
        CompletableFuture<Reply> wait =
                credited ? null : admission.enter(append.call(), append.bytes(), tablet, append.sender());
        if (wait == null) {
            take(append.call(), append.checked(), tablet, reply);
        } else {
            reply.after(wait, outcome -> {
                if (outcome instanceof Reply.Failure) {
                    reply.succeed(outcome);
                } else {
                    take(append.call(), append.checked(), tablet, reply);
                }
            });
        }
    }

    private void take(Call.Append call, LogRecord.@Nullable Append checked, Tablet tablet, Completion<Reply> reply) {
        List<Schema> known = tablet.definition().schemas();
        boolean staysAsSent =
                call.format() == RowFormat.NATIVE && !RowChecker.isWronglyRefused(call, call.schemaId(), known);
        OptionalInt first = known.size() == 1 || staysAsSent || call.schemaId() < 0 || call.schemaId() >= known.size()
                ? OptionalInt.empty()
                : tablet.schemaOfFirstCopy(call, context.state().recentBatches());
        if (first.isPresent() && first.getAsInt() != RowChecker.schemaIdFor(call, known)) {
            reply.follow(appendSlowly(call, tablet, () -> checkAsRepeat(call, known, first.getAsInt())));
            return;
        }
        boolean holds = checked != null && RowChecker.stillHolds(checked, call, known);
        LogRecord.Append record;
        try {
            record = holds ? checked : checkOnLoop(call, tablet);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.BAD_ROWS || refusalForWriter(call, tablet).isEmpty()) {
                throw e;
            }
            // The rows may be good in a schema that an accepted loss undid, along with the writer's token.
            reply.after(
                    lookup.confirmed(RowChecker.refOf(call)),
                    now -> refusalForWriter(call, now)
                            .ifPresentOrElse(refused -> reply.succeed(Replies.of(refused)), () -> reply.fail(e)));
            return;
        }
        // A batch stays behind its stream's earlier ones, wherever they are.
        if (record == null || decodeQueue.holdsStreamOf(call)) {
            reply.follow(appendSlowly(call, tablet, () -> checker.checkInFull(call, known)));
        } else {
            log(call, record, tablet, reply);
        }
    }

    private static Optional<Outcome.Refused> refusalForWriter(Call.Append call, Tablet tablet) {
        return call.purpose() == null
                ? tablet.streams().refusalFor(RowChecker.refOf(call), call.stream(), call.token())
                : Optional.empty();
    }

    private LogRecord.@Nullable Append checkOnLoop(Call.Append call, Tablet tablet) {
        schemas.remember(tablet);
        return checker.checkOnLoop(call, tablet.definition().schemas());
    }

    private LogRecord.Append checkAsRepeat(Call.Append call, List<Schema> known, int firstId) {
        try {
            return checker.checkAsRepeat(call, known, firstId);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.BAD_ROWS || call.purpose() != Call.Append.Purpose.COMMIT) {
                throw e;
            }
            throw new TidewaterException(
                    ErrorCode.COMMIT_FORGOTTEN,
                    "commit " + call.sequence()
                            + " has been made, and these rows cannot be compared with it. Open the transaction again, and go by its cursor: "
                            + e.getMessage());
        }
    }

    private CompletableFuture<Reply> appendSlowly(Call.Append call, Tablet tablet, Supplier<LogRecord.Append> check) {
        if (!decodeQueue.hasRoomFor(call)) {
            return Futures.completed(
                    admission.refuse("batches that are large or grow much when decoded are waiting their turn"));
        }
        return decodeQueue.awaitTurn(call).thenCompose(_ -> {
            // What was decoded since this batch arrived may have filled the memory.
            Optional<Reply> refusal = admission.refusalToGrow(tablet);
            if (refusal.isPresent()) {
                decodeQueue.endTurnSoon();
                return Futures.completed(refusal.get());
            }
            return context.env()
                    .offload(check)
                    .whenComplete((_, _) -> decodeQueue.endTurnSoon())
                    .thenCompose(record -> Completion.<Reply>of(reply -> log(call, record, tablet, reply)));
        });
    }

    private void log(Call.Append call, LogRecord.Append sent, Tablet tablet, Completion<Reply> reply) {
        admission.decoded(call, sent);
        Runnable submit =
                () -> submit(call, sent, tablet, reply, outcome -> answer(call, sent, tablet, reply, outcome));
        Optional<Outcome.Refused> outdated = sent.rows() > 0 && RowChecker.isJudgedByItsSchema(call)
                ? tablet.formerSchemas().refusalForNewRows(sent.schemaId())
                : Optional.empty();
        if (outdated.isEmpty()
                || tablet.formerSchemas().refusalFor(sent.schemaId()).isPresent()) {
            submit.run();
            return;
        }
        // The log would take these rows, so only a repeat may reach it.
        reply.after(lookup.confirmed(sent.tablet()), now -> {
            if (now.schemaOfFirstCopy(call, context.state().recentBatches()).isPresent()) {
                submit.run();
            } else {
                reply.succeed(Replies.of(outdated.get()));
            }
        });
    }

    private void submit(
            Call.Append call, LogRecord.Append sent, Tablet tablet, Completion<Reply> reply, Consumer<Outcome> then) {
        if (call.purpose() == Call.Append.Purpose.PART) {
            reply.after(stager.stage(sent, tablet), then);
            return;
        }
        if (sent.rows() == 0
                && call.purpose() == null
                && !tablet.streams().admitsCursor(sent, context.state().recentBatches())) {
            reply.succeed(Reply.Failure.of(
                    ErrorCode.COMMIT_FORGOTTEN,
                    "this cursor was saved before, and another has been since with the same offset and sequence, which stays."
                            + " Give each batch without rows a higher sequence"));
            return;
        }
        boolean posted = call.purpose() == Call.Append.Purpose.POST;
        if (posted
                && call.cursor() != null
                && HashSpace.tabletOf(call.cursor(), tablet.definition().tablets()) != tablet.index()) {
            reply.succeed(Reply.Failure.of(ErrorCode.BAD_REQUEST, "that key does not belong to " + tablet));
            return;
        }
        Supplier<Optional<Outcome>> lateness = posted ? latenessOf(sent) : Optional::empty;
        Optional<Outcome> late = lateness.get();
        if (late.isPresent()) {
            reply.succeed(Replies.of(late.get()));
            return;
        }
        LogRecord.Append record = posted
                ? keys.recordOf(sent)
                : sent.commit()
                        ? countedIfAllowed(sent)
                        : sent.withToken(tablet.streams().counterOf(sent.stream(), sent.token()));
        batches.submit(record, tablet, lateness, new Completion<>() {
            @Override
            public void succeed(Outcome outcome) {
                if (outcome instanceof Outcome.Done) {
                    context.counters().increment(Counters.Count.APPENDS);
                    if (posted) {
                        keys.watch(tablet);
                    }
                    mergeTrigger.checkSize(tablet);
                }
                then.accept(outcome);
            }

            @Override
            public void fail(Throwable why) {
                reply.fail(why);
            }
        });
    }

    private Supplier<Optional<Outcome>> latenessOf(LogRecord.Append post) {
        BooleanSupplier isLate = keys.latenessOf(post);
        return () -> isLate.getAsBoolean()
                ? Optional.of(new Outcome.Refused(
                        ErrorCode.COMMIT_FORGOTTEN,
                        "this post was held up for so long that its table no longer knows whether it was stored"))
                : Optional.empty();
    }

    private LogRecord.Append countedIfAllowed(LogRecord.Append commit) {
        return context.env().level().current() >= 4 ? commit.withRowsCounted() : commit;
    }

    /** A stored digest does not say at which level it was made, so rows that are not recognised are tried with each. */
    private void answer(
            Call.Append call, LogRecord.Append sent, Tablet tablet, Completion<Reply> reply, Outcome first) {
        if (first instanceof Outcome.Refused refused
                && refused.code() == ErrorCode.SCHEMA_CONFLICT
                && RowChecker.isWronglyRefused(
                        call, sent.schemaId(), tablet.definition().schemas())) {
            reply.succeed(admission.refuse("a column was dropped while this batch was on its way"));
        } else if (isOtherRows(first) || isUnknown(first)) {
            List<Schema> known = tablet.definition().schemas();
            reply.after(
                    context.env().offload(() -> RowChecker.withOtherDigests(sent, known, call.purpose() == null)),
                    others -> tryDigests(call, sent, tablet, reply, first, others.iterator()));
        } else {
            reply.succeed(replyTo(call, sent, first));
        }
    }

    /** Rows count as others only once every digest has differed. Any other outcome stands, as if the batch had only come then. */
    private void tryDigests(
            Call.Append call,
            LogRecord.Append sent,
            Tablet tablet,
            Completion<Reply> reply,
            Outcome best,
            Iterator<LogRecord.Append> others) {
        if (others.hasNext() && (isOtherRows(best) || isUnknown(best))) {
            submit(
                    call,
                    others.next(),
                    tablet,
                    reply,
                    next -> tryDigests(
                            call, sent, tablet, reply, isOtherRows(next) && isUnknown(best) ? best : next, others));
        } else {
            reply.succeed(replyTo(call, sent, best));
        }
    }

    private static boolean isOtherRows(Outcome outcome) {
        return outcome instanceof Outcome.Refused refused && OTHER_ROWS.contains(refused.code());
    }

    private static boolean isUnknown(Outcome outcome) {
        return (outcome instanceof Outcome.Done done && done.unverified())
                || (outcome instanceof Outcome.Refused refused && refused.code() == ErrorCode.COMMIT_FORGOTTEN);
    }

    private static Reply replyTo(Call.Append call, LogRecord.Append sent, Outcome outcome) {
        return outcome instanceof Outcome.Done done
                ? new Reply.Appended(endOf(call, sent), done.unverified() ? true : null)
                : Replies.of(outcome);
    }

    /** A post's offset is its date. */
    private static long endOf(Call.Append call, LogRecord.Append sent) {
        return (call.purpose() == Call.Append.Purpose.POST ? 0 : sent.offset()) + sent.rows();
    }

    /** A repeat gets the same reply as a new batch, so only the manifest knows what was stored. */
    private void countNewRows() {
        int added = Math.toIntExact(context.state().rowsAdded() - rowsCounted);
        rowsCounted += added;
        context.counters().add(Counters.Count.ROWS, added);
        load.stored(added);
    }
}
