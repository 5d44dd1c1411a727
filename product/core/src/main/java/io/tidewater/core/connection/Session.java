package io.tidewater.core.connection;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.FrameReader;
import io.tidewater.protocol.frame.Pipe;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's end of one connection, with no I/O of its own: it admits calls, answers each alone and by a deadline, and
 * shows that the node is alive. It runs on its {@link Sessions}' loop, and throws on a frame that breaks the protocol.
 */
public final class Session {
    private static final long KEEP_ALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** An append that has taken this long is held for half the time. With no hold, a late node would have more writes to make. */
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long DEADLINE_NANOS = Deadlines.CALL.toNanos();
    private static final long LOOK_AT_DEADLINES_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An append's fields and its cursor. */
    private static final int MOST_BESIDE_ROWS = 32 + Limits.MAX_CURSOR_BYTES;

    private final Sessions sessions;
    private final Pipe pipe;
    private final Service service;
    private final Map<Integer, Unanswered> unanswered = new LinkedHashMap<>();
    private final StreamNumbers streams;
    private final Allowance allowance;
    private final Map<StreamId, CreditRequests<Unanswered>> asking = new HashMap<>();
    private @Nullable AppendCount appendCount;
    private @Nullable Object sender;

    /** For each stream with an append set aside: ends when its newest has been handed to the node. */
    private final Map<StreamId, CompletableFuture<?>> lastStarts = new HashMap<>();

    private @Nullable AckBatch ackBatch;

    /** The routes as its client last heard them, or nothing if that is another node. */
    Reply.@Nullable Routes told;

    private boolean appendedLast;
    private long heardNanos;
    private long sentNanos;
    private long lookedNanos;
    private boolean midFrame;
    private boolean watched;
    private Scheduler.@Nullable Timer hold;
    /** Whose acknowledgements wait without a timer, until they are late. */
    private @Nullable AckBatch heldLong;

    private boolean flushDue;
    private boolean closed;

    private record StreamId(TableName table, String stream) {
        StreamId(Call.Append append) {
            this(append.table(), append.stream());
        }
    }

    private enum Stage {
        /** It waits for credit behind others of its stream, which have the deadline. */
        HELD_BACK,
        ASKING,
        /** Its bytes are set aside, and have yet to arrive. */
        AWAITED,
        RUNNING
    }

    private final class Unanswered implements Sender {
        final int id;
        Stage stage = Stage.AWAITED;
        long dueNanos;
        int bytes;

        volatile boolean dropped;

        /** What it holds of a budget. An append within the allowance holds nothing there. */
        Budget.@Nullable Share share;

        int allowedBytes;
        boolean counted;

        /** Its frame has begun. */
        boolean arriving;

        @Nullable
        AckBatch ackBatch;

        @Nullable
        CompletableFuture<?> reply;

        /** The stream of an append, while it waits for credit. */
        StreamNumbers.@Nullable Bound asksFor;

        @Nullable
        CompletableFuture<Void> creditOver;

        @Nullable
        LongConsumer timer;

        long beganNanos;

        Unanswered(int id) {
            this.id = id;
        }

        @Override
        public void answer(Reply outcome) {
            sessions.post(() -> ended(this, outcome));
        }

        @Override
        public void timeWith(LongConsumer waits) {
            timer = waits;
        }

        @Override
        public boolean hasLeft() {
            return dropped;
        }

        /** An ask is not late while its stream's earlier ones are being granted. */
        boolean isLate(long now) {
            Long putOff = asksFor == null ? null : asksFor.asksDueNanos;
            return stage != Stage.HELD_BACK && now - dueNanos >= 0 && (putOff == null || now - putOff >= 0);
        }

        void endCredit() {
            if (creditOver != null) {
                creditOver.complete(null);
            }
        }

        void release() {
            allowance.giveBack(allowedBytes);
            if (share != null) {
                share.release();
            }
            if (counted && appendCount != null) {
                appendCount.remove();
            }
        }
    }

    /**
     * Appends that arrived together. A write to a socket costs more than all the rest of an append, so their
     * acknowledgements wait for the last of them, but not for long: one slow log must not delay the others
     * (journal/decisions/speed/fewer-socket-writes.md).
     */
    private static final class AckBatch {
        final long lateNanos;
        int unanswered;

        AckBatch(long cameNanos) {
            this.lateNanos = cameNanos + LATE_NANOS;
        }
    }

