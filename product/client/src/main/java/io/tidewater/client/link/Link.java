package io.tidewater.client.link;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.IdTable;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.protocol.frame.ProtocolVersion;
import io.tidewater.protocol.routing.Lanes;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.protocol.routing.Transport.Health;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The client's end of one connection. It watches the connection, and leaves deadlines to the node. On the loop. */
final class Link implements Dialer.Receiver, Credits.Writer {
    /** Three missed keep-alives, and less than the other nodes need to replace a frozen owner. */
    private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long PING_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REPLACE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long SPARE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Behind more rows than this, a late ping may show only that the client's own link is narrow. */
    private static final int FEW_BYTES = 256 << 10;

    /** Four times the node's deadline, which a call may use once for credit and once for its reply. */
    private static final long LOST_AFTER_SECONDS = 4 * Deadlines.CALL.toSeconds();

    /** With so many calls unanswered, the node's logs are being written all the time. */
    private static final int CROWD_OF_CALLS = 16;

    private final Links links;
    private final String address;
    private final List<String> names = new ArrayList<>(2);
    private final Pipe pipe;
    private final Flushes flushes;
    private final IdTable<Outgoing> unanswered = new IdTable<>();

    /** What was asked, and what the node told unasked, between its hello and its admission. */
    private final Map<Integer, CompletableFuture<Reply>> questions = new LinkedHashMap<>();

    private final List<Frame> earlyNews = new ArrayList<>();

    /** Absent until the node has said hello and has been admitted. */
    private @Nullable Credits credits;

    private int lastId;

    /** No unanswered call is older than the one that has, or had, this id. */
    private int oldestId = 1;

    private long heardNanos;

    /** When the ping under way was sent, or the last was answered. Until admission, dialling counts as a ping. */
    private long pingNanos;

    private long patientUntilNanos;
    private long agedNanos;
    private boolean pinging = true;
    private boolean accepted;
    private boolean pingIsTelling;
    private long usedNanos;
    private boolean slow;
    private boolean silent;
    private boolean closed;

    Link(Links links, String address, Dialer dialer) {
        this.links = links;
        this.address = address;
        this.pingNanos = links.loop.nanoTime();
        this.agedNanos = pingNanos;
        this.patientUntilNanos = pingNanos;
        // A handshake in a crowd takes longer than a keep-alive, and turning to another node would add to the crowd.
        this.heardNanos = pingNanos + SILENT_NANOS;
        this.pipe = dialer.dial(Transport.addressOf(address), this);
        this.flushes = new Flushes(links.loop, pipe);
        names.add(address);
    }

    Outgoing send(Call<?> call, Lanes.Waiter waiter) {
        if (call instanceof Call.Append append) {
            return send(append, ByteBuffer.wrap(append.rows()), null, waiter);
        }
        Outgoing outgoing = register(call, waiter);
        transmit(outgoing);
        return outgoing;
    }

    /** See {@link Lanes#send}. */
    Outgoing send(Call.Append head, ByteBuffer rows, Lanes.@Nullable Hint hint, Lanes.Waiter waiter) {
        Outgoing outgoing = register(head, waiter);
        outgoing.stream = (Credits.Stream) hint;
        outgoing.deliver(head, rows);
        return outgoing;
    }

    /** See {@link Lanes#ask}. */
    Outgoing askForRoom(Call.Append stream, int bytes, Runnable granted, Lanes.Waiter waiter) {
        Outgoing outgoing = register(stream, waiter);
        outgoing.onRoom = granted;
        outgoing.awaitedBytes = bytes;
        transmit(outgoing);
        return outgoing;
    }

    private Outgoing register(Call<?> call, Lanes.Waiter waiter) {
        usedNanos = links.loop.nanoTime();
        if (!isOwed()) {
            heardNanos = usedNanos;
            // A node that was left for being slow is pinged no more, so only this can clear its name.
            if (slow && call instanceof Call.GetRoutes) {
                ping();
            }
        }
        var outgoing = new Outgoing(this, nextId(), call, waiter, usedNanos);
        if (unanswered.isEmpty()) {
            oldestId = outgoing.id;
        }
        unanswered.add(outgoing);
        return outgoing;
    }

    private List<Outgoing> oldestFirst() {
        List<Outgoing> calls = unanswered.values();
        calls.sort(Comparator.comparingInt(outgoing -> outgoing.id - lastId));
        return calls;
    }

    /** There must be one. */
    private Outgoing oldest() {
        Outgoing oldest = unanswered.get(oldestId);
        while (oldest == null) {
            oldest = unanswered.get(++oldestId);
        }
        return oldest;
    }

