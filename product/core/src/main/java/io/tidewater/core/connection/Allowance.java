package io.tidewater.core.connection;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.memory.Budget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntConsumer;

/**
 * The rows that one connection may have unanswered without asking. The node has set memory aside for all of it, so it
 * never has to refuse them. It starts small, doubles when the client has to ask, and halves when half goes unused.
 */
final class Allowance {
    /** What it starts with is part of what any connection costs, and more than most jobs have unanswered. */
    private static final int MOST_DOUBLINGS = 3;

    private static final Duration REVIEW = Duration.ofSeconds(30);

    private final Budget pool;
    private final int mostBytes;
    private final Scheduler loop;
    private final IntConsumer tell;

    /** The memory for each doubling, with the latest first. */
    private final Deque<Budget.Share> doublings = new ArrayDeque<>(0);

    private int bytes;
    private int usedBytes;
    private boolean neededAll;
    private boolean reviewDue;

    Allowance(Budget pool, int mostBytes, Scheduler loop, IntConsumer tell) {
        this.pool = pool;
        this.mostBytes = mostBytes;
        this.loop = loop;
        this.tell = tell;
        this.bytes = mostBytes >> MOST_DOUBLINGS;
    }

    int bytes() {
        return bytes;
    }

    boolean covers(int rowBytes) {
        return rowBytes <= bytes - usedBytes;
    }

    void take(int rowBytes) {
        usedBytes += rowBytes;
        neededAll |= usedBytes > bytes / 2;
    }

    void giveBack(int rowBytes) {
        usedBytes -= rowBytes;
    }

    /** The client has had to ask for an append of this size. */
    void fellShortOf(int rowBytes) {
        if (rowBytes > mostBytes) {
            return;
        }
        int before = bytes;
        boolean doubled = tryToDouble();
        while (doubled && bytes < usedBytes + rowBytes) {
            doubled = tryToDouble();
        }
        neededAll = true;
        if (bytes > before) {
            tell.accept(bytes);
            reviewLater();
        }
    }

    void release() {
        doublings.forEach(Budget.Share::release);
        doublings.clear();
    }

    private boolean tryToDouble() {
        if (bytes == 0 || bytes > mostBytes / 2) {
            return false;
        }
        Budget.Share more = pool.shareOf(this);
        if (!more.tryAddBytes(bytes)) {
            return false;
        }
        doublings.push(more);
        bytes *= 2;
        return true;
    }

    private void reviewLater() {
        if (!reviewDue && !doublings.isEmpty()) {
            reviewDue = true;
            loop.schedule(REVIEW, this::review);
        }
    }

    private void review() {
        if (!neededAll && usedBytes <= bytes / 2 && !doublings.isEmpty()) {
            doublings.pop().release();
            bytes /= 2;
            tell.accept(bytes);
        }
        neededAll = false;
        reviewDue = false;
        reviewLater();
    }
}
