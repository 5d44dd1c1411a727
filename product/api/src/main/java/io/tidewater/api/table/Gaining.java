package io.tidewater.api.table;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Whether a table gains the columns that writers bring, and when its older files get them. That writes the whole table again,
 * which a writer must not cause often. So the pause after each such rewrite is longer, and what is gained during one waits for its end.
 *
 * @param firstWaiting with {@code lastWaiting}, the schemas whose columns older files may lack for now; 0 if there are none
 * @param pausedAtMillis when the present pause began
 */
public record Gaining(boolean on, int firstWaiting, int lastWaiting, long pausedAtMillis, long pauseMillis) {
    public static final Gaining NEVER = new Gaining(false, 0, 0, 0, 0);

    private static final long FIRST_PAUSE_MILLIS = Duration.ofHours(1).toMillis();
    private static final long LONGEST_PAUSE_MILLIS = Duration.ofDays(30).toMillis();
    private static final int PAUSE_GROWTH = 4;

    public boolean waitsWith(int schemaId) {
        return firstWaiting > 0 && firstWaiting <= schemaId && schemaId <= lastWaiting;
    }

    /** When the schemas that wait are to be {@link #released}, if any do. */
    public OptionalLong dueMillis() {
        return firstWaiting == 0 ? OptionalLong.empty() : OptionalLong.of(pausedAtMillis + pauseMillis);
    }

    /** After the table has gained this schema. An admin's change in between ends the wait of those before it. */
    public Gaining after(int schemaId, long nowMillis) {
        if (nowMillis >= pausedAtMillis + pauseMillis) {
            return released(nowMillis);
        }
        return new Gaining(
                on, waitsWith(schemaId - 1) ? firstWaiting : schemaId, schemaId, pausedAtMillis, pauseMillis);
    }

    /** With no schema waiting, at the start of the next pause. A table that has gained nothing for long starts afresh. */
    public Gaining released(long nowMillis) {
        boolean afresh = nowMillis - pausedAtMillis > pauseMillis + LONGEST_PAUSE_MILLIS;
        return new Gaining(
                on,
                0,
                0,
                nowMillis,
                afresh ? FIRST_PAUSE_MILLIS : Math.min(LONGEST_PAUSE_MILLIS, PAUSE_GROWTH * pauseMillis));
    }

    Gaining turned(boolean wanted) {
        return wanted == on ? this : new Gaining(wanted, 0, 0, 0, 0);
    }
}
