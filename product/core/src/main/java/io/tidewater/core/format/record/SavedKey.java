package io.tidewater.core.format.record;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.table.KeyState;

/**
 * What a tablet remembers of a post.
 *
 * @param high with {@code low}, the first half of the SHA-256 of the post's name
 * @param schemaId the one that {@code digest} was worked out in, or -1 if the tablet has lost rows since, which may be these
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"high", "low", "until_millis", "schema_id", "digest"})
public record SavedKey(long high, long low, long untilMillis, int schemaId, long digest) {
    private static final int IN_DOUBT = -1;

    /** For a table whose first schema is the last of the table that had the key. */
    public static SavedKey adopted(KeyState key) {
        Long digest = key.digest();
        return new SavedKey(
                key.high(), key.low(), key.untilMillis(), digest == null ? IN_DOUBT : 0, digest == null ? 0 : digest);
    }

    public KeyState state() {
        return new KeyState(high, low, untilMillis, inDoubt() ? null : digest);
    }

    public SavedKey doubted() {
        return new SavedKey(high, low, untilMillis, IN_DOUBT, digest);
    }

    public boolean inDoubt() {
        return schemaId == IN_DOUBT;
    }
}
