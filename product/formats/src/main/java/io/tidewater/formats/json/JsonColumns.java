package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.ValueRules;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Budget;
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
        if (token == JsonToken.VALUE_NUMBER_FLOAT && parser.getTextCharacters()[parser.getTextOffset()] == 'N') {
            budget.spendSlots(Budget.slotsPerNull(type));
            out.append(Double.NaN);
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
            case Type.Primitive _ -> appendScalar(parser, out);
            case Type.Struct struct -> appendObject(parser, struct.fields(), out::child);
            case Type.ListOf _ -> {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    appendNamed(parser, out.child(0));
                }
            }
            case Type.MapOf _
            when token == JsonToken.START_ARRAY -> {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    appendEntry(parser, out);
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
            case Type.MapOf _ -> token.isStructStart();
            case Type.Struct _ -> token == JsonToken.START_OBJECT;
        };
    }

    /** An entry as Polars writes it, with a key and a value by name, or as pandas does, in a pair. */
    private void appendEntry(JsonParser parser, ColumnBuilder map) throws IOException {
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            appendObject(parser, map.field().type().children(), map::child);
            return;
        }
        boolean pair = parser.currentToken() == JsonToken.START_ARRAY;
        int parts = 0;
        while (pair && parser.nextToken() != JsonToken.END_ARRAY && parts++ < 2) {
            appendNamed(parser, map.child(parts - 1));
        }
        if (parts != 2) {
            throw new BadRowException("expected a key and a value in each item");
        }
    }

    /** A number is read from its digits, so that nothing is rounded on the way, and a string column keeps them. */
    private void appendScalar(JsonParser parser, ColumnBuilder out) throws IOException {
        JsonToken token = parser.currentToken();
        Type.Kind kind = out.field().type().kind();
        if (token.isBoolean()) {
            out.append(parser.getBooleanValue());
        } else if (token.isNumeric() && !ValueRules.isNumber(kind) && kind != Type.Kind.STRING) {
            out.append(parser.isNaN() ? (Object) parser.getDoubleValue() : parser.getDecimalValue());
        } else {
            appendText(parser.getText(), out);
        }
    }

    private void appendText(String text, ColumnBuilder out) {
        budget.spendBytes(text.length());
        out.append(ValueText.parse(out.field().type(), text));
    }
}
