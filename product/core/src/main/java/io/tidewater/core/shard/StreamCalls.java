package io.tidewater.core.shard;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.Counters;
import io.tidewater.core.log.Outcome;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.merge.Patrol;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.record.TabletRef;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opening, appending to, listing and deleting streams. */
final class StreamCalls {

    /** Longer than a client waits between tries, so that the status does not flicker while one is being refused. */
    private static final Duration REFUSAL_LINGERS = Duration.ofSeconds(5);

    private final Tenure tenure;
    private final Lookup lookup;
    private final RowChecker checker;
    private final SlowLane slowLane;
    private final Backlog backlog;
    private final Patrol patrol;
    private final LargeBatches batches;
    private final OfferedLoad load;
    private final Object thisTenure = new Object();
    private boolean provingClaim;
    private @Nullable String lastRefusal;
    private long refusedAtNanos;

    StreamCalls(Tenure tenure, Lookup lookup, NodeResources node, Patrol patrol, OfferedLoad load) {
        this.tenure = tenure;
        this.lookup = lookup;
        this.checker = node.checker();
        this.slowLane = node.slowLane();
        this.backlog = node.backlog();
        this.patrol = patrol;
        this.batches = new LargeBatches(tenure, backlog, node.pool());
        this.load = load;
    }

    CompletableFuture<Reply> open(Call.OpenStream call) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        Optional.ofNullable(tenure.manifest().find(ref)).ifPresent(checker::remember);
        return tenure.log().submit(new LogRecord.Open(ref, call.stream(), call.writer(), call.epoch()), Pace.NOW);
    }

    CompletableFuture<Reply> list(Call.ListStreams call) {
        return lookup.confirmed(new TabletRef(call.table(), call.tableId(), call.tablet()))
                .thenApply(tablet -> new Reply.Streams(tablet.streams().states()));
    }

    CompletableFuture<Reply> delete(Call.DeleteStream call) {
        return tenure.log()
                .submit(
                        new LogRecord.Delete(
                                new TabletRef(call.table(), call.tableId(), call.tablet()),
                                call.stream(),
                                call.token()),
                        Pace.NOW);
    }

    void append(Delivery append, Outcome outcome) {
        Binding stream = append.binding();
        LogRecord.Append checked = append.checked();
        load.offered(stream.position(), (checked == null ? append.batch().rows() : checked.batch()).length);
        Tablet linked = stream.tabletIn(thisTenure);
        if (linked != null) {
            admit(append, linked, outcome);
            return;
        }
        Predicate<Tablet> hasSchema =
                tablet -> stream.schemaId <= tablet.definition().schemaId();
        outcome.failsWith(lookup.expected(stream.ref, hasSchema).thenAccept(tablet -> {
            if (hasSchema.test(tablet)) {
                stream.link(thisTenure, tablet);
            }
            admit(append, tablet, outcome);
        }));
    }

    private void admit(Delivery append, Tablet tablet, Outcome outcome) {
        if (backlog.queue().isInTheWay()) {
            backlog.queue()
                    .add(
                            append.sender(),
                            () -> outcome.failsWith(Futures.done().thenRun(() -> admitNow(append, tablet, outcome))));
        } else {
            admitNow(append, tablet, outcome);
        }
    }

    private void admitNow(Delivery append, Tablet tablet, Outcome outcome) {
        String refusal = backlog.refusalFor(tenure, tablet);
        if (refusal != null) {
            outcome.ended(refuse(refusal));
            return;
        }
        // A batch stays behind its stream's earlier ones, wherever they are.
        LogRecord.Append record = append.checked() != null ? append.checked() : checker.checkOnLoop(append, tablet);
        if (record == null || slowLane.holdsStreamOf(append)) {
            appendSlowly(append, tablet, outcome);
        } else {
            log(append.binding(), record, tablet, outcome);
        }
    }

    private void appendSlowly(Delivery append, Tablet tablet, Outcome outcome) {
        if (!slowLane.hasRoomFor(append)) {
            outcome.ended(refuse("batches that are large or grow much when decoded are waiting their turn"));
            return;
        }
        List<Schema> schemas = tablet.definition().schemas();
        outcome.failsWith(slowLane.awaitTurn(append).thenCompose(_ -> {
            // What was decoded since this batch arrived may have filled the memory.
            String refusal = backlog.refusalFor(tenure, tablet);
            if (refusal != null) {
                slowLane.endTurnSoon();
                outcome.ended(refuse(refusal));
                return Futures.done();
            }
            return tenure.env()
                    .offload(() -> checker.checkInFull(append, schemas))
                    .whenComplete((_, _) -> slowLane.endTurnSoon())
                    .thenAccept(record -> log(append.binding(), record, tablet, outcome));
        }));
    }

    private void log(Binding stream, LogRecord.Append record, Tablet tablet, Outcome outcome) {
        String namespace = stream.namespace();
        int rows = record.rows();
        int bytes = record.batch().length;
        batches.submit(record, tablet, new Outcome() {
            @Override
            public void ended(Reply reply) {
                if (reply instanceof Reply.Appended) {
                    tenure.counters().appended(namespace, rows, bytes);
                    load.stored(rows);
                    patrol.checkSize(tablet);
                }
                outcome.ended(reply);
            }

            @Override
            public void failed(Throwable why) {
                outcome.failed(why);
            }
        });
    }

    /** Why appends are being told to wait, if any are. */
    Optional<String> refusal() {
        boolean recent = tenure.env().loop().nanoTime() - refusedAtNanos < REFUSAL_LINGERS.toNanos();
        return Optional.ofNullable(backlog.stallOf(tenure))
                .or(() -> Optional.ofNullable(recent ? lastRefusal : null))
                .map("appends are told to wait, because "::concat);
    }

    /** A node that only refused would never write, and so never learn that it has lost its claim (rule R6). */
    private Reply refuse(String why) {
        if (!provingClaim) {
            provingClaim = true;
            tenure.log().barrier(Pace.GATHER).whenComplete((_, _) -> provingClaim = false);
        }
        lastRefusal = why;
        refusedAtNanos = tenure.env().loop().nanoTime();
        tenure.counters().increment(Counters.Count.APPENDS_REFUSED);
        return Reply.Failure.of(ErrorCode.BUSY, why);
    }
}
