package io.tidewater.core.record;

import org.jspecify.annotations.Nullable;

/**
 * A table's own retention, as its home keeps it.
 *
 * @param version how often it has been changed, so that a late copy of a change cannot undo a later one
 * @param own false if the table follows its namespace
 * @param columnId with {@code keepMillis}, absent if the table keeps its rows for ever. An id outlasts a renaming
 */
public record Keeping(
        long version,
        boolean own,
        @Nullable Integer columnId,
        @Nullable Long keepMillis) {
    public static final Keeping NEVER_SET = new Keeping(0, false, null, null);
}
