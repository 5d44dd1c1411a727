package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * A stream as its tablet's manifest holds it.
 *
 * @param token what the current writer sends with each batch; no token is given out twice
 * @param epoch the highest writer epoch that has opened it, or 0
 */
public record StreamState(
        String name, long token, long nextOffset, @Nullable String cursor, long epoch) {
    /** An accepted loss makes a tablet's tokens leap by this, as a million opens would. */
    private static final long TOKENS_PER_ERA = 1_000_000L << 24;

    /** It differs between two opens of a stream if an accepted loss has wound its tablet back in between, and seldom otherwise. */
    public long era() {
        return token / TOKENS_PER_ERA;
    }
}
