package io.tidewater.api.checkpoint;

import io.tidewater.api.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A whole checkpoint of one table, which any process can finish.
 *
 * @param generations for each tablet, the newest sealed generation, or 0 if it never had rows
 * @param origin lets the table's home tell that a restore has undone the seal; absent from an earlier release's tickets
 */
public record Ticket(
        TableName table,
        String tableId,
        List<Long> generations,
        long sealedAtMillis,
        @Nullable String origin) {}
