package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * What a table remembers of a post, as a restore hands it over.
 *
 * @param high with {@code low}, the hash of the post's key
 * @param digest of its rows. Absent if the table has lost rows since, which may be these
 * @param earlierSchema whether the table's columns have changed since, so that the same post may now have another digest
 */
public record KeyState(
        long high,
        long low,
        long untilMillis,
        @Nullable Long digest,
        @Nullable Boolean earlierSchema) {}
