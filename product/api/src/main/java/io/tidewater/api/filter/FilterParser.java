package io.tidewater.api.filter;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter.Operator;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a filter by recursive descent.
 *
 * <pre>
 * or   = and (OR and)...
 * and  = term (AND term)...
 * term = NOT term | "(" or ")" | name ("." name)... test
 * test = operator literal | IS [NOT] NULL | [NOT] IN "(" literal, ... ")" | [NOT] BETWEEN literal AND literal
 * </pre>
 */
final class FilterParser {
    private static final Pattern OPERATOR = Pattern.compile("<>|[<>=!]=|[<>=]");

    private final Lexer lexer;
    private final Schema schema;

    private final List<Mention> mentions = new ArrayList<>();

    /**
     * Where the text names a column, or has a value of one.
     *
     * @param asDouble absent for a name. Otherwise the text that a double needs to mean what this value of a float does
     */
    record Mention(
            int start, int end, Field field, @Nullable String asDouble) {}

    private FilterParser(Lexer lexer, Schema schema) {
        this.lexer = lexer;
        this.schema = schema;
    }

    static Filter parse(String text, Schema schema) {
        if (text.length() > Limits.MAX_FILTER_LENGTH) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a filter may have at most " + Limits.MAX_FILTER_LENGTH + " characters");
        }
        Lexer lexer = new Lexer("filter", text);
        Filter filter = new FilterParser(lexer, schema).or(0);
        lexer.expectEnd("AND or OR");
        return filter;
    }

    static String restated(String text, Schema then, Schema now, boolean valuesToo) {
        var parser = new FilterParser(new Lexer("filter", text), then);
        try {
            parser.or(0);
        } catch (TidewaterException cutShort) {
            // The text was cut short, and every name before the cut has been seen.
        }
        var restated = new StringBuilder(text);
        Collections.reverse(parser.mentions);
        for (Mention mention : parser.mentions) {
            Optional<Field> column = now.findField(mention.field.id());
            String old = mention.field.name();
            String name = column.map(Field::name).orElse(old + " (since dropped)");
            int end = mention.start
                    + text.substring(mention.start, mention.end).stripTrailing().length();
            if (mention.asDouble == null && !name.equals(old)) {
                String written = name.equalsIgnoreCase("not") ? '"' + name + '"' : Lexer.quoteName(name);
                restated.replace(mention.start, end, apart(written, text, mention.start, end));
            } else if (mention.asDouble != null
                    && valuesToo
                    && column.filter(same -> same.type().equals(Type.DOUBLE)).isPresent()) {
                restated.replace(mention.start, end, apart(mention.asDouble, text, mention.start, end));
            }
        }
        return restated.toString();
    }

    /** Only quotes may have kept what stood there apart from a keyword. */
    private static String apart(String word, String text, int start, int end) {
        return gapAt(text, start - 1) + word + gapAt(text, end);
    }

    private static String gapAt(String text, int index) {
        return index >= 0 && index < text.length() && Character.isLetter(text.charAt(index)) ? " " : "";
    }

    private Filter or(int depth) {
        List<Filter> operands = new ArrayList<>();
        do {
            operands.add(and(depth));
        } while (lexer.acceptKeyword("or"));
        return operands.size() == 1 ? operands.get(0) : new Filter.Or(List.copyOf(operands));
    }

    private Filter and(int depth) {
        List<Filter> operands = new ArrayList<>();
        do {
            operands.add(term(depth));
        } while (lexer.acceptKeyword("and"));
        return operands.size() == 1 ? operands.get(0) : new Filter.And(List.copyOf(operands));
    }

    private Filter term(int depth) {
        if (depth > Limits.MAX_FILTER_DEPTH) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a filter may be nested at most " + Limits.MAX_FILTER_DEPTH + " deep");
        }
        if (lexer.acceptKeyword("not")) {
            return new Filter.Not(term(depth + 1));
        }
        if (lexer.accept("(")) {
            Filter inner = or(depth + 1);
            lexer.expect(")");
            return inner;
        }
        return test(path());
    }

    private FieldPath path() {
        var steps = new ArrayList<>(List.of(fieldAmong(schema, "a column name")));
        for (int dot = lexer.position(); lexer.accept("."); dot = lexer.position()) {
            Field parent = steps.get(steps.size() - 1);
            if (!(parent.type() instanceof Type.Struct)) {
                throw lexer.errorAt(
                        dot,
                        new FieldPath(steps) + " is a "
                                + parent.type().kind().toString().toLowerCase(Locale.ROOT)
                                + ", and only a struct's fields can be tested. If the dot is part of a name, put the name in double quotes");
            }
            steps.add(fieldAmong(new Schema(parent.type().children()), "a field of " + new FieldPath(steps)));
        }
        return new FieldPath(steps);
    }

    private Field fieldAmong(Schema fields, String expected) {
        int start = lexer.position();
        String name = lexer.name(expected);
        try {
            Field field = fields.field(name);
            mentions.add(new Mention(start, lexer.position(), field, null));
            return field;
        } catch (TidewaterException e) {
            throw lexer.errorAt(start, String.valueOf(e.getMessage()));
        }
    }

    private Filter test(FieldPath path) {
        Field field = path.leaf();
        if (lexer.acceptKeyword("is")) {
            boolean negated = lexer.acceptKeyword("not");
            expectKeyword("NULL");
            return negateIf(negated, new Filter.IsNull(path));
        }
        if (field.type().isNested()) {
            throw lexer.expected("IS NULL or IS NOT NULL, the only tests for a list, map or struct"
                    + (field.type() instanceof Type.Struct ? ", or a dot and one of its fields" : ""));
        }
        String symbol = lexer.accept(OPERATOR);
        if (symbol != null) {
            return new Literals(lexer, path, mentions).compare(operator(symbol));
        }
        boolean negated = lexer.acceptKeyword("not");
        if (lexer.acceptKeyword("in")) {
            return negateIf(negated, new Literals(lexer, path, mentions).in());
        }
        if (lexer.acceptKeyword("between")) {
            Filter low = new Literals(lexer, path, mentions).compare(Operator.GREATER_OR_EQUAL);
            expectKeyword("AND");
            Filter high = new Literals(lexer, path, mentions).compare(Operator.LESS_OR_EQUAL);
            return negateIf(negated, new Filter.And(List.of(low, high)));
        }
        if (!negated && field.type().equals(Type.BOOLEAN)) {
            return new Literals(lexer, path, mentions).isTrue();
        }
        throw lexer.expected(negated ? "IN or BETWEEN" : "=, !=, <, <=, >, >=, IN, BETWEEN or IS NULL");
    }

    private static Operator operator(String symbol) {
        return switch (symbol) {
            case "=", "==" -> Operator.EQUAL;
            case "<" -> Operator.LESS;
            case "<=" -> Operator.LESS_OR_EQUAL;
            case ">" -> Operator.GREATER;
            case ">=" -> Operator.GREATER_OR_EQUAL;
            default -> Operator.NOT_EQUAL;
        };
    }

    private void expectKeyword(String keyword) {
        if (!lexer.acceptKeyword(keyword)) {
            throw lexer.expected(keyword);
        }
    }

    private static Filter negateIf(boolean negated, Filter filter) {
        return negated ? new Filter.Not(filter) : filter;
    }
}