    Session(Sessions sessions, Pipe pipe, Service service, int mostAllowedBytes) {
        this.sessions = sessions;
        this.pipe = pipe;
        this.service = service;
        this.streams = new StreamNumbers(service);
        this.allowance = new Allowance(
                sessions.port.allowances(),
                mostAllowedBytes,
                sessions.loop,
                bytes -> sessions.post(() -> send(new Frame.Allowance(bytes))));
        this.heardNanos = sessions.loop.nanoTime();
    }

    int allowanceBytes() {
        return allowance.bytes();
    }

    /** Says whose connection this is, before any frame, so that one token cannot take what others need. */
    public void servesToken(Object token, Budget bindings) {
        sender = token;
        appendCount = new AppendCount(bindings, token);
        streams.chargeTo(bindings.shareOf(token));
    }

    /** Bytes have come, whose frames follow. */
    public void beginRead() {
        heardNanos = sessions.loop.nanoTime();
    }

    /** Those bytes have been taken. With {@code unfinished} they ended within a frame. */
    public void endRead(boolean unfinished) {
        midFrame = unfinished;
        ackBatch = null;
        if (!watched && !isIdle()) {
            watched = true;
            sentNanos = heardNanos;
            lookedNanos = heardNanos;
            sessions.watch(this);
        }
        sessions.flush();
    }

    /** Sets bytes aside for a large frame that has begun, or refuses its call. */
    public boolean mayHold(int id, int bytes) {
        if (closed) {
            return false;
        }
        try {
            Unanswered granted = unanswered.get(id);
            // The frame has a header and a cursor besides the rows that were asked for.
            if (granted == null || granted.stage != Stage.AWAITED || bytes > granted.bytes + FrameReader.SMALL_BYTES) {
                if (allowance.covers(bytes - MOST_BESIDE_ROWS)) {
                    return true;
                }
                granted = admit(id, sessions.port.clients().shareOf(this), bytes);
            }
            granted.arriving = true;
            return true;
        } catch (TidewaterException refused) {
            refuse(id, refused);
            return false;
        }
    }

    public void receive(Frame frame) {
        if (closed) {
            return;
        }
        switch (frame) {
            case Frame.Append append -> guard(append.id(), () -> append(append));
            case Frame.Request request -> guard(request.id(), () -> request(request));
            case Frame.Ask ask -> guard(ask.id(), () -> ask(ask));
            case Frame.Bind bind -> keep(() -> streams.bind(bind.stream(), bind.shared()));
            case Frame.Invalid invalid when invalid.binding() -> keep(() -> streams.spoil(invalid.id(), invalid.why()));
            case Frame.Invalid invalid -> refuse(invalid.id(), invalid.why().toException());
            case Frame.Cancel cancel -> drop(unanswered.get(cancel.id()));
            case Frame.Ping ping -> send(new Frame.Alive(ping.id()));
            case Frame.Hello _, Frame.Answer _, Frame.Go _, Frame.Allowance _, Frame.News _, Frame.Alive _ -> {}
        }
    }

    /** Whether closing the connection would cost its client no call. */
    public boolean isIdle() {
        return unanswered.isEmpty() && !midFrame;
    }

    int unansweredCalls() {
        return unanswered.size();
    }

    /** The connection has ended, and with it every call. */
    public void closed() {
        closed = true;
        midFrame = false;
        List.copyOf(unanswered.values()).forEach(this::drop);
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
        Unanswered entry = unanswered.get(request.id());
        if (entry == null || entry.stage != Stage.AWAITED) {
            Budget budget = call instanceof Call.BetweenNodes ? sessions.port.peers() : sessions.port.clients();
            // A ping that was refused would make its sender think that it is cut off.
            entry = call instanceof Call.Ping
                    ? register(request.id())
                    : admit(request.id(), budget.shareOf(this), request.bytes());
        }
        begin(entry, call);
        if (call instanceof Call.Append append) {
            service.check(append);
            start(entry, new Binding(append), append, isBehindAnother(append));
        } else {
            await(entry, service.answer(call));
        }
    }

    private void ask(Frame.Ask ask) {
        StreamNumbers.Bound stream = streams.get(ask.stream());
        if (ask.bytes() < 0 || ask.bytes() > Limits.MAX_REQUEST_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a call may have at most " + Limits.MAX_REQUEST_BYTES + " bytes");
        }
        Unanswered entry = registerAppend(ask.id());
        entry.stage = Stage.HELD_BACK;
        entry.bytes = ask.bytes();
        entry.asksFor = stream;
        CreditRequests<Unanswered> asks =
                asking.computeIfAbsent(new StreamId(stream.shared()), _ -> new CreditRequests<>(this::askInTurn));
        if (asks.isEmpty()) {
            allowance.fellShortOf(ask.bytes());
        }
        asks.add(entry);
    }

