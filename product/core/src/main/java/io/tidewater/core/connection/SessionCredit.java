package io.tidewater.core.connection;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.protocol.frame.Frame;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Gets credit for the appends that exceed a connection's {@link Allowance}. Their rows stay with the client until both the stream's
 * owner and this node's port have set memory aside, and the client is then told to go ahead.
 */
final class SessionCredit {
    private record StreamId(TableName table, String stream) {
        StreamId(StreamNumbers.Bound bound) {
            this(bound.shared().table(), bound.shared().stream());
        }
    }

    private final Sessions sessions;
    private final Service service;
    private final Allowance allowance;
    private final OpenCalls calls;
    private final SessionOutput output;
    private final Map<StreamId, CreditRequests<OpenCall>> asking = new HashMap<>();

    SessionCredit(Sessions sessions, Service service, Allowance allowance, OpenCalls calls, SessionOutput output) {
        this.sessions = sessions;
        this.service = service;
        this.allowance = allowance;
        this.calls = calls;
        this.output = output;
    }

    void ask(Frame.Ask ask, StreamNumbers.Bound stream) {
        if (ask.bytes() < 0 || ask.bytes() > Limits.MAX_REQUEST_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a call may have at most " + Limits.MAX_REQUEST_BYTES + " bytes");
        }
        OpenCall call = calls.openAppend(ask.id(), 0);
        call.stage = OpenCall.Stage.HELD_BACK;
        call.bytes = ask.bytes();
        call.asksFor = stream;
        CreditRequests<OpenCall> asks =
                asking.computeIfAbsent(new StreamId(stream), _ -> new CreditRequests<>(this::askOwner));
        if (asks.isEmpty()) {
            allowance.fellShortOf(ask.bytes());
        }
        asks.add(call);
    }

    /** The call has its credit, or has been dropped. The next ask of its stream may then be put to the owner. */
    void stopAsking(OpenCall call) {
        if (call.asksFor == null || output.isClosed()) {
            return;
        }
        var stream = new StreamId(call.asksFor);
        call.asksFor = null;
        CreditRequests<OpenCall> asks = Objects.requireNonNull(asking.get(stream));
        asks.remove(call);
        if (asks.isEmpty()) {
            asking.remove(stream);
        }
    }

    /** Room among the owner's rows comes first, since that is where a flood waits, and it should hold nothing meanwhile. */
    private void askOwner(OpenCall call) {
        Call.Append stream = Objects.requireNonNull(call.asksFor).shared();
        CompletableFuture<Void> over = Futures.pending();
        call.creditOver = over;
        enter(call, OpenCall.Stage.ASKING);
        Futures.done()
                .thenCompose(_ -> service.credit(stream, call.bytes, call, over))
                .whenComplete((outcome, thrown) -> {
                    if (thrown != null) {
                        call.answer(Reply.Failure.of(thrown));
                    } else if (outcome instanceof Reply.Failure refusal) {
                        call.answer(refusal);
                    } else {
                        sessions.post(() -> askPort(call, stream));
                    }
                });
    }

    private void askPort(OpenCall call, Call.Append stream) {
        if (!call.dropped) {
            Budget budget = service.passesOn(stream.position()) ? sessions.port.relayed() : sessions.port.clients();
            call.share = calls.shareOf(budget).passTo(stream.table());
            if (!Objects.requireNonNull(call.asksFor).hasAppended && call.share.tryAhead(call.bytes)) {
                grant(call);
            } else {
                call.share.ask(call.bytes, () -> sessions.post(() -> grant(call)));
            }
        }
    }

    private void grant(OpenCall call) {
        if (!call.dropped) {
            enter(call, OpenCall.Stage.AWAITED);
            Objects.requireNonNull(call.asksFor).asksDueNanos = call.dueNanos;
            output.send(new Frame.Go(call.id));
            stopAsking(call);
        }
    }

    private void enter(OpenCall call, OpenCall.Stage stage) {
        call.stage = stage;
        call.dueNanos = sessions.loop.nanoTime() + Session.DEADLINE_NANOS;
    }
}
