package io.tidewater.core.shard.state;

import io.tidewater.api.table.StreamState;

/**
 * Tokens as clients hold them. The log's are a counter, which a loss winds back, so a client's also has a hash of the
 * writer that it was given to. They stay exact as doubles.
 */
public final class WriterTokens {
    private static final int HASH_BITS = 24;

    /** Puts every such token above every bare counter. */
    private static final long FLOOR = 1L << 16;

    private WriterTokens() {}

    public static StreamState shown(StreamState state, String writer) {
        return new StreamState(
                state.name(), shown(state.token(), writer), state.nextOffset(), state.cursor(), state.epoch());
    }

    /** Which of a tablet's opens got this token, whether it was shown bare or not. */
    public static long counterIn(long token) {
        long raised = token >>> HASH_BITS;
        return raised < FLOOR ? token : raised - FLOOR;
    }

    static long shown(long counter, String writer) {
        int hash = (writer.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - HASH_BITS);
        return ((FLOOR + counter) << HASH_BITS) + hash;
    }
}
