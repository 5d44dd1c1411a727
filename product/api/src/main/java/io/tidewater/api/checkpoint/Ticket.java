package io.tidewater.api.checkpoint;

import io.tidewater.api.table.TableName;
import java.util.List;

/**
 * A whole checkpoint of one table, which any process can finish.
 *
 * @param generations for each tablet, the newest sealed generation, or 0 if it never had rows
 */
public record Ticket(TableName table, String tableId, List<Long> generations, long sealedAtMillis) {}
