package io.tidewater.spark;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.FieldPath;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.Tidewater;
import io.tidewater.client.stream.FormerNames;
import io.tidewater.engine.OpenNames;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskWriter;
import java.io.Serializable;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** A frame's columns, and the table's schema in which the driver has matched them. Every task of the write goes by that one. */
record Columns(StructType frame, OpenNames names, int schemaId) implements Serializable {
    TaskWriter<SpecializedGetters> openWriter(Tidewater client, String table) {
        TableDefinition now = Target.requireId(names.tableId(), client.describeTable(table));
        return new TaskWriter<>(client, now.upTo(schemaId), names, SparkRows.of(frame));
    }

    /** A commit's filter is read in the table's latest names, so those must still mean what they did. */
    @Nullable
    String checked(@Nullable String replace, TableDefinition now) {
        if (replace != null) {
            Target.requireId(names.tableId(), now).history().movedName(schemaId).ifPresent(name -> {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "the name " + Lexer.show(name) + " has passed to another column of " + now.name()
                                + " since this write began, so nothing was replaced or stored");
            });
        }
        return replace == null ? null : inLatestNames(replace, now);
    }

    /** Throws unless every name in the filter leads to a column, by the same rule as the frame's names. */
    private String inLatestNames(String filter, TableDefinition now) {
        FormerNames former = names.in(now);
        for (int id = now.schemaId(); id >= names.schemaId(); id--) {
            Schema then = now.schemas().get(id);
            if (meansTheSame(filter, then, former)) {
                return id == now.schemaId() ? filter : Filter.renamed(filter, then, now.schema());
            }
        }
        var unused = Filter.parse(filter, now.schema());
        return filter;
    }

    private static boolean meansTheSame(String filter, Schema then, FormerNames now) {
        try {
            return Filter.parse(filter, then).paths().stream().allMatch(path -> leadsToItself(path, now));
        } catch (TidewaterException otherNames) {
            return false;
        }
    }

    private static boolean leadsToItself(FieldPath path, FormerNames now) {
        Field parent = now.top();
        for (Field step : path.steps()) {
            if (now.find(parent, step.name())
                    .filter(holder -> holder.id() == step.id())
                    .isEmpty()) {
                return false;
            }
            parent = step;
        }
        return true;
    }
}
