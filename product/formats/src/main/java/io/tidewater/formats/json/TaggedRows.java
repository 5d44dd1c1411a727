package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.rows.Times;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.Rejections;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads a program's own values, written so that none loses its class, and fits them as the Java client fits its
 * objects. The input is a JSON array of rows. Strings, booleans, null and objects stand for themselves. A number is a
 * double if it has a fraction or an exponent. An array starts with a tag: {@code ["list", 1, 2]}, {@code ["map", key,
 * value, ...]}, or a type's name and its text, as in {@code ["decimal", "19.99"]}.
 */
public final class TaggedRows {
    /** Roughly what a small object and the reference to it take. */
    private static final int OBJECT_BYTES = 48;

    private final JsonParser parser;
    private final Budget ofRow;

    private final long widestItem;

    private @Nullable BadRowException unreadable;

    private TaggedRows(JsonParser parser, Schema target, int limitBytes) {
        this.parser = parser;
        ofRow = new Budget(limitBytes);
        widestItem = Budget.widestItem(new Type.Struct(target.fields()));
    }

    public static RowBatch decode(
            byte[] bytes, Schema target, int limitBytes, Rounding rounding, Rejections rejections) {
        try (JsonParser parser = JsonInput.FACTORY.createParser(bytes)) {
            return new TaggedRows(parser, target, limitBytes)
                    .readAll(RowBatch.builder(target, rounding), new Budget(limitBytes), rejections);
        } catch (IOException e) {
            throw JsonInput.invalid(e);
        }
    }

    /** The columns that the rows have and the schema lacks. */
    public static Optional<Schema> newColumns(byte[] bytes, Schema schema, int limitBytes) {
        var columns = new NewColumns(schema);
        try (JsonParser parser = JsonInput.FACTORY.createParser(bytes)) {
            var rows = new TaggedRows(parser, schema, limitBytes);
            boolean array = parser.nextToken() == JsonToken.START_ARRAY;
            while (array && parser.nextToken() != JsonToken.END_ARRAY) {
                rows.ofRow.reset();
                rows.unreadable = null;
                Object row = rows.read(0);
                columns.see(rows.unreadable == null ? row : null);
            }
        } catch (IOException e) {
            throw JsonInput.invalid(e);
        }
        return columns.result();
    }

    /** One value on its own. */
    public static @Nullable Object value(String json) throws IOException {
        try (JsonParser parser = JsonInput.FACTORY.createParser(json)) {
            parser.nextToken();
            return new TaggedRows(parser, new Schema(List.of()), Integer.MAX_VALUE).read(0);
        }
    }

    private RowBatch readAll(RowBatchBuilder rows, Budget kept, Rejections rejections) throws IOException {
        if (parser.nextToken() != JsonToken.START_ARRAY) {
            throw new BadRowException("the rows must be a JSON array");
        }
        for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
            ofRow.reset();
            unreadable = null;
            Object row = read(0);
            try {
                add(row, rows);
            } catch (BadRowException e) {
                if (!rejections.reject(e.atRow(index))) {
                    break;
                }
            }
            kept.spendBytes(rows.sizeBytes() - kept.spent());
        }
        return rows.build();
    }

    @SuppressWarnings("unchecked") // A name of any class is matched by its text.
    private void add(@Nullable Object row, RowBatchBuilder rows) {
        if (!(row instanceof Map<?, ?>)) {
            throw new BadRowException("a row must give its values by column name");
        }
        if (unreadable != null) {
            throw unreadable;
        }
        rows.addRow((Map<String, ?>) row);
    }

    private @Nullable Object read(int depth) throws IOException {
        JsonToken token = parser.currentToken();
        ofRow.spendBytes(OBJECT_BYTES);
        if (depth > 1
                && (token == JsonToken.VALUE_NULL || token == JsonToken.VALUE_NUMBER_FLOAT || token.isStructStart())) {
            ofRow.spendSlots(widestItem);
        }
        return switch (token) {
            case VALUE_STRING -> parser.getText();
            case VALUE_NUMBER_INT -> parser.getNumberValue();
            case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            case START_OBJECT -> readNamed(depth + 1);
            case START_ARRAY -> readTagged(depth + 1);
            default -> null;
        };
    }

    private Object readNamed(int depth) throws IOException {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            boolean readable = unreadable == null;
            parser.nextToken();
            values.put(name, read(depth));
            if (readable && unreadable != null) {
                unreadable = unreadable.within(name);
            }
        }
        return values;
    }

    private Object readTagged(int depth) throws IOException {
        String tag = parser.nextTextValue();
        if (tag == null) {
            throw new BadRowException("an array must start with a tag");
        }
        List<@Nullable Object> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            items.add(read(depth));
        }
        try {
            return switch (tag) {
                case "list" -> items;
                case "map" -> pairs(items);
                default -> scalar(tag, items.size() == 1 ? String.valueOf(items.get(0)) : "");
            };
        } catch (BadRowException e) {
            // The rest of the row is still read, so that the next one can be.
            unreadable = unreadable == null ? e : unreadable;
            return items;
        }
    }

    private static Object pairs(List<@Nullable Object> items) {
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (int i = 0; i + 1 < items.size(); i += 2) {
            map.put(items.get(i), items.get(i + 1));
        }
        if (2 * map.size() != items.size()) {
            throw new BadRowException("a key appears twice");
        }
        return map;
    }

    private static Object scalar(String tag, String text) {
        try {
            return switch (tag) {
                case "decimal" -> ValueText.parse(Type.decimal(Type.Decimal.MAX_PRECISION, 0), text);
                case "float" -> ((Number) ValueText.parse(Type.FLOAT, text)).floatValue();
                case "binary" -> ValueText.parse(Type.BINARY, text);
                case "uuid" -> ValueText.parse(Type.UUID, text);
                case "date" -> LocalDate.parse(text);
                case "timestamp" -> LocalDateTime.parse(text);
                case "timestamptz" -> OffsetDateTime.parse(text).toInstant();
                case "timestamp with nanoseconds" ->
                    DateTimeFormatter.ISO_DATE_TIME.parseBest(text, Instant::from, LocalDateTime::from);
                default -> throw new BadRowException("no column holds the " + tag + " " + Lexer.show(text));
            };
        } catch (DateTimeException e) {
            throw Times.outOfRange();
        }
    }
}
