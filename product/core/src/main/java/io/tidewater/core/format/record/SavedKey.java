package io.tidewater.core.format.record;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.table.KeyState;
import java.util.Objects;

/**
 * What a tablet remembers of a post.
 *
 * @param high with {@code low}, the first half of the SHA-256 of the post's name
 * @param schemaId the one that {@code digest} was worked out in, or -1 if the tablet has lost rows since, which may be these,
 *     or -2 if it was a schema that a restore has left behind
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"high", "low", "until_millis", "schema_id", "digest"})
public record SavedKey(long high, long low, long untilMillis, int schemaId, long digest) {
    private static final int IN_DOUBT = -1;
    private static final int LEFT_BEHIND = -2;

    public static SavedKey adopted(KeyState key) {
        Long digest = key.digest();
        int schemaId =
                Objects.requireNonNullElse(key.schemaId(), Boolean.TRUE.equals(key.earlierSchema()) ? LEFT_BEHIND : 0);
        return new SavedKey(
                key.high(),
                key.low(),
                key.untilMillis(),
                digest == null ? IN_DOUBT : schemaId,
                digest == null ? 0 : digest);
    }

    /** For a table that has the same schemas. */
    public KeyState state() {
        return new KeyState(
                high, low, untilMillis, inDoubt() ? null : digest, schemaId != 0, hasSchema() ? schemaId : null);
    }

    /** Whether a post can be read as this key's was, so that another digest proves other rows. */
    public boolean hasSchema() {
        return schemaId >= 0;
    }

    public SavedKey doubted() {
        return new SavedKey(high, low, untilMillis, IN_DOUBT, digest);
    }

    public boolean inDoubt() {
        return schemaId == IN_DOUBT;
    }
}
