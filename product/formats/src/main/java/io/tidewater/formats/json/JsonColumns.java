package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.ValueRules;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.Defaults;
import io.tidewater.formats.text.TextValues;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;

/** Appends JSON values to columns. Any primitive may also be a string that spells it, and a string column takes any value, as its JSON text. */
public final class JsonColumns {
    private final Budget budget;
    private final TextValues values;
    private final IdentityHashMap<ColumnBuilder, Members> nested = new IdentityHashMap<>();

    public JsonColumns(Budget budget, TextValues values) {
        this.budget = budget;
        this.values = values;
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

    /** The columns of a row or a struct, which are all of one length. */
    final class Members {
        private final ColumnNames known;
        private final ColumnBuilder[] columns;
        private final SerializedString[] names;
        private final Defaults defaults;

        /** The member that followed each one last time, and at the end the one that came first. Checking a guess is quick. */
        private final int[] successors;

        Members(List<Field> fields, IntFunction<ColumnBuilder> builders, Defaults defaults) {
            this.defaults = defaults;
            known = new ColumnNames(fields);
            columns = new ColumnBuilder[fields.size()];
            names = new SerializedString[fields.size()];
            successors = new int[fields.size() + 1];
            Arrays.setAll(columns, builders);
            Arrays.setAll(names, i -> new SerializedString(fields.get(i).name()));
        }

        /** Appends the object that the parser has just entered. */
        void append(JsonParser parser) throws IOException {
            int slot = columns[0].size();
            int given = 0;
            for (int member = next(parser, columns.length); member >= 0; member = next(parser, member), given++) {
                if (columns[member].size() > slot) {
                    throw ColumnNames.repeated(parser.currentName());
                }
                parser.nextToken();
                appendNamed(parser, columns[member]);
            }
            for (int i = 0; given < columns.length && i < columns.length; i++) {
                if (columns[i].size() == slot) {
                    appendMissing(columns[i]);
                }
            }
        }

        /** Moves to the next member's name, and gives its column, or -1 at the object's end. */
        private int next(JsonParser parser, int previous) throws IOException {
            while (!parser.nextFieldName(names[successors[previous]])) {
                if (parser.currentToken() != JsonToken.FIELD_NAME) {
                    return -1;
                }
                String name = parser.currentName();
                // A null loses nothing by having no column.
                if (known.has(name) || parser.nextToken() != JsonToken.VALUE_NULL) {
                    successors[previous] = known.indexOf(name);
                    break;
                }
            }
            return successors[previous];
        }

        private void appendMissing(ColumnBuilder out) {
            try {
                if (defaults.cover(out.field())) {
                    defaults.appendTo(out, budget);
                } else {
                    appendNull(out);
                }
            } catch (BadRowException e) {
                throw e.within(out.field().name());
            }
        }
    }

    /** Appends to the fields of a struct, or to the key and the value of a map. */
    private void appendMembers(JsonParser parser, ColumnBuilder out) throws IOException {
        nested.computeIfAbsent(out, _ -> new Members(out.field().type().children(), out::child, Defaults.NONE))
                .append(parser);
    }

    private void appendNull(ColumnBuilder out) {
        if (out.field().required()) {
            throw BadRowException.nullInRequired();
        }
        budget.appendNulls(out, 1);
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
        if (token == JsonToken.VALUE_NULL) {
            appendNull(out);
        } else if (!token.isScalarValue() || !appendPlain(parser, out)) {
            appendOther(parser, out);
        }
    }

    private boolean appendPlain(JsonParser parser, ColumnBuilder out) throws IOException {
        char[] text = parser.getTextCharacters();
        int from = parser.getTextOffset();
        // The number NaN is a null, where the word would be text.
        return (parser.currentToken() != JsonToken.VALUE_NUMBER_FLOAT || text[from] != 'N')
                && TextValues.appendPlain(text, from, from + parser.getTextLength(), out, budget);
    }

    private void appendOther(JsonParser parser, ColumnBuilder out) throws IOException {
        JsonToken token = parser.currentToken();
        Type type = out.field().type();
        if (token.isStructStart() && type.kind() == Type.Kind.STRING) {
            budget.spendSlots(1);
            out.appendString(textOfNested(parser));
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
            case Type.Struct _ -> appendMembers(parser, out);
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

    /** An object or an array without its spaces. Numbers keep their spelling. */
    private String textOfNested(JsonParser parser) throws IOException {
        var text = new StringWriter();
        try (JsonGenerator out = JsonInput.FACTORY.createGenerator(text)) {
            int depth = 0;
            do {
                JsonToken token = parser.currentToken();
                budget.spendBytes(parser.getTextLength() + 1L);
                if (token.isNumeric()) {
                    out.writeNumber(parser.getText());
                } else {
                    out.copyCurrentEvent(parser);
                }
                depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            } while (depth > 0 && parser.nextToken() != null);
        }
        return text.toString();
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
            appendMembers(parser, map);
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
        } else if (token.isNumeric()
                && !ValueRules.isNumber(kind)
                && kind != Type.Kind.STRING
                && !TextValues.isTime(out.field().type())) {
            out.append(parser.isNaN() ? (Object) parser.getDoubleValue() : parser.getDecimalValue());
        } else {
            appendText(parser.getText(), out);
        }
    }

    private void appendText(String text, ColumnBuilder out) {
        budget.spendBytes(text.length());
        values.append(text, out);
    }
}
