package io.tidewater.lake.scan;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.filter.Filter.Operator;
import io.tidewater.api.rows.Column;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type.Kind;
import io.tidewater.lake.iceberg.IcebergValues;
import java.util.List;
import java.util.Objects;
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
            case Filter.IsNull(Field field) -> truth ? Expressions.isNull(field.name()) : present(field);
            case Filter.In(Field field, Column literals) -> truth ? in(field, literals) : present(field);
            case Filter.Compare(Field field, Operator operator, Column literal) ->
                compare(field, truth ? operator : opposite(operator), value(field, literal, 0));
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

    private static Expression in(Field field, Column literals) {
        List<Object> values = IntStream.range(0, literals.size())
                .mapToObj(i -> value(field, literals, i))
                .toList();
        return values.stream().anyMatch(FilterExpressions::isZeroOrNaN)
                ? present(field)
                : Expressions.in(field.name(), values);
    }

    private static Expression compare(Field field, Operator operator, Object value) {
        if (isZeroOrNaN(value) || (field.type().kind() == Kind.UUID && operator != Operator.EQUAL)) {
            return present(field);
        }
        String name = field.name();
        Expression orNaN = isReal(value) ? Expressions.isNaN(name) : Expressions.alwaysFalse();
        return switch (operator) {
            case EQUAL -> Expressions.equal(name, value);
            case NOT_EQUAL ->
                Expressions.or(Expressions.lessThan(name, value), compare(field, Operator.GREATER, value));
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

    private static Expression present(Field field) {
        return Expressions.notNull(field.name());
    }

    private static Object value(Field field, Column literals, int index) {
        return Objects.requireNonNull(IcebergValues.get(field.type(), literals, index));
    }

    private static boolean isReal(Object value) {
        return value instanceof Float || value instanceof Double;
    }

    private static boolean isZeroOrNaN(Object value) {
        double number = isReal(value) ? ((Number) value).doubleValue() : 1;
        return number == 0 || Double.isNaN(number);
    }
}
