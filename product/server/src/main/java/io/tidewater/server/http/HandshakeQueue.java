package io.tidewater.server.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The handshakes that wait for a thread. Those of other nodes go first, since every relayed call waits for them. No client's
 * begins before {@link #open}. Clients' go in order while the queue is short. Once
 * it is long the newest goes first: the oldest are those whose clients are about to give up, and a node that served
 * only them would be busy for ever and connect nobody. Thread-safe.
 */
final class HandshakeQueue implements Executor {
    /** A few seconds of signing. A connection that finds the queue full is closed, and its client tries again. */
    static final int MOST_WAITING = 8192;

    /** Each other node opens about four connections. */
    static final int MOST_AHEAD = 512;

    static final int HELPED_AT_ONCE = 8;

    /** Well within the 5 s that the least patient client waits. */
    private static final Duration LONG_WAIT = Duration.ofSeconds(3);

    private final Executor threads;
    private final LongSupplier nanoTime;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final Deque<Runnable> ofPeers = new ArrayDeque<>();
    private boolean openToPeers;
    private boolean open;
    private long openedNanos;

    private record Waiting(Runnable handshake, long sinceNanos) {}

    HandshakeQueue(Executor threads, LongSupplier nanoTime) {
        this.threads = threads;
        this.nanoTime = nanoTime;
    }

    synchronized void openToPeers() {
        if (!openToPeers) {
            openToPeers = true;
            for (int turns = ofPeers.size(); turns > 0; turns--) {
                threads.execute(this::runNext);
            }
        }
    }

    synchronized void open() {
        openToPeers();
        if (!open) {
            open = true;
            openedNanos = nanoTime.getAsLong();
            for (int turns = waiting.size(); turns > 0; turns--) {
                threads.execute(this::runNext);
            }
        }
    }

    @Override
    public synchronized void execute(Runnable handshake) {
        if (waiting.size() == MOST_WAITING) {
            throw new RejectedExecutionException("too many handshakes are waiting");
        }
        waiting.add(new Waiting(handshake, nanoTime.getAsLong()));
        if (open) {
            threads.execute(this::runNext);
        }
    }

    /** Anyone can claim to be a peer, so only so many go ahead at a time, and the rest wait like clients. */
    synchronized void executeForPeer(Runnable handshake) {
        if (ofPeers.size() == MOST_AHEAD) {
            execute(handshake);
            return;
        }
        ofPeers.add(handshake);
        if (openToPeers) {
            threads.execute(this::runNext);
        }
    }

    /** Answers a few on the caller's thread. Only a few, so that a flood of connections cannot stop that thread's own work. */
    void help() {
        for (int i = 0; i < HELPED_AT_ONCE; i++) {
            runNext();
        }
    }

    private void runNext() {
        Runnable next = takeNext();
        if (next != null) {
            next.run();
        }
    }

    private synchronized @Nullable Runnable takeNext() {
        if (openToPeers && !ofPeers.isEmpty()) {
            return ofPeers.removeFirst();
        }
        if (!open || waiting.isEmpty()) {
            return null;
        }
        // A client that is kept waiting dials other nodes too. In order of arrival, each node begins with its own
        // share.
        long now = nanoTime.getAsLong();
        boolean isLong = Math.min(now - waiting.getFirst().sinceNanos(), now - openedNanos) > LONG_WAIT.toNanos();
        return (isLong ? waiting.removeLast() : waiting.removeFirst()).handshake();
    }
}
