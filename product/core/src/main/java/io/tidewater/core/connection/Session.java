package io.tidewater.core.connection;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.runtime.Binding;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.FrameReader;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.protocol.frame.ProtocolVersion;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A node's end of one connection, with no I/O of its own. It turns frames into calls, and answers each alone and by a deadline.
 * {@link OpenCalls} accounts for their memory, {@link SessionCredit} gets credit for appends, and {@link SessionOutput} writes the
 * replies. It runs on its {@link Sessions}' loop, and throws on a frame that breaks the protocol.
 */
public final class Session {
    static final long DEADLINE_NANOS = Deadlines.CALL.toNanos();
    private static final long LOOK_AT_DEADLINES_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An append's fields and its cursor. */
    private static final int MOST_BESIDE_ROWS = 32 + Limits.MAX_CURSOR_BYTES;

    private final Sessions sessions;
    private final Pipe pipe;
    private final Service service;
    private final StreamNumbers streams;
    private final Allowance allowance;
    private final OpenCalls calls;
    private final SessionCredit credit;
    final SessionOutput output;
    private boolean appendedLast;
    private long heardNanos;
    private long lookedNanos;
    private boolean midFrame;
    private boolean watched;

    Session(Sessions sessions, Pipe pipe, Service service, int mostAllowedBytes) {
        this.sessions = sessions;
        this.pipe = pipe;
        this.service = service;
        this.streams = new StreamNumbers(service);
        this.output = new SessionOutput(sessions, pipe);
        this.allowance = new Allowance(
                sessions.port.allowances(),
                mostAllowedBytes,
                sessions.loop,
                bytes -> sessions.post(() -> output.send(new Frame.Allowance(bytes))));
        this.calls = new OpenCalls(this, allowance, this::dropped);
        this.credit = new SessionCredit(sessions, service, allowance, calls, output);
        this.heardNanos = sessions.loop.nanoTime();
    }

    int allowanceBytes() {
        return allowance.bytes();
    }

    long heardNanos() {
        return heardNanos;
    }

    /** Says whose connection this is, before any frame, so that one token cannot take what others need. */
    public void servesToken(Object token, Budget bindings) {
        calls.chargeTo(token, bindings);
        streams.chargeTo(bindings.shareOf(token));
    }

    /** Says which version of the protocol the client speaks, if that may not be the newest. */
    public void speaks(ProtocolVersion version) {
        output.mayAskForPatience = version != ProtocolVersion.V1;
    }

    /** Bytes have come, whose frames follow. */
    public void beginRead() {
        heardNanos = sessions.loop.nanoTime();
    }

    /** Those bytes have been taken. With {@code unfinished} they ended within a frame. */
    public void endRead(boolean unfinished) {
        midFrame = unfinished;
        output.endBatch();
        if (!watched && !isIdle()) {
            watched = true;
            output.startKeepAlive(heardNanos);
            lookedNanos = heardNanos;
            sessions.watch(this);
        }
        sessions.flush();
    }

    /** Sets bytes aside for a large frame that has begun, or refuses its call. */
    public boolean mayHold(int id, int bytes) {
        if (output.isClosed()) {
            return false;
        }
        try {
            OpenCall granted = calls.get(id);
            // The frame has a header and a cursor besides the rows that were asked for.
            if (granted == null
                    || granted.stage != OpenCall.Stage.AWAITED
                    || bytes > granted.bytes + FrameReader.SMALL_BYTES) {
                if (allowance.covers(bytes - MOST_BESIDE_ROWS)) {
                    return true;
                }
                granted = calls.openWithin(id, calls.shareOf(sessions.port.clients()), bytes);
            }
            granted.arriving = true;
            return true;
        } catch (TidewaterException refused) {
            refuse(id, refused);
            return false;
        }
    }

    public void receive(Frame frame) {
        if (output.isClosed()) {
            return;
        }
        switch (frame) {
            case Frame.Append append -> {
                try {
                    append(append);
                } catch (RuntimeException e) {
                    refuse(append.id(), e);
                }
            }
            case Frame.Request request -> guard(request.id(), () -> request(request));
            case Frame.Ask ask -> guard(ask.id(), () -> credit.ask(ask, streams.get(ask.stream())));
            case Frame.Bind bind -> keep(() -> streams.bind(bind.stream(), bind.shared()));
            case Frame.Invalid invalid when invalid.binding() -> keep(() -> streams.spoil(invalid.id(), invalid.why()));
            case Frame.Invalid invalid -> refuse(invalid.id(), invalid.why().toException());
            case Frame.Cancel cancel -> calls.drop(calls.get(cancel.id()));
            case Frame.Ping ping -> output.send(new Frame.Alive(ping.id()));
            case Frame.Hello _,
                    Frame.Answer _,
                    Frame.Go _,
                    Frame.Allowance _,
                    Frame.News _,
                    Frame.Alive _,
                    Frame.Patience _ -> {}
        }
    }

    /** Whether closing the connection would cost its client no call. */
    public boolean isIdle() {
        return calls.size() == 0 && !midFrame;
    }

    int unansweredCalls() {
        return calls.size();
    }

    /** The connection has ended, and with it every call. */
    public void closed() {
        output.close();
        midFrame = false;
        calls.dropAll();
        streams.release();
        allowance.release();
        sessions.forget(this);
    }

