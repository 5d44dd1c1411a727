package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * What a table remembers of a post, as a restore hands it over.
 *
 * @param high with {@code low}, the hash of the post's key
 * @param digest of its rows. Absent if the table has lost rows since, which may be these
 * @param earlierSchema without a {@code schemaId}: whether the digest is of another schema than the new table's first
 * @param schemaId the schema that the digest is of, which the new table has too. Release 0.3 neither sends nor reads it
 */
public record KeyState(
        long high,
        long low,
        long untilMillis,
        @Nullable Long digest,
        @Nullable Boolean earlierSchema,
        @Nullable Integer schemaId) {}