    /** An ask must not pass an earlier append that is still being checked. */
    private void askInTurn(Unanswered entry) {
        Call.Append stream = Objects.requireNonNull(entry.asksFor).shared();
        if (isBehindAnother(stream)) {
            startInTurn(entry, new StreamId(stream), Futures.completed(() -> askOwner(entry, stream)));
        } else {
            askOwner(entry, stream);
        }
    }

    /** Room among the node's rows comes first, since that is where a flood waits, and it should hold nothing meanwhile. */
    private void askOwner(Unanswered entry, Call.Append stream) {
        CompletableFuture<Void> over = Futures.pending();
        entry.creditOver = over;
        entry.stage = Stage.ASKING;
        entry.dueNanos = sessions.loop.nanoTime() + DEADLINE_NANOS;
        Futures.done()
                .thenCompose(_ -> service.credit(stream, entry.bytes, entry, over))
                .whenComplete((outcome, thrown) -> {
                    if (thrown != null) {
                        entry.answer(Reply.Failure.of(thrown));
                    } else if (outcome instanceof Reply.Failure refusal) {
                        entry.answer(refusal);
                    } else {
                        sessions.post(() -> askPort(entry, stream));
                    }
                });
    }

    private void askPort(Unanswered entry, Call.Append stream) {
        if (!entry.dropped) {
            Budget budget = service.passesOn(stream) ? sessions.port.relayed() : sessions.port.clients();
            entry.share = budget.shareOf(this).from(sender).passTo(stream.table());
            entry.share.ask(entry.bytes, () -> sessions.post(() -> grant(entry)));
        }
    }

    private void grant(Unanswered entry) {
        if (!entry.dropped) {
            entry.stage = Stage.AWAITED;
            entry.dueNanos = sessions.loop.nanoTime() + DEADLINE_NANOS;
            Objects.requireNonNull(entry.asksFor).asksDueNanos = entry.dueNanos;
            send(new Frame.Go(entry.id));
            stopAsking(entry);
        }
    }

    private void stopAsking(Unanswered entry) {
        if (entry.asksFor == null || closed) {
            return;
        }
        var stream = new StreamId(entry.asksFor.shared());
        entry.asksFor = null;
        CreditRequests<Unanswered> asks = Objects.requireNonNull(asking.get(stream));
        asks.remove(entry);
        if (asks.isEmpty()) {
            asking.remove(stream);
        }
    }

    private void append(Frame.Append frame) {
        StreamNumbers.Bound stream = streams.get(frame.stream());
        Call.Append call = stream.complete(frame);
        Unanswered entry = unanswered.get(frame.id());
        int bytes = frame.rows().length;
        if (entry != null && entry.stage == Stage.AWAITED && bytes <= entry.bytes) {
            Objects.requireNonNull(entry.share).passTo(call.table());
        } else if (allowance.covers(bytes)) {
            entry = registerAppend(frame.id());
            entry.allowedBytes = bytes;
            allowance.take(bytes);
        } else {
            entry = admit(
                    frame.id(),
                    sessions.port.clients().shareOf(this).from(sender).passTo(call.table()),
                    bytes);
        }
        begin(entry, call);
        boolean aside = bytes > FrameReader.SMALL_BYTES || isBehindAnother(call);
        // Another node's appends are those of many jobs, and it holds their acknowledgements itself.
        if (!aside && told != null) {
            if (ackBatch == null) {
                ackBatch = new AckBatch(heardNanos);
            }
            entry.ackBatch = ackBatch;
            ackBatch.unanswered++;
        }
        start(entry, stream.binding, call, aside);
    }

    private void start(Unanswered entry, Binding binding, Call.Append call, boolean aside) {
        if (aside) {
            appendAside(entry, binding, call);
        } else {
            service.prepare(binding, call, entry).run();
            entry.endCredit();
        }
    }

    private boolean isBehindAnother(Call.Append call) {
        return !lastStarts.isEmpty() && lastStarts.containsKey(new StreamId(call));
    }

    /** Large batches are checked side by side on other threads, and still start in their stream's order. */
    private void appendAside(Unanswered entry, Binding binding, Call.Append call) {
        CompletableFuture<Runnable> prepared =
                Futures.supplyAsync(() -> service.prepare(binding, call, entry), sessions.port.bulk());
        startInTurn(entry, new StreamId(call), prepared).thenRun(entry::endCredit);
    }

    private CompletableFuture<?> startInTurn(Unanswered entry, StreamId stream, CompletableFuture<Runnable> prepared) {
        CompletableFuture<?> started = Futures.allOf(lastStarts.getOrDefault(stream, Futures.done()), prepared)
                .handleAsync(
                        (_, _) -> {
                            if (!entry.dropped) {
                                guard(entry.id, () -> prepared.join().run());
                            }
                            return null;
                        },
                        sessions::post);
        lastStarts.put(stream, started);
        started.thenRun(() -> lastStarts.remove(stream, started));
        return started;
    }

