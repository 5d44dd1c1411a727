package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The order in which maintenance writes a file's rows. Nulls count as least.
 *
 * @param id another for each order that a table is given, and 0 for none
 */
public record Sorting(int id, List<Key> keys) {
    public static final Sorting NONE = new Sorting(0, List.of());

    private static final int MOST_KEYS = 16;
    private static final Pattern DIRECTED = Pattern.compile("(.*\\S)\\s+(asc|desc)", Pattern.CASE_INSENSITIVE);

    public record Key(int fieldId, boolean descending) {}

    public Sorting {
        keys = List.copyOf(keys);
    }

    /** Reads terms such as {@code origin} and {@code at desc}. */
    static List<Key> parse(List<String> terms, Schema schema) {
        if (terms.size() > MOST_KEYS) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a table may be sorted by at most " + MOST_KEYS + " columns");
        }
        var keys = new LinkedHashMap<Integer, Key>();
        for (String term : terms) {
            Key key = parse(term.strip(), schema);
            if (keys.put(key.fieldId, key) != null) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "cannot sort by " + Lexer.show(term.strip()) + ": that column is named twice");
            }
        }
        return List.copyOf(keys.values());
    }

    private static Key parse(String term, Schema schema) {
        Matcher directed = DIRECTED.matcher(term);
        try {
            return schema.indexOf(term) < 0 && directed.matches()
                    ? new Key(
                            schema.primitiveColumn(directed.group(1)).id(),
                            directed.group(2).equalsIgnoreCase("desc"))
                    : new Key(schema.primitiveColumn(term).id(), false);
        } catch (TidewaterException e) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "cannot sort by " + Lexer.show(term) + ": " + e.getMessage(), e);
        }
    }

    Sorting forNewTable(Schema schema) {
        if (!keys.stream().allMatch(key -> schema.pathTo(key.fieldId).size() == 1)) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "a sort key has a field id that is no column's");
        }
        return keys.isEmpty() ? NONE : atRevision(0, parse(textIn(schema), schema));
    }

    static Sorting atRevision(int revision, List<Key> keys) {
        return new Sorting(revision + 1, keys);
    }

    public List<String> textIn(Schema schema) {
        return keys.stream()
                .map(key -> Lexer.quoteName(
                                schema.findField(key.fieldId).orElseThrow().name())
                        + (key.descending ? " desc" : ""))
                .toList();
    }
}
