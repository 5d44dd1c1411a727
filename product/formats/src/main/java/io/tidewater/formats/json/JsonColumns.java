package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.ColumnNames;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;

/** Appends JSON values to columns. Any primitive may also be a string that spells it. */
public final class JsonColumns {
    private final Budget budget;
    private final IdentityHashMap<List<Field>, ColumnNames> names = new IdentityHashMap<>();

    public JsonColumns(Budget budget) {
        this.budget = budget;
    }

    /** Appends the one value that the text holds. */
    public void append(String json, ColumnBuilder out) {
        try (JsonParser parser = JsonInput.FACTORY.createParser(json)) {
            parser.nextToken();
            appendValue(parser, out);
            if (parser.nextToken() != null) {
                throw new BadRowException("more follows the JSON value");
            }
        } catch (IOException e) {
            throw JsonInput.invalid(e);
        }
    }

    /** Appends the object that the parser has just entered, to columns that are all of one length. */
    void appendObject(JsonParser parser, List<Field> fields, IntFunction<ColumnBuilder> columns) throws IOException {
        ColumnNames known = names.computeIfAbsent(fields, ColumnNames::new);
        int slot = columns.apply(0).size();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            ColumnBuilder column = columns.apply(known.indexOf(name));
            if (column.size() > slot) {
                throw ColumnNames.repeated(name);
            }
            parser.nextToken();
            appendNamed(parser, column);
        }
        for (int i = 0; i < fields.size(); i++) {
            if (columns.apply(i).size() == slot) {
                if (fields.get(i).required()) {
                    throw BadRowException.nullInRequired().within(fields.get(i).name());
                }
                budget.appendNulls(columns.apply(i), 1);
            }
        }
    }

    private void appendNamed(JsonParser parser, ColumnBuilder out) throws IOException {
        try {
            appendValue(parser, out);
        } catch (BadRowException e) {
            throw e.within(out.field().name());
        }
    }

    private void appendValue(JsonParser parser, ColumnBuilder out) throws IOException {
        JsonToken token = parser.currentToken();
        Type type = out.field().type();
        if (token == JsonToken.VALUE_NULL) {
            if (out.field().required()) {
                throw BadRowException.nullInRequired();
            }
            budget.appendNulls(out, 1);
            return;
        }
        if (!fits(token, type)) {
            String found = token.isScalarValue()
                    ? "a single value"
                    : token == JsonToken.START_ARRAY ? "an array" : "an object";
            throw new BadRowException("expected " + type + ", found " + found);
        }
        budget.spendSlots(1);
        switch (type) {
            case Type.Primitive _ -> appendText(parser.getText(), out);
            case Type.Struct struct -> appendObject(parser, struct.fields(), out::child);
            case Type.ListOf _ -> {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    appendNamed(parser, out.child(0));
                }
            }
            case Type.MapOf _ -> {
                for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                    budget.spendSlots(1);
                    appendText(key, out.child(0));
                    parser.nextToken();
                    appendNamed(parser, out.child(1));
                }
            }
        }
        if (type.isNested()) {
            out.endValue();
        }
    }

    private static boolean fits(JsonToken token, Type type) {
        return switch (type) {
            case Type.Primitive _ -> token.isScalarValue();
            case Type.ListOf _ -> token == JsonToken.START_ARRAY;
            case Type.MapOf _, Type.Struct _ -> token == JsonToken.START_OBJECT;
        };
    }

    private void appendText(String text, ColumnBuilder out) {
        budget.spendBytes(text.length());
        out.append(ValueText.parse(out.field().type(), text));
    }
}
