package io.tidewater.api.filter;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.tidewater.api.filter.Filter.Operator;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.ValueOrder;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads the literals of one test, as values of its column's type. */
final class Literals {
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d{1,3})?(?![-\\w.])");
    private static final Pattern BOOLEAN = Pattern.compile("(?i)(?:true|false)\\b");
    private static final Pattern HEX = Pattern.compile("(?i)x'[0-9a-f]*+'");
    private static final Pattern TYPE_NAME = Pattern.compile("(?i)(?:date|timestamp|timestamptz|uuid)(?=\\s*+')");

    private final Lexer lexer;
    private final FieldPath path;
    private final Type type;
    private final ColumnBuilder values;
    private final List<FilterParser.Mention> mentions;

    /** @param mentions gains each value of a float that would be another number in a double */
    Literals(Lexer lexer, FieldPath path, List<FilterParser.Mention> mentions) {
        this.mentions = mentions;
        this.lexer = lexer;
        this.path = path;
        this.type = path.leaf().type();
        this.values = new ColumnBuilder(path.leaf());
    }

    Filter compare(Operator operator) {
        read(operator);
        return new Filter.Compare(path, operator, values.build());
    }

    Filter isTrue() {
        values.appendBoolean(true);
        return new Filter.Compare(path, Operator.EQUAL, values.build());
    }

    Filter in() {
        lexer.expect("(");
        do {
            read(Operator.EQUAL);
        } while (lexer.accept(","));
        lexer.expect(")");
        Column unsorted = values.build();
        IntStream.range(0, unsorted.size())
                .boxed()
                .sorted(ValueOrder.of(type, unsorted, unsorted)::compare)
                .forEachOrdered(i -> values.appendRange(unsorted, i, i + 1));
        return new Filter.In(path, values.build());
    }

    private void read(Operator operator) {
        int start = lexer.position();
        try {
            Object value = value(operator);
            values.append(value instanceof BigDecimal number ? toScale(number, operator) : value);
        } catch (BadRowException e) {
            throw lexer.errorAt(start, e.reason());
        }
    }

    private Object value(Operator operator) {
        int start = lexer.position();
        if (lexer.acceptKeyword("null")) {
            throw new BadRowException("nothing compares with NULL: write IS NULL or IS NOT NULL");
        }
        String hex = type.equals(Type.BINARY) ? lexer.accept(HEX) : null;
        if (hex != null) {
            if (hex.length() % 2 == 0) {
                throw new BadRowException("write two hexadecimal digits for each byte");
            }
            return HexFormat.of().parseHex(hex, 2, hex.length() - 1);
        }
        String text = switch (type.kind()) {
            case BOOLEAN -> lexer.accept(BOOLEAN);
            case INT, LONG, FLOAT, DOUBLE, DECIMAL -> lexer.accept(NUMBER);
            default -> null;
        };
        if (text == null) {
            lexer.accept(TYPE_NAME);
            text = lexer.acceptQuoted("'");
        }
        if (text == null) {
            throw lexer.expected("a value of type " + type + " (text, dates and times go in 'single quotes')");
        }
        Object value = ValueText.parseLiteral(type, text);
        if (!(value instanceof Double near && Double.isFinite(near))) {
            return value;
        }
        var literal = new BigDecimal(text);
        double meant = toFloating(literal, near, operator);
        if (type.equals(Type.FLOAT) && Double.isFinite(meant) && meant != literal.doubleValue()) {
            mentions.add(new FilterParser.Mention(
                    start, lexer.position(), values.field(), NumberOutput.toString(meant, true)));
        }
        return meant;
    }

    /**
     * A literal between two of the column's values is rounded so that the comparison stays true of the same ones. But a value's
     * shortest text means that value, so {@code <= 0.1} passes what was written as 0.1.
     */
    private double toFloating(BigDecimal literal, double near, Operator operator) {
        boolean single = type.equals(Type.FLOAT);
        double nearest = single ? (float) near : near;
        // Python and JavaScript show a float as the double that it equals.
        String asDouble = NumberOutput.toString(nearest, true);
        String shortest = single ? NumberOutput.toString((float) nearest, true) : asDouble;
        int side = literal.compareTo(new BigDecimal(nearest));
        if (side == 0
                || literal.compareTo(new BigDecimal(shortest)) == 0
                || literal.compareTo(new BigDecimal(asDouble)) == 0
                // Java prints at least two digits, where others print 5e-324.
                || literal.compareTo(new BigDecimal(nearest, new MathContext(1))) == 0) {
            return nearest;
        }
        double towards = side * Double.POSITIVE_INFINITY;
        double other = single ? Math.nextAfter((float) nearest, towards) : Math.nextAfter(nearest, towards);
        return switch (operator) {
            case GREATER, LESS_OR_EQUAL -> Math.min(nearest, other);
            case LESS, GREATER_OR_EQUAL -> Math.max(nearest, other);
            case EQUAL, NOT_EQUAL ->
                throw new BadRowException(
                        "no " + type + " equals " + Lexer.show(literal.toString()) + ": the nearest is " + shortest);
        };
    }

    /** Among whole numbers, {@code > 1.5} is {@code > 1} and {@code >= 1.5} is {@code >= 2}. Decimals are alike. */
    private BigDecimal toScale(BigDecimal number, Operator operator) {
        int scale = type instanceof Type.Decimal decimal ? decimal.scale() : 0;
        // Rounding 1e-999999999 would spell out its zeros, so it is left to be refused.
        if (number.scale() <= scale || number.scale() > 2_000) {
            return number;
        }
        return switch (operator) {
            case GREATER, LESS_OR_EQUAL -> number.setScale(scale, RoundingMode.FLOOR);
            case LESS, GREATER_OR_EQUAL -> number.setScale(scale, RoundingMode.CEILING);
            case EQUAL, NOT_EQUAL -> number;
        };
    }
}
