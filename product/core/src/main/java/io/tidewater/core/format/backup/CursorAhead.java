package io.tidewater.core.format.backup;

import io.tidewater.api.table.TableName;
import org.jspecify.annotations.Nullable;

/**
 * A restored cursor that holds a position which the restore has undone.
 *
 * @param kind {@code stream} or {@code transaction}
 * @param input the table that the position is of; absent if the restore has no such table
 * @param inputPosition the last position of that table's that still works; absent if there is none
 */
public record CursorAhead(
        TableName table,
        String kind,
        String name,
        String cursor,
        @Nullable TableName input,
        @Nullable String inputPosition) {}