    private void keep(Runnable binding) {
        binding.run();
        if (!streams.fitsInBudget()) {
            closed();
            pipe.close();
        }
    }

    private void guard(int id, Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            refuse(id, e);
        }
    }

    private void request(Frame.Request request) {
        Call<?> call = request.call();
        OpenCall open = calls.get(request.id());
        if (open == null || open.stage != OpenCall.Stage.AWAITED) {
            Budget budget = call instanceof Call.BetweenNodes ? sessions.port.peers() : sessions.port.clients();
            // A ping that was refused would make its sender think that it is cut off.
            open = call instanceof Call.Ping
                    ? calls.open(request.id())
                    : calls.openWithin(request.id(), calls.shareOf(budget), request.bytes());
        }
        begin(open, call);
        if (call instanceof Call.Append append) {
            service.check(append);
            var binding = new Binding(append);
            if (!service.passOn(binding, append, ByteBuffer.wrap(append.rows()), open)) {
                service.append(binding, append, open, sessions.port.bulk());
            }
            open.endCredit();
        } else {
            await(open, service.answer(call));
        }
    }

    /** Appends are handed on as they come, so their order is kept by the owner's queue alone. */
    private void append(Frame.Append frame) {
        StreamNumbers.Bound stream = streams.get(frame.stream());
        stream.hasAppended = true;
        Call.Append call = stream.shared();
        OpenCall open = calls.get(frame.id());
        int bytes = frame.rows().remaining();
        if (open != null && open.stage == OpenCall.Stage.AWAITED && bytes <= open.bytes) {
            Objects.requireNonNull(open.share).passTo(call.table());
        } else if (allowance.covers(bytes)) {
            open = calls.openAppend(frame.id(), bytes);
        } else {
            open = calls.openWithin(
                    frame.id(), calls.shareOf(sessions.port.clients()).passTo(call.table()), bytes);
        }
        begin(open, call);
        if (bytes <= FrameReader.SMALL_BYTES) {
            output.addToBatch(open, heardNanos);
        }
        if (!service.passesOn(stream.binding.position())
                || !service.passOn(stream.binding, stream.appendOf(frame, call.rows()), frame.rows(), open)) {
            Call.Append whole = stream.appendOf(frame, Frame.Append.keep(frame.rows()));
            service.append(stream.binding, whole, open, sessions.port.bulk());
        }
        open.endCredit();
    }

    private void begin(OpenCall open, Call<?> call) {
        open.stage = OpenCall.Stage.RUNNING;
        open.beganNanos = heardNanos;
        appendedLast = call instanceof Call.Append;
        open.dueNanos = heardNanos + DEADLINE_NANOS + TimeUnit.MILLISECONDS.toNanos(Deadlines.waitMillis(call));
    }

    private static void await(OpenCall open, CompletableFuture<? extends Reply> reply) {
        open.reply = reply;
        reply.whenComplete((value, thrown) -> open.answer(thrown == null ? value : Reply.Failure.of(thrown)));
    }

    /** From any thread. */
    void answerSoon(OpenCall open, Reply reply) {
        sessions.post(() -> {
            if (!open.dropped) {
                answer(open, reply);
            }
        });
    }

    private void answer(OpenCall open, Reply reply) {
        calls.drop(open);
        if (open.timer != null && reply instanceof Reply.Appended) {
            open.timer.accept(sessions.loop.nanoTime() - open.beganNanos);
        }
        output.answer(open, reply, calls.size());
    }

    private void refuse(int id, Throwable why) {
        calls.drop(calls.get(id));
        output.send(new Frame.Answer(id, Reply.Failure.of(why)));
    }

    private void dropped(OpenCall open) {
        credit.stopAsking(open);
        output.stopWaitingFor(open);
    }

    /** A writer soon hears from the node anyway, and a client that is stuck asks again within the deadline. */
    boolean mayAwaitRoutes(long now) {
        return !appendedLast && now - heardNanos < DEADLINE_NANOS;
    }

    /** Returns whether there is more to watch. */
    boolean tick(long now) {
        output.tick(now, isIdle());
        if (now - lookedNanos >= LOOK_AT_DEADLINES_NANOS) {
            lookedNanos = now;
            enforceDeadlines(now);
        }
        watched = !isIdle();
        return watched;
    }

    private void enforceDeadlines(long now) {
        boolean stalled = now - heardNanos >= DEADLINE_NANOS;
        boolean abandoned = stalled && midFrame;
        for (OpenCall late : calls.lateAt(now)) {
            switch (late.stage) {
                case RUNNING -> answer(late, Reply.Failure.of(Deadlines.missed()));
                case HELD_BACK -> {}
                case ASKING ->
                    answer(
                            late,
                            Reply.Failure.of(
                                    ErrorCode.BUSY,
                                    "the node has no room (" + (late.share == null ? "row" : "request") + "-memory)"));
                case AWAITED -> {
                    abandoned |= stalled;
                    // Only the credit lapses. An append that is merely slow is taken as one that did not ask.
                    if (!late.arriving) {
                        calls.drop(late);
                    }
                }
            }
        }
        if (abandoned) {
            closed();
            pipe.close();
        }
    }
}
