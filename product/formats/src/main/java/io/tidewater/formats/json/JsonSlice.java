package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value in valid JSON that is held as text. Its parts are found as they are asked for, since a tree of them would take
 * many times the memory.
 *
 * @param name its key, if it is a member of an object
 */
@SuppressWarnings("ArrayRecordComponent") // Slices share one text, and are never compared.
record JsonSlice(String name, char[] text, int from, int to) {
    /** The members of an object or the items of an array, and then null. */
    interface Parts {
        @Nullable
        JsonSlice next() throws IOException;
    }

    boolean isObject() {
        return text[from] == '{';
    }

    boolean isArray() {
        return text[from] == '[';
    }

    Parts parts() throws IOException {
        JsonParser parser = JsonInput.FACTORY.createParser(text, from, to - from);
        parser.nextToken();
        return () -> {
            JsonToken token = parser.nextValue();
            if (token == null || token.isStructEnd()) {
                return null;
            }
            String key = isObject() ? parser.currentName() : "";
            int start = from + (int) parser.currentTokenLocation().getCharOffset();
            parser.skipChildren().finishToken();
            return new JsonSlice(
                    key, text, start, from + (int) parser.currentLocation().getCharOffset());
        };
    }

    List<JsonSlice> firstParts(int most) throws IOException {
        var first = new ArrayList<JsonSlice>();
        Parts parts = parts();
        for (JsonSlice part = parts.next(); part != null; part = first.size() < most ? parts.next() : null) {
            first.add(part);
        }
        return first;
    }

    /** A string's contents, or any other value as it is written. */
    String asText() throws IOException {
        try (JsonParser parser = JsonInput.FACTORY.createParser(text, from, to - from)) {
            return parser.nextToken() == JsonToken.VALUE_STRING ? parser.getText() : toString();
        }
    }

    @Override
    public String toString() {
        return new String(text, from, to - from);
    }
}
