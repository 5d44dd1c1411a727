package io.tidewater.api.filter;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.ValueOrder;
import io.tidewater.api.rows.Values;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A condition on rows, bound to the columns of a schema and the fields of its structs. As in SQL, a comparison with null is unknown, and a
 * row is kept only where the whole condition is true. Values compare as {@link ValueOrder} says. Immutable.
 */
public sealed interface Filter {
    /** Reads a condition such as {@code status >= 500 and url is not null}. */
    static Filter parse(String text, Schema schema) {
        return FilterParser.parse(text, schema);
    }

    /**
     * A filter's text, or the start of one, with the names that its columns have now. A column that has been dropped is
     * marked, so that a new one of its name is not taken for it.
     */
    static String renamed(String text, Schema then, Schema now) {
        return FilterParser.restated(text, then, now, false);
    }

    /** Like {@link #renamed}, and it passes the same earlier rows if a float has become a double, in which 0.1 is another number. */
    static String restated(String text, Schema then, Schema now) {
        return FilterParser.restated(text, then, now, true);
    }

    /** The rows that pass. The batch must hold the filter's {@link #fields}, which are found by id. */
    default RowBatch apply(RowBatch batch) {
        int[] rows = matchingRows(batch);
        return rows.length == batch.rowCount() ? batch : batch.select(rows);
    }

    /** The indexes of the rows that pass, in order. */
    default int[] matchingRows(RowBatch batch) {
        return Evaluation.matchingRows(this, batch);
    }

    /** The columns that the filter reads. A struct among them has only the fields that the filter needs. */
    default List<Field> fields() {
        return FieldPath.columnsOf(paths());
    }

    /** The columns and fields that the filter tests. */
    default Set<FieldPath> paths() {
        Set<FieldPath> paths = new LinkedHashSet<>();
        if (this instanceof Test test) {
            paths.add(test.path());
        } else if (this instanceof Not not) {
            paths.addAll(not.operand().paths());
        } else {
            List<Filter> operands = this instanceof And and ? and.operands() : ((Or) this).operands();
            operands.forEach(operand -> paths.addAll(operand.paths()));
        }
        return paths;
    }

    record And(List<Filter> operands) implements Filter {}

    record Or(List<Filter> operands) implements Filter {}

    record Not(Filter operand) implements Filter {}

    /** A condition on one column, or on one field of a struct. */
    sealed interface Test extends Filter {
        FieldPath path();

        default Field field() {
            return path().leaf();
        }
    }

    record IsNull(FieldPath path) implements Test {}

    /** The literal is a column of one value, of the field's type. */
    record Compare(FieldPath path, Operator operator, Column literal) implements Test {
        /** The literal as the Java object that {@link Values} describes. */
        public Object value() {
            return Values.getPresent(field().type(), literal, 0);
        }
    }

    /** The literals are sorted, and none is null. */
    record In(FieldPath path, Column literals) implements Test {
        public List<Object> values() {
            return IntStream.range(0, literals.size())
                    .mapToObj(i -> Values.getPresent(field().type(), literals, i))
                    .toList();
        }
    }

    enum Operator {
        EQUAL,
        NOT_EQUAL,
        LESS,
        LESS_OR_EQUAL,
        GREATER,
        GREATER_OR_EQUAL;

        boolean holds(int comparison) {
            return switch (this) {
                case EQUAL -> comparison == 0;
                case NOT_EQUAL -> comparison != 0;
                case LESS -> comparison < 0;
                case LESS_OR_EQUAL -> comparison <= 0;
                case GREATER -> comparison > 0;
                case GREATER_OR_EQUAL -> comparison >= 0;
            };
        }
    }
}
