package io.tidewater.simulator.check;

import org.jspecify.annotations.Nullable;

/** One batch that a writer sent, and the steps at which it passed each point of no return. */
public final class Batch {
    /** A row's id is its batch's number times this, plus its place in the batch. */
    public static final int MOST_ROWS = 64;

    static final long NEVER = Long.MAX_VALUE;

    final int number;
    final int rows;
    final boolean savesCursor;
    final Session session;
    final long sentAt;
    /** The session's last batch with rows. */
    final @Nullable Batch previous;

    /** When an accepted loss took it or, if it has no rows, may have. */
    long lostAt = NEVER;

    long storedAt = NEVER;
    long acknowledgedAt = NEVER;
    long readAt = NEVER;
    long readFromBaseAt = NEVER;

    Batch(int number, int rows, boolean savesCursor, Session session, @Nullable Batch previous, long sentAt) {
        this.sentAt = sentAt;
        this.number = number;
        this.rows = rows;
        this.savesCursor = savesCursor;
        this.session = session;
        this.previous = previous;
    }

    public long firstId() {
        return (long) number * MOST_ROWS;
    }

    boolean isLost() {
        return lostAt != NEVER;
    }

    /** A batch without rows leaves no trace in any read, so only its acknowledgement tells. */
    boolean isSurelyStored() {
        return !isLost() && (rows > 0 ? storedAt : acknowledgedAt) != NEVER;
    }

    /** What its writer saves with it, if it saves anything. */
    public String cursor() {
        return "after batch " + number;
    }

    @Override
    public String toString() {
        return "batch " + number + " (" + rows + " rows) of " + session;
    }
}
