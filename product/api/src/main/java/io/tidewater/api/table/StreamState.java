package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * A stream as its tablet's manifest holds it.
 *
 * @param token what the current writer sends with each batch; no token is given out twice
 * @param epoch the highest writer epoch that has opened it, or 0
 */
public record StreamState(
        String name, long token, long nextOffset, @Nullable String cursor, long epoch) {}
