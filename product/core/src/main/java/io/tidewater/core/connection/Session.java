package io.tidewater.core.connection;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.frame.FrameReader;
import io.tidewater.api.frame.Pipe;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.shard.Sender;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's end of one connection, with no I/O of its own: it admits calls, answers each alone and by a deadline, and
 * shows that the node is alive. It runs on its {@link Sessions}' loop, and throws on a frame that breaks the protocol.
 */
public final class Session {
    static final long KEEP_ALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Few appends take longer, and those that came with them should not join them in the tail. */
    private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long DEADLINE_NANOS = Deadlines.CALL.toNanos();
    private static final long LOOK_AT_DEADLINES_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Sessions sessions;
    private final Pipe pipe;
    private final Service service;
    private final Budget appends;
    private final Map<Integer, Unanswered> unanswered = new LinkedHashMap<>();
    private final StreamNumbers streams;
    private @Nullable Company company;

    // The calls that have ended, whose replies go with the next write.
    private @Nullable Unanswered firstHeld;
    private @Nullable Unanswered lastHeld;

    /** The routes as its client last heard them, or nothing if that is another node. */
    Reply.@Nullable Routes told;

    private boolean appendedLast;
    private long heardNanos;
    private long sentNanos;
    private long lookedNanos;
    private boolean midFrame;
    private boolean watched;
    private boolean flushDue;
    private boolean closed;

    private enum Stage {
        ASKING,
        /** Its bytes are set aside, and have yet to arrive. */
        AWAITED,
        RUNNING
    }

    private final class Unanswered implements Sender, Runnable {
        final int id;
        final Budget.Share share;
        Stage stage = Stage.AWAITED;
        long dueNanos;
        int bytes;
        volatile boolean dropped;

        /** For an append that has come. */
        StreamNumbers.@Nullable Bound stream;

        long cameNanos;

        @Nullable
        Reply outcome;

        @Nullable
        Company company;

        @Nullable
        Unanswered nextHeld;

        @Nullable
        CompletableFuture<? extends Reply> reply;

        /** For an append that has had to wait for credit. */
        @Nullable
        CompletableFuture<Boolean> letIn;

        Unanswered(int id, Budget.Share share) {
            this.id = id;
            this.share = share;
        }

        @Override
        public void answer(Reply given) {
            outcome = given;
            sessions.post(this);
        }

        @Override
        public boolean hasLeft() {
            return dropped;
        }

        @Override
        public void run() {
            ended(this);
        }

        void stopWaiting(boolean goesOn) {
            if (letIn != null) {
                letIn.complete(goesOn);
            }
        }
    }

    /**
     * Appends that arrived together. A write to a socket costs more than all the rest of an append, so their
     * acknowledgements wait for the last of them, for any other write, or for {@link #HOLD_NANOS}.
     */
    private static final class Company {
        int running;
    }

    Session(Sessions sessions, Pipe pipe, Service service, Budget appends) {
        this.sessions = sessions;
        this.pipe = pipe;
        this.service = service;
        this.appends = appends;
        this.streams = new StreamNumbers(service, appends);
        this.heardNanos = sessions.loop.nanoTime();
    }

    /** Bytes have come, whose frames follow. */
    public void beginRead() {
        heardNanos = sessions.loop.nanoTime();
        if (isIdle()) {
            sentNanos = heardNanos;
        }
    }

    /** Those bytes have been taken. With {@code unfinished} they ended within a frame. */
    public void endRead(boolean unfinished) {
        midFrame = unfinished;
        company = null;
        if (!watched && !isIdle()) {
            watched = true;
            lookedNanos = heardNanos;
            sessions.watch(this, HOLD_NANOS);
        }
        sessions.flush();
    }

    /** Sets bytes aside for a large frame that has begun, or refuses its call. */
    public boolean mayHold(int id, int bytes) {
        try {
            Unanswered granted = unanswered.get(id);
            // The frame has a header and a cursor besides the rows that were asked for.
            if (granted == null || granted.stage != Stage.AWAITED || bytes > granted.bytes + FrameReader.SMALL_BYTES) {
                admit(id, appends, this, bytes);
            }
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
            case Frame.Bind bind -> streams.bind(bind.stream(), bind.shared());
            case Frame.Invalid invalid when invalid.binding() -> streams.spoil(invalid.id(), invalid.why());
            case Frame.Invalid invalid -> refuse(invalid.id(), invalid.why().toException());
            case Frame.Cancel cancel -> drop(unanswered.get(cancel.id()));
            case Frame.Ping ping -> send(new Frame.Alive(ping.id()));
            case Frame.Hello _, Frame.Answer _, Frame.Go _, Frame.News _, Frame.Alive _ -> {}
        }
    }

