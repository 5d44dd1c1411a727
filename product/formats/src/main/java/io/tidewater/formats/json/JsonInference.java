package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.TypeGuess;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Reading;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the schema of JSON rows. Objects become structs, with fields in order of first appearance. Values of mixed shape become text. */
public final class JsonInference {
    private int shapes;

    private JsonInference() {}

    public static Schema infer(InputStream in, Reading reading) throws IOException {
        Shape row = new JsonInference().new Shape("");
        JsonInput input = new JsonInput(JsonInput.parserOf(in, null, JsonInput.MOST_FRAME_BYTES, reading));
        try {
            boolean more = true;
            while (more) {
                more = input.nextRow(row::see);
            }
        } catch (BadRowException e) {
            throw e.atLine(input.line());
        }
        if (row.members.isEmpty()) {
            throw new BadRowException("the input has no values to take columns from");
        }
        row.members.forEach(member -> member.explain(member.name, reading.notes()));
        return Schema.of(row.type().children());
    }

    /** Everything that has been seen at one path. */
    private final class Shape {
        private final String name;
        private final TypeGuess scalar = new TypeGuess();
        private final List<Shape> members = new ArrayList<>();
        private final Map<String, Shape> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        private @Nullable Shape element;
        private boolean object;
        private boolean quoted;

        /** Why values that were not written as text must be held as text. */
        private @Nullable String cause;

        Shape(String name) {
            this.name = name;
            if (shapes++ > Limits.MAX_COLUMNS) {
                throw new BadRowException("the rows have over " + Limits.MAX_COLUMNS
                        + " different keys: if some keys are data, declare that column as a map");
            }
        }

        void see(JsonParser parser) throws IOException {
            if (cause != null) {
                parser.skipChildren();
                return;
            }
            boolean wasText = scalar.isText();
            quoted |= parser.currentToken() == JsonToken.VALUE_STRING;
            switch (parser.currentToken()) {
                case VALUE_NULL -> {}
                case VALUE_STRING -> scalar.seeQuoted(parser.getText());
                case VALUE_NUMBER_FLOAT -> scalar.seeNumber(parser.getText());
                case START_OBJECT -> seeObject(parser);
                case START_ARRAY -> {
                    element = element == null ? new Shape("element") : element;
                    while (parser.nextToken() != JsonToken.END_ARRAY) {
                        element.see(parser);
                    }
                }
                default -> scalar.see(parser.getText());
            }
            if ((object ? 1 : 0) + (element == null ? 0 : 1) + (scalar.isEmpty() ? 0 : 1) > 1) {
                cause = "its values mix objects, arrays and single values, as on line "
                        + parser.currentLocation().getLineNr() + ". Objects and arrays are stored as JSON";
            } else if (!wasText && scalar.isText() && !quoted) {
                cause = "no other type keeps " + Lexer.show(parser.getText()) + ", on line "
                        + parser.currentLocation().getLineNr() + ", and the values before it";
            }
        }

        void explain(String path, Consumer<String> notes) {
            if (cause != null) {
                notes.accept("column " + Lexer.show(path) + " is text: " + cause);
            } else if (element != null) {
                element.explain(path + ".element", notes);
            } else {
                members.forEach(member -> member.explain(path + "." + member.name, notes));
            }
        }

        private void seeObject(JsonParser parser) throws IOException {
            object = true;
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                Shape member = byName.computeIfAbsent(key.strip(), this::addMember);
                parser.nextToken();
                try {
                    member.see(parser);
                } catch (BadRowException e) {
                    throw e.within(key);
                }
            }
        }

        private Shape addMember(String key) {
            members.add(new Shape(key));
            return members.getLast();
        }

        Type type() {
            if (cause != null) {
                return Type.STRING;
            }
            if (element != null) {
                return Type.list(element.type());
            }
            if (!object) {
                return scalar.type();
            }
            return members.isEmpty()
                    ? Type.map(Type.STRING, Type.STRING)
                    : new Type.Struct(members.stream()
                            .map(member -> Field.optional(member.name, member.type()))
                            .toList());
        }
    }
}
