package io.tidewater.client.stream;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Makes a batch of rows that are given by column name. Only a row that does not fit starts a search for new columns. */
final class NamedRows {
    private NamedRows() {}

    /** @param schemaWith is given the columns that the rows bring, and gives the schema to fit them to */
    static RowBatch fit(
            Iterable<? extends Map<String, ?>> rows,
            Schema schema,
            StreamOptions.RejectedRows onRejected,
            UnaryOperator<Schema> schemaWith) {
        RowBatchBuilder builder = RowBatch.builder(schema);
        for (Iterator<? extends Map<String, ?>> each = rows.iterator(); each.hasNext(); ) {
            Map<String, ?> row = each.next();
            try {
                builder.addRow(row);
            } catch (BadRowException bad) {
                // Any other source may fill one map again and again.
                UnaryOperator<Map<String, ?>> keep =
                        rows instanceof Collection ? UnaryOperator.identity() : LinkedHashMap::new;
                var rest = new ArrayList<Map<String, ?>>();
                rest.add(keep.apply(row));
                each.forEachRemaining(later -> rest.add(keep.apply(later)));
                var found = new NewColumns(schema);
                rest.forEach(found::see);
                Schema wider = found.result().map(schemaWith).orElse(schema);
                RowBatch head = builder.build();
                return RowBatch.concat(List.of(head.project(wider), sift(rest, head.rowCount(), wider, onRejected)));
            }
        }
        return builder.build();
    }

    private static RowBatch sift(
            List<Map<String, ?>> rows, long first, Schema schema, StreamOptions.RejectedRows onRejected) {
        RowBatchBuilder builder = RowBatch.builder(schema);
        for (int i = 0; i < rows.size(); i++) {
            try {
                builder.addRow(rows.get(i));
            } catch (BadRowException bad) {
                onRejected.reject(rows.get(i), bad.atRow(first + i));
            }
        }
        return builder.build();
    }
}