    /** Whether closing the connection would cost its client no call. */
    public boolean isIdle() {
        return unanswered.isEmpty() && !midFrame;
    }

    /** The connection has ended, and with it every call. */
    public void closed() {
        closed = true;
        midFrame = false;
        List.copyOf(unanswered.values()).forEach(this::drop);
        streams.clear();
        sessions.forget(this);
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
                    ? register(request.id(), budget.shareOf(this))
                    : admit(request.id(), budget, this, request.bytes());
        }
        begin(entry);
        entry.dueNanos += TimeUnit.MILLISECONDS.toNanos(Deadlines.waitMillis(call));
        appendedLast = call instanceof Call.Append;
        Unanswered running = entry;
        entry.reply = service.answer(call);
        entry.reply.whenComplete((value, thrown) -> running.answer(thrown == null ? value : Reply.Failure.of(thrown)));
    }

    private void ask(Frame.Ask ask) {
        StreamNumbers.Bound stream = streams.get(ask.stream());
        if (ask.bytes() < 0 || ask.bytes() > Limits.MAX_REQUEST_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a call may have at most " + Limits.MAX_REQUEST_BYTES + " bytes");
        }
        Unanswered entry = register(ask.id(), stream.account.admit(0));
        entry.stage = Stage.ASKING;
        entry.bytes = ask.bytes();
        boolean granted = entry.share.ask(
                stream,
                ask.bytes(),
                () -> sessions.post(() -> {
                    if (!entry.dropped) {
                        entry.stage = Stage.AWAITED;
                        entry.dueNanos = sessions.loop.nanoTime() + DEADLINE_NANOS;
                        send(new Frame.Go(entry.id));
                    }
                }));
        if (!granted) {
            entry.letIn = new CompletableFuture<>();
            service.waits(stream.binding, ask.bytes(), entry.letIn);
        }
    }

    private void append(Frame.Append frame) {
        StreamNumbers.Bound stream = streams.get(frame.stream());
        Unanswered entry = admit(frame, stream);
        begin(entry);
        appendedLast = true;
        entry.stream = stream;
        entry.cameNanos = heardNanos;
        if (frame.rows().length > FrameReader.SMALL_BYTES || stream.lastStart != null) {
            appendAside(entry, frame, stream);
            return;
        }
        if (company == null) {
            company = new Company();
        }
        entry.company = company;
        company.running++;
        service.prepare(stream.binding, frame, entry).run();
    }

    /** Large batches are checked side by side on other threads, and still start in their stream's order. */
    @SuppressWarnings("ReferenceEquality")
    private void appendAside(Unanswered entry, Frame.Append frame, StreamNumbers.Bound stream) {
        CompletableFuture<Runnable> prepared = CompletableFuture.supplyAsync(
                () -> service.prepare(stream.binding, frame, entry), sessions.port.bulk());
        var started = new CompletableFuture<Void>();
        CompletableFuture<?> before = Objects.requireNonNullElse(stream.lastStart, prepared);
        stream.lastStart = started;
        CompletableFuture.allOf(before, prepared)
                .whenCompleteAsync(
                        (_, _) -> {
                            if (!entry.dropped) {
                                guard(entry.id, () -> prepared.join().run());
                            }
                            if (stream.lastStart == started) {
                                stream.lastStart = null;
                            }
                            started.complete(null);
                        },
                        sessions::post);
    }

    private Unanswered admit(Frame.Append frame, StreamNumbers.Bound stream) {
        Unanswered known = unanswered.get(frame.id());
        int bytes = frame.rows().length;
        try {
            if (known != null && known.stage == Stage.AWAITED && bytes <= known.bytes) {
                known.share.passTo(stream.account.owner());
                return known;
            }
            drop(known);
            Unanswered entry = register(frame.id(), stream.account.admit(bytes));
            entry.bytes = bytes;
            return entry;
        } catch (TidewaterException noRoom) {
            service.waits(stream.binding, bytes, CompletableFuture.completedFuture(false));
            throw noRoom;
        }
    }

    private Unanswered admit(int id, Budget budget, Object owner, int bytes) {
        Unanswered entry = register(id, budget.shareOf(owner));
        entry.share.addCalls(1);
        entry.share.addBytes(bytes);
        entry.bytes = bytes;
        return entry;
    }

    private Unanswered register(int id, Budget.Share share) {
        drop(unanswered.get(id));
        var entry = new Unanswered(id, share);
        entry.dueNanos = heardNanos + DEADLINE_NANOS;
        unanswered.put(id, entry);
        return entry;
    }

    private void begin(Unanswered entry) {
        entry.stage = Stage.RUNNING;
        entry.stopWaiting(true);
        entry.dueNanos = heardNanos + DEADLINE_NANOS;
    }

    private void ended(Unanswered entry) {
        if (lastHeld == null) {
            firstHeld = entry;
        } else {
            lastHeld.nextHeld = entry;
        }
        lastHeld = entry;
        if (entry.company == null
                || --entry.company.running == 0
                || !(entry.outcome instanceof Reply.Appended)
                || sessions.loop.nanoTime() - entry.cameNanos >= HOLD_NANOS) {
            flushSoon();
        }
    }

    private void writeReply(Unanswered entry, long now) {
        Reply outcome = Objects.requireNonNull(entry.outcome);
        StreamNumbers.Bound stream = entry.stream;
        if (stream != null) {
            boolean refused = outcome instanceof Reply.Failure failure && failure.code() == ErrorCode.BUSY;
            appends.note(stream.account.owner(), entry.bytes, refused);
            if (outcome instanceof Reply.Appended) {
                service.acknowledged(stream.binding, now - entry.cameNanos);
            }
        }
        if (!entry.dropped) {
            try {
                answer(entry, outcome);
            } catch (RuntimeException unwritable) {
                // Its caller would otherwise wait for ever, and the other connections' replies would stay behind.
                refuse(entry.id, unwritable);
            }
        }
    }

    private void refuse(int id, Throwable why) {
        drop(unanswered.get(id));
        send(new Frame.Answer(id, Reply.Failure.of(why)));
    }

    private void answer(Unanswered entry, Reply reply) {
        drop(entry);
        send(new Frame.Answer(entry.id, reply));
    }

    private void drop(@Nullable Unanswered entry) {
        if (entry != null) {
            entry.dropped = true;
            unanswered.remove(entry.id);
            entry.share.release();
            entry.stopWaiting(false);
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

    void flush() {
        sentNanos = sessions.loop.nanoTime();
        lastHeld = null;
        while (firstHeld != null) {
            Unanswered entry = firstHeld;
            firstHeld = entry.nextHeld;
            writeReply(entry, sentNanos);
        }
        flushDue = false;
        if (!closed) {
            sessions.addNews(this, pipe);
            pipe.flush();
        }
    }

    void tick(long now) {
        if (firstHeld != null) {
            flushSoon();
        } else if (!isIdle() && now - sentNanos >= KEEP_ALIVE_NANOS) {
            send(new Frame.Alive(0));
        }
        if (now - lookedNanos >= LOOK_AT_DEADLINES_NANOS) {
            lookedNanos = now;
            enforceDeadlines(now);
        }
        watched = !isIdle();
        if (watched) {
            long keepAliveNanos = flushDue ? KEEP_ALIVE_NANOS : sentNanos + KEEP_ALIVE_NANOS - now;
            long holdNanos = heardNanos + HOLD_NANOS - now;
            sessions.watch(this, holdNanos > 0 ? Math.min(holdNanos, keepAliveNanos) : keepAliveNanos);
        }
    }

    private void enforceDeadlines(long now) {
        boolean stalled = now - heardNanos >= DEADLINE_NANOS;
        boolean abandoned = stalled && midFrame;
        for (Unanswered late : unanswered.values().stream()
                .filter(entry -> now - entry.dueNanos >= 0)
                .toList()) {
            switch (late.stage) {
                case RUNNING -> answer(late, Reply.Failure.of(Deadlines.missed()));
                case ASKING -> answer(late, Reply.Failure.of(ErrorCode.BUSY, "the node has no room (request-memory)"));
                case AWAITED -> abandoned |= stalled;
            }
        }
        if (abandoned) {
            closed();
            pipe.close();
        }
    }
}
