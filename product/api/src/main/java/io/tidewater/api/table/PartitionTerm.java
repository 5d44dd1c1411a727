package io.tidewater.api.table;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One part of a partitioning, which follows its column through renames.
 *
 * @param transform as Iceberg spells it, such as {@code day} or {@code bucket[16]}
 */
public record PartitionTerm(int fieldId, String transform) {
    private static final String IDENTITY = "identity";
    private static final String SYNTAX =
            "write COLUMN, year(COLUMN), month(COLUMN), day(COLUMN), hour(COLUMN), bucket(N, COLUMN) or truncate(N, COLUMN)";
    private static final Pattern CALL = Pattern.compile("(\\w+)\\s*(?:\\[(\\d{1,9})])?\\s*\\((.*)\\)");
    private static final Pattern NUMBER_FIRST = Pattern.compile("(\\d{1,9})\\s*,(.+)");
    private static final Pattern NUMBER_LAST = Pattern.compile("(.+),\\s*(\\d{1,9})");

    /** A quoted name, a transform's parentheses as in {@code bucket(16, id)}, or a comma outside both. */
    private static final Pattern GROUP_OR_COMMA = Pattern.compile("\"[^\"]*+\"|\\((?:\"[^\"]*+\"|[^)])*+\\)|,");

    /** The terms of a list such as {@code day(at), bucket(16, id)}. */
    public static List<String> split(String list) {
        var terms = new ArrayList<String>();
        int start = 0;
        for (Matcher found = GROUP_OR_COMMA.matcher(list); found.find(); ) {
            if (found.group().equals(",")) {
                terms.add(list.substring(start, found.start()).strip());
                start = found.end();
            }
        }
        String last = list.substring(start).strip();
        if (terms.isEmpty() || !last.isEmpty()) {
            terms.add(last);
        }
        return terms;
    }

    /** Whether the transform suits the column's type is not checked here. */
    public static PartitionTerm parse(String text, Schema schema) {
        try {
            String term = text.strip();
            ToIntFunction<String> idOf =
                    column -> schema.primitiveColumn(column).id();
            return schema.indexOf(term) >= 0 ? new PartitionTerm(idOf.applyAsInt(term), IDENTITY) : read(term, idOf);
        } catch (TidewaterException e) {
            throw refusal(text, e);
        }
    }

    /** For a table whose columns are not known yet, so a name with a parenthesis or a comma must be quoted. */
    public static void checkSyntax(String text) {
        try {
            PartitionTerm term = read(text.strip(), column -> {
                if (!column.strip().matches("\".+\"|[^(),\"]+")) {
                    throw new TidewaterException(ErrorCode.BAD_REQUEST, SYNTAX);
                }
                return 0;
            });
            if (term.transform.endsWith("[0]")) {
                throw new TidewaterException(ErrorCode.BAD_REQUEST, "the number must be at least 1");
            }
        } catch (TidewaterException e) {
            throw refusal(text, e);
        }
    }

    public static TidewaterException refusal(String text, RuntimeException cause) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST, "cannot partition by " + text + ": " + cause.getMessage(), cause);
    }

    @JsonIgnore
    public boolean isIdentity() {
        return transform.equals(IDENTITY);
    }

    /** What Iceberg would call its partition field. */
    String fieldNameIn(Schema schema) {
        String suffix = isIdentity() ? "" : "_" + transform.replaceFirst("(ate)?\\[.*", "");
        return schema.findField(fieldId).orElseThrow().name() + suffix;
    }

    /** As {@link #parse} takes it. */
    public String textIn(Schema schema) {
        String column = Lexer.quoteName(schema.findField(fieldId).orElseThrow().name());
        if (isIdentity()) {
            return column;
        }
        return (transform.endsWith("]") ? transform.replace('[', '(').replace("]", ", ") : transform + "(") + column
                + ")";
    }

    private static PartitionTerm read(String term, ToIntFunction<String> idOf) {
        Matcher call = CALL.matcher(term);
        if (!call.matches()) {
            return new PartitionTerm(idOf.applyAsInt(term), IDENTITY);
        }
        String transform = call.group(1).toLowerCase(Locale.ROOT);
        String arguments = call.group(3).strip();
        Matcher numberFirst = NUMBER_FIRST.matcher(arguments);
        Matcher numberLast = NUMBER_LAST.matcher(arguments);
        if (call.group(2) != null) {
            return sized(transform, idOf.applyAsInt(arguments), call.group(2));
        } else if (numberFirst.matches()) {
            return sized(transform, idOf.applyAsInt(numberFirst.group(2)), numberFirst.group(1));
        } else if (numberLast.matches()) {
            return sized(transform, idOf.applyAsInt(numberLast.group(1)), numberLast.group(2));
        } else if (!transform.matches("identity|(year|month|day|hour)s?")) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, SYNTAX);
        }
        return new PartitionTerm(idOf.applyAsInt(arguments), transform.replaceFirst("s$", ""));
    }

    private static PartitionTerm sized(String transform, int fieldId, String number) {
        if (!transform.equals("bucket") && !transform.equals("truncate")) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, SYNTAX);
        }
        return new PartitionTerm(fieldId, transform + "[" + Integer.parseInt(number) + "]");
    }
}