    private Unanswered admit(int id, Budget.Share share, int bytes) {
        Unanswered entry = register(id);
        entry.share = share.from(sender);
        share.addCalls(1);
        share.addBytes(bytes);
        entry.bytes = bytes;
        return entry;
    }

    private Unanswered registerAppend(int id) {
        Unanswered entry = register(id);
        if (appendCount != null) {
            appendCount.add();
            entry.counted = true;
        }
        return entry;
    }

    private Unanswered register(int id) {
        drop(unanswered.get(id));
        var entry = new Unanswered(id);
        entry.dueNanos = heardNanos + DEADLINE_NANOS;
        unanswered.put(id, entry);
        return entry;
    }

    private void begin(Unanswered entry, Call<?> call) {
        entry.stage = Stage.RUNNING;
        entry.beganNanos = heardNanos;
        appendedLast = call instanceof Call.Append;
        entry.dueNanos = heardNanos + DEADLINE_NANOS + TimeUnit.MILLISECONDS.toNanos(Deadlines.waitMillis(call));
    }

    private static void await(Unanswered entry, CompletableFuture<? extends Reply> reply) {
        entry.reply = reply;
        reply.whenComplete((value, thrown) -> entry.answer(thrown == null ? value : Reply.Failure.of(thrown)));
    }

    private void ended(Unanswered entry, Reply outcome) {
        if (!entry.dropped) {
            answer(entry, outcome);
        }
    }

    private void refuse(int id, Throwable why) {
        drop(unanswered.get(id));
        send(new Frame.Answer(id, Reply.Failure.of(why)));
    }

    private void answer(Unanswered entry, Reply reply) {
        drop(entry);
        if (entry.timer != null && reply instanceof Reply.Appended) {
            entry.timer.accept(sessions.loop.nanoTime() - entry.beganNanos);
        }
        AckBatch others = entry.ackBatch;
        if (others != null && others.unanswered > 0 && reply instanceof Reply.Appended) {
            pipe.write(new Frame.Answer(entry.id, reply));
            flushAfterHold(others);
        } else {
            send(new Frame.Answer(entry.id, reply));
        }
    }

    private void drop(@Nullable Unanswered entry) {
        if (entry != null) {
            entry.dropped = true;
            unanswered.remove(entry.id);
            entry.release();
            entry.endCredit();
            stopAsking(entry);
            if (entry.ackBatch != null) {
                entry.ackBatch.unanswered--;
            }
            if (entry.reply != null && !entry.reply.isDone()) {
                entry.reply.cancel(false);
            }
        }
    }

    void send(Frame frame) {
        if (!closed) {
            pipe.write(frame);
            flushSoon();
        }
    }

    /** A writer soon hears from the node anyway, and a client that is stuck asks again within the deadline. */
    boolean mayAwaitRoutes(long now) {
        return !appendedLast && now - heardNanos < DEADLINE_NANOS;
    }

    void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            sessions.flushSoon(this);
        }
    }

    private void flushAfterHold(AckBatch others) {
        if (hold != null || flushDue) {
            return;
        }
        long untilLate = others.lateNanos - sessions.loop.nanoTime();
        // A client that has more under way may be waiting for this acknowledgement to send on.
        if (untilLate > 0 && sessions.isCrowded() && unanswered.size() == others.unanswered) {
            heldLong = heldLong == null ? others : heldLong;
        } else {
            long nanos = Math.clamp(untilLate, HOLD_NANOS / 2, HOLD_NANOS);
            hold = sessions.loop.schedule(Duration.ofNanos(nanos), this::flush);
        }
    }

    void flush() {
        flushDue = false;
        heldLong = null;
        if (hold != null) {
            hold.cancel();
            hold = null;
        }
        sentNanos = sessions.loop.nanoTime();
        if (!closed) {
            sessions.addNews(this, pipe);
            pipe.flush();
        }
    }

    /** Returns whether there is more to watch. */
    boolean tick(long now) {
        if (heldLong != null && (now - heldLong.lateNanos >= 0 || isIdle())) {
            flushSoon();
        }
        if (!isIdle() && now - sentNanos >= KEEP_ALIVE_NANOS) {
            send(new Frame.Alive(0));
        }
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
        for (Unanswered late :
                unanswered.values().stream().filter(entry -> entry.isLate(now)).toList()) {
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
                        drop(late);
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
