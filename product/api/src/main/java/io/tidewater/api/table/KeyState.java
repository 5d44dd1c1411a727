package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * What a table remembers of a post, as a restore hands it over.
 *
 * @param high with {@code low}, the hash of the post's key
 * @param digest of its rows. Absent if the table has lost rows since, which may be these
 */
public record KeyState(
        long high, long low, long untilMillis, @Nullable Long digest) {}
