package io.tidewater.lake.scan;

import io.tidewater.api.filter.FieldPath;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.filter.Filter.Operator;
import io.tidewater.api.rows.Column;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type.Kind;
import io.tidewater.lake.iceberg.IcebergValues;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/**
 * Turns a filter into an Iceberg expression that holds for every row that passes it. Where the two disagree (NaNs,
 * signed zeros, the order of UUIDs), the expression says less.
 */
final class FilterExpressions {
    private FilterExpressions() {}

    static Expression impliedBy(Filter filter) {
        return impliedBy(filter, true);
    }

    /** What follows from the filter being true, or from its being false. Unknown is neither. */
    private static Expression impliedBy(Filter filter, boolean truth) {
        return switch (filter) {
            case Filter.Not not -> impliedBy(not.operand(), !truth);
            case Filter.And and -> join(and.operands(), truth, truth);
            case Filter.Or or -> join(or.operands(), truth, !truth);
            case Filter.Test test when test.field().type().isNested() -> Expressions.alwaysTrue();
            case Filter.IsNull(FieldPath path) -> truth ? Expressions.isNull(nameOf(path)) : present(path);
            case Filter.In(FieldPath path, Column literals) -> truth ? in(path, literals) : present(path);
            case Filter.Compare(FieldPath path, Operator operator, Column literal) ->
                compare(path, truth ? operator : opposite(operator), value(path, literal, 0));
        };
    }

    /** Joins by halves, because Iceberg walks expressions recursively. */
    private static Expression join(List<Filter> operands, boolean truth, boolean all) {
        if (operands.size() <= 1) {
            return operands.isEmpty() ? Expressions.alwaysTrue() : impliedBy(operands.getFirst(), truth);
        }
        Expression left = join(operands.subList(0, operands.size() / 2), truth, all);
        Expression right = join(operands.subList(operands.size() / 2, operands.size()), truth, all);
        return all ? Expressions.and(left, right) : Expressions.or(left, right);
    }

    private static Expression in(FieldPath path, Column literals) {
        List<Object> values = IntStream.range(0, literals.size())
                .mapToObj(i -> value(path, literals, i))
                .toList();
        return values.stream().anyMatch(FilterExpressions::isZeroOrNaN)
                ? present(path)
                : Expressions.in(nameOf(path), values);
    }

    private static Expression compare(FieldPath path, Operator operator, Object value) {
        if (isZeroOrNaN(value) || (path.leaf().type().kind() == Kind.UUID && operator != Operator.EQUAL)) {
            return present(path);
        }
        String name = nameOf(path);
        Expression orNaN = isReal(value) ? Expressions.isNaN(name) : Expressions.alwaysFalse();
        return switch (operator) {
            case EQUAL -> Expressions.equal(name, value);
            case NOT_EQUAL -> Expressions.or(Expressions.lessThan(name, value), compare(path, Operator.GREATER, value));
            case LESS -> Expressions.lessThan(name, value);
            case LESS_OR_EQUAL -> Expressions.lessThanOrEqual(name, value);
            case GREATER -> Expressions.or(Expressions.greaterThan(name, value), orNaN);
            case GREATER_OR_EQUAL -> Expressions.or(Expressions.greaterThanOrEqual(name, value), orNaN);
        };
    }

    private static Operator opposite(Operator operator) {
        return switch (operator) {
            case EQUAL -> Operator.NOT_EQUAL;
            case NOT_EQUAL -> Operator.EQUAL;
            case LESS -> Operator.GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> Operator.GREATER;
            case GREATER -> Operator.LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> Operator.LESS;
        };
    }

    /** Iceberg joins the names with dots. No schema may have two fields that it would call the same. */
    private static String nameOf(FieldPath path) {
        return path.steps().stream().map(Field::name).collect(Collectors.joining("."));
    }

    private static Expression present(FieldPath path) {
        return Expressions.notNull(nameOf(path));
    }

    private static Object value(FieldPath path, Column literals, int index) {
        return Objects.requireNonNull(IcebergValues.get(path.leaf().type(), literals, index));
    }

    private static boolean isReal(Object value) {
        return value instanceof Float || value instanceof Double;
    }

    private static boolean isZeroOrNaN(Object value) {
        double number = isReal(value) ? ((Number) value).doubleValue() : 1;
        return number == 0 || Double.isNaN(number);
    }
}
