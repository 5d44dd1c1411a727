package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.filter.FieldPath;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Holds a table's pruned scans against filtering the rows themselves. */
final class Filters {
    private Filters() {}

    /** Tries every test of the column against every edge value of its type, and the negation of each. */
    static void assertAllAgree(TestTable table, RowBatch rows, Field field) {
        for (Filter filter : of(field)) {
            assertThat(table.count(List.of(), filter)).as("%s", filter).isEqualTo(filter.matchingRows(rows).length);
        }
    }

    static List<Filter> of(Field... steps) {
        var path = FieldPath.of(steps);
        Field field = path.leaf();
        var tests = new ArrayList<Filter>(List.of(new Filter.IsNull(path)));
        for (Object value : Rows.edgesOf(field.type())) {
            var builder = new ColumnBuilder(field);
            builder.append(value);
            Column literal = builder.build();
            tests.add(new Filter.In(path, literal));
            for (Filter.Operator operator : Filter.Operator.values()) {
                tests.add(new Filter.Compare(path, operator, literal));
            }
        }
        return tests.stream()
                .flatMap(test -> Stream.of(test, new Filter.Not(test)))
                .toList();
    }
}
