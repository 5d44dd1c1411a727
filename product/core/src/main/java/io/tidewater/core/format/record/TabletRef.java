package io.tidewater.core.format.record;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.table.TableName;
import org.jspecify.annotations.Nullable;

/**
 * The tablet that a record is for.
 *
 * @param tableId when absent, whichever table has the name
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"table", "table_id", "index"})
public record TabletRef(TableName table, @Nullable String tableId, int index) {}
