package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.Reading;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Shows JSON rows to a {@link NewColumns}. In a request a string is text, since the next request may spell anything. The strings of
 * whole files are judged as {@code --like} judges them, so they may be times.
 */
public final class JsonNewColumns {
    private JsonNewColumns() {}

    public static void find(InputStream in, Schema table, int frameBytes, Reading reading, NewColumns columns)
            throws IOException {
        JsonInput input = new JsonInput(JsonInput.parserOf(
                in, table, Math.min(frameBytes, JsonInput.MOST_FRAME_BYTES), reading.withNotes(_ -> {})));
        try {
            boolean more = true;
            while (more) {
                more = input.nextRow(parser -> see(parser, columns));
            }
        } catch (BadRowException e) {
            throw e.atLine(input.line());
        }
    }

    private static void see(JsonParser parser, @Nullable NewColumns place) throws IOException {
        if (place == null) {
            parser.skipChildren();
            return;
        }
        switch (parser.currentToken()) {
            case START_OBJECT -> {
                boolean matters = place.seeObject();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    see(parser, matters ? place.member(name).orElse(null) : null);
                }
            }
            case START_ARRAY -> {
                NewColumns elements = place.seeList().orElse(null);
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    see(parser, elements);
                }
            }
            case VALUE_STRING -> place.seeString(parser.getText());
            case VALUE_TRUE, VALUE_FALSE -> place.see(true);
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
                if (parser.isNaN()) {
                    place.see(parser.getDoubleValue());
                } else {
                    place.seeNumber(parser.getText());
                }
            }
            default -> {}
        }
    }
}
