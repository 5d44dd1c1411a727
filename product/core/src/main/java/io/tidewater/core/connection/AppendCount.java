package io.tidewater.core.connection;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.memory.Budget;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Charges a token for remembering one connection's unanswered appends. They do not count as waiting requests, or a
 * backlog would crowd out checkpoints. It goes in steps, so that an ordinary append takes no lock.
 */
final class AppendCount {
    private static final int STEP = 64;
    private static final int APPEND_BYTES = 384;

    /** An owner apart from the token's bindings, which must still find room. */
    private record AppendsOf(Object token) {}

    private final Budget budget;
    private final AppendsOf owner;
    private final Deque<Budget.Share> steps = new ArrayDeque<>(0);
    private int count;

    AppendCount(Budget budget, Object token) {
        this.budget = budget;
        this.owner = new AppendsOf(token);
    }

    /** Fails as {@link ErrorCode#BUSY} if there is no room, and then counts nothing. */
    void add() {
        if (count == STEP * (steps.size() + 1)) {
            Budget.Share step = budget.shareOf(owner);
            if (!step.tryAddBytes(STEP * APPEND_BYTES)) {
                throw new TidewaterException(
                        ErrorCode.BUSY, "too many of this token's appends are waiting; send this one again shortly");
            }
            steps.push(step);
        }
        count++;
    }

    void remove() {
        count--;
        if (count < STEP * steps.size() - STEP / 2) {
            steps.pop().release();
        }
    }
}