    boolean isInUse() {
        return credits != null && !silent && !isSpare();
    }

    /** Whether it has long carried nothing, or is still being opened for calls that have gone another way. */
    boolean isSpare() {
        return unanswered.isEmpty() && (credits == null || links.loop.nanoTime() - usedNanos >= SPARE_NANOS);
    }

    long usedNanos() {
        return usedNanos;
    }

    boolean isAdmitted() {
        return credits != null;
    }

    private int nextId() {
        do {
            lastId++;
        } while (lastId == 0 || unanswered.get(lastId) != null);
        return lastId;
    }

    @Override
    public void accepted() {
        accepted = true;
    }

    @Override
    public void heard() {
        heardNanos = links.loop.nanoTime();
        if (silent && credits != null) {
            silent = false;
            report(slow ? Health.SLOW : Health.UP);
        }
    }

    @Override
    public void receive(Frame frame) {
        if (closed) {
            return;
        }
        if (frame instanceof Frame.Patience patience) {
            patientUntilNanos = links.loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patience.millis());
        } else if (credits == null) {
            receiveEarly(frame);
        } else if (frame instanceof Frame.Answer answer) {
            Outgoing outgoing = unanswered.get(answer.id());
            if (outgoing != null) {
                unanswered.remove(outgoing);
                if (answer.reply() instanceof Reply.Routes routes) {
                    links.admission().learned(routes);
                }
                credits.ended(outgoing);
                outgoing.waiter.answered(ProtocolVersion.fromNode(answer.reply()));
            }
        } else if (frame instanceof Frame.Allowance allowance) {
            credits.allow(allowance.bytes());
        } else if (frame instanceof Frame.Go go) {
            Outgoing outgoing = unanswered.get(go.id());
            if (outgoing != null) {
                credits.granted(outgoing, links.loop.nanoTime());
            }
        } else if (frame instanceof Frame.Alive alive && alive.id() != 0) {
            if (slow && heardNanos - pingNanos < SLOW_NANOS) {
                slow = false;
                report(Health.UP);
            }
            pinging = false;
            pingNanos = heardNanos;
            if (heardNanos - agedNanos >= PING_AFTER_NANOS) {
                ageCalls();
            }
        } else if (frame instanceof Frame.News news) {
            links.admission().learned(news.routes());
            links.tell(watcher -> watcher.learned(null, news.routes()));
        }
    }

    /**
     * Gives a call that the node has lost the answer that its deadline would have. Only seconds in which a ping was answered
     * count, and a ping queues behind the calls before it, so a narrow link or a starved node makes no call seem lost.
     */
    private void ageCalls() {
        long before = agedNanos;
        agedNanos = heardNanos;
        for (Outgoing outgoing : oldestFirst()) {
            outgoing.owedSeconds = outgoing.mayWait(before) ? 0 : outgoing.owedSeconds + 1;
            if (outgoing.owedSeconds > LOST_AFTER_SECONDS + Deadlines.waitMillis(outgoing.call) / 1000) {
                cancel(outgoing);
                outgoing.waiter.answered(Reply.Failure.of(Deadlines.missed()));
            }
        }
    }

    private void receiveEarly(Frame frame) {
        if (frame instanceof Frame.Hello hello) {
            CompletableFuture<Void> admitted = links.admission().admit(address, hello, this::ask);
            (admitted.isDone() ? admitted : links.loop.resume(admitted)).whenComplete((done, thrown) -> {
                if (thrown != null) {
                    closed(TidewaterException.from(thrown));
                } else if (!closed && credits == null) {
                    greeted(hello);
                }
            });
        } else if (frame instanceof Frame.Answer answer && questions.containsKey(answer.id())) {
            questions.remove(answer.id()).complete(answer.reply());
        } else if (frame instanceof Frame.News) {
            earlyNews.add(frame);
        }
    }

    private CompletableFuture<Reply> ask(Call<?> call) {
        var reply = new CompletableFuture<Reply>();
        links.loop.execute(() -> {
            if (closed) {
                reply.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, address + " has gone"));
            } else {
                int id = nextId();
                questions.put(id, reply);
                write(new Frame.Request(id, call));
            }
        });
        return reply;
    }

    @Override
    public void closed(TidewaterException cause) {
        if (!closed) {
            TidewaterException why = credits == null ? links.judge(address, cause) : cause;
            closed = true;
            pipe.close();
            names.forEach(links::forget);
            report(credits == null ? Health.UNREACHED : Health.BROKEN);
            List<Outgoing> lost = oldestFirst();
            lost.forEach(unanswered::remove);
            lost.forEach(outgoing -> outgoing.waiter.failed(why));
            questions.values().forEach(reply -> reply.completeExceptionally(why));
        }
    }

    /** Returns whether there is more to watch. */
    boolean tick(long now, long stoodStillNanos) {
        heardNanos += stoodStillNanos;
        pingNanos += stoodStillNanos;
        if (closed || !isOwed()) {
            return false;
        }
        if (now - patientUntilNanos < 0) {
            pingNanos = now;
            return true;
        }
        if (!silent && now - heardNanos >= SILENT_NANOS) {
            silent = true;
            report(Health.SILENT);
        }
        if (pinging) {
            awaitPing(now);
        } else if (now - oldest().madeNanos >= PING_AFTER_NANOS && now - pingNanos >= PING_AFTER_NANOS) {
            ping();
        }
        return true;
    }

    /** A connection on which the node is heard is kept however late it is, since a new one would only add to the work. */
    private void awaitPing(long now) {
        boolean dead = credits == null
                ? now - pingNanos >= (accepted ? Dialer.LONGEST_QUEUE.toNanos() : REPLACE_NANOS)
                : now - pingNanos >= REPLACE_NANOS && now - heardNanos >= REPLACE_NANOS;
        if (dead) {
            closed(new TidewaterException(ErrorCode.UNAVAILABLE, address + " did not answer"));
        } else if (pingIsTelling && !slow && now - pingNanos >= SLOW_NANOS) {
            slow = true;
            if (!silent) {
                report(Health.SLOW);
            }
        }
    }

    private boolean isOwed() {
        return pinging || !unanswered.isEmpty();
    }

    private void greeted(Frame.Hello hello) {
        credits = new Credits(
                hello.allowance(), links.belongToNode() ? Frame.PEER_STREAM_NUMBERS : Frame.STREAM_NUMBERS, this);
        heardNanos = links.loop.nanoTime();
        pinging = false;
        silent = false;
        if (links.alias(hello.node(), this)) {
            names.add(hello.node());
        }
        links.admission().learned(hello.routes());
        links.tell(watcher -> watcher.learned(address, hello.routes()));
        earlyNews.forEach(this::receive);
        earlyNews.clear();
        report(Health.UP);
        oldestFirst().forEach(this::transmit);
    }

    void transmit(Outgoing outgoing) {
        if (credits == null || outgoing.waiter.isOver()) {
            return;
        }
        try {
            if (outgoing.call instanceof Call.Append append) {
                credits.send(outgoing, append);
            } else {
                write(outgoing, new Frame.Request(outgoing.id, outgoing.call));
            }
        } catch (RuntimeException thrown) {
            fail(outgoing, TidewaterException.from(thrown));
        }
    }

    void cancel(Outgoing outgoing) {
        if (unanswered.remove(outgoing) && credits != null) {
            write(new Frame.Cancel(outgoing.id));
            credits.ended(outgoing);
            // A caller that gives up sooner than this class would must not keep a dead connection in use for ever.
            if (!pinging) {
                ping();
            }
        }
    }

    private void ping() {
        pinging = true;
        pingIsTelling = unanswered.values().stream()
                        .filter(outgoing -> !outgoing.inLine)
                        .mapToLong(outgoing -> outgoing.rowBytes)
                        .sum()
                <= FEW_BYTES;
        pingNanos = links.loop.nanoTime();
        write(new Frame.Ping(1));
        links.tickSoon();
    }

    @Override
    public boolean write(Outgoing outgoing, Frame frame) {
        try {
            if (frame instanceof Frame.Append && mayHold(outgoing)) {
                pipe.write(frame);
                flushes.within(links.batchPatience.get(), outgoing.rowBytes);
            } else {
                write(frame);
            }
            return true;
        } catch (TidewaterException unencodable) {
            fail(outgoing, unencodable);
            return false;
        }
    }

    /** Only a stream's batch waits for its log's next write, and only if that log is busy. */
    private boolean mayHold(Outgoing outgoing) {
        return unanswered.size() >= CROWD_OF_CALLS
                && outgoing.call instanceof Call.Append append
                && append.purpose() == null;
    }

    @Override
    public void fail(Outgoing outgoing, TidewaterException why) {
        outgoing.waiter.failed(why);
        links.loop.execute(outgoing::cancel);
    }

    private void write(Frame frame) {
        pipe.write(frame);
        flushes.soon();
    }

    private void report(Health health) {
        names.forEach(name -> links.tell(watcher -> watcher.changed(name, health)));
    }
}
