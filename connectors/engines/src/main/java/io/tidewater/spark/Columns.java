package io.tidewater.spark;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.Tidewater;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskWriter;
import java.io.Serializable;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** A frame's columns, and the table's schema in which the driver has matched them. Every task of the write goes by that one. */
record Columns(StructType frame, String tableId, int schemaId) implements Serializable {
    TaskWriter<SpecializedGetters> openWriter(Tidewater client, String table) {
        TableDefinition now = Target.requireId(tableId, client.describeTable(table));
        return new TaskWriter<>(client, now.upTo(schemaId), SparkRows.of(frame));
    }

    /** A commit's filter is read in the table's latest names, so those must still mean what they did. */
    @Nullable
    String checked(@Nullable String replace, TableDefinition now) {
        if (replace != null) {
            Target.requireId(tableId, now).history().movedName(schemaId).ifPresent(name -> {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "the name " + Lexer.show(name) + " has passed to another column of " + now.name()
                                + " since this write began, so nothing was replaced or stored");
            });
        }
        return replace;
    }
}
