package io.tidewater.core.connection;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Budget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntConsumer;

/**
 * The rows that one connection may have unanswered without asking. The node has set memory aside for all of it, so it
 * never has to refuse them. It starts small, doubles when it runs short, and halves when half goes unused.
 */
final class Allowance {
    /**
     * @param leastBytes part of what any connection costs
     * @param headroom how many times its use the allowance is kept at
     */
    record Terms(int leastBytes, int mostBytes, int headroom) {
        /** It starts with more than most jobs have unanswered. */
        static Terms ofAJob(int mostBytes) {
            return new Terms(mostBytes / 8, mostBytes, 1);
        }

        /**
         * Another node's connection carries the appends of many jobs. When they are suddenly late it needs several times the room,
         * and asking would take two more turns of loops that are behind (journal/decisions/speed/where-a-kill-costs-time.md).
         */
        static Terms ofANode(int mostBytesOfAJob) {
            return new Terms(2 * mostBytesOfAJob, 64 * mostBytesOfAJob, 4);
        }
    }

    private static final Duration REVIEW = Duration.ofSeconds(30);

    private final Budget pool;
    private final int mostBytes;
    private final int headroom;
    private final Scheduler loop;
    private final IntConsumer tell;

    /** The memory for each doubling, with the latest first. */
    private final Deque<Budget.Share> doublings = new ArrayDeque<>(0);

    private int bytes;
    private int usedBytes;
    private boolean neededAll;
    private boolean reviewDue;

    Allowance(Budget pool, Terms terms, Scheduler loop, IntConsumer tell) {
        this.pool = pool;
        this.mostBytes = terms.mostBytes();
        this.headroom = terms.headroom();
        this.loop = loop;
        this.tell = tell;
        this.bytes = terms.leastBytes();
    }

    int bytes() {
        return bytes;
    }

    boolean covers(int rowBytes) {
        return rowBytes <= bytes - usedBytes;
    }

    void take(int rowBytes) {
        usedBytes += rowBytes;
        if (wantedBytes() > bytes && tryToDouble()) {
            tellOfGrowth();
        }
        neededAll |= wantedBytes() > bytes / 2;
    }

    private long wantedBytes() {
        return (long) headroom * usedBytes;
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
            tellOfGrowth();
        }
    }

    private void tellOfGrowth() {
        tell.accept(bytes);
        reviewLater();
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
        if (!neededAll && wantedBytes() <= bytes / 2 && !doublings.isEmpty()) {
            doublings.pop().release();
            bytes /= 2;
            tell.accept(bytes);
        }
        neededAll = false;
        reviewDue = false;
        reviewLater();
    }
}
