package io.tidewater.core.format.record;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import io.tidewater.api.table.TableName;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads an append's array field by field. An heir reads every one, and by reflection that takes two or three times as long. */
final class AppendReader extends JsonDeserializer<LogRecord.Append> {
    @Override
    public LogRecord.Append deserialize(JsonParser in, DeserializationContext context) throws IOException {
        next(in, JsonToken.START_ARRAY);
        var tablet = new TabletRef(
                TableName.parse(text(in)), optionalText(in), number(in).getIntValue());
        next(in, JsonToken.END_ARRAY);
        return new LogRecord.Append(
                tablet,
                text(in),
                number(in).getLongValue(),
                number(in).getLongValue(),
                number(in).getLongValue(),
                number(in).getIntValue(),
                optionalText(in),
                number(in).getIntValue(),
                next(in, JsonToken.VALUE_EMBEDDED_OBJECT).getBinaryValue(),
                lastDigest(in));
    }

    /** Reads to the append's end. Before format 3 the batch was its last item. */
    private static @Nullable SavedDigest lastDigest(JsonParser in) throws IOException {
        if (in.nextToken() == JsonToken.END_ARRAY) {
            return null;
        }
        SavedDigest digest = null;
        if (!in.hasToken(JsonToken.VALUE_NULL)) {
            require(in, JsonToken.START_ARRAY);
            digest = new SavedDigest(
                    number(in).getLongValue(),
                    number(in).getLongValue(),
                    number(in).getLongValue());
            next(in, JsonToken.END_ARRAY);
        }
        next(in, JsonToken.END_ARRAY);
        return digest;
    }

    private static JsonParser number(JsonParser in) throws IOException {
        return next(in, JsonToken.VALUE_NUMBER_INT);
    }

    private static String text(JsonParser in) throws IOException {
        return next(in, JsonToken.VALUE_STRING).getText();
    }

    private static @Nullable String optionalText(JsonParser in) throws IOException {
        return in.nextToken() == JsonToken.VALUE_NULL
                ? null
                : require(in, JsonToken.VALUE_STRING).getText();
    }

    private static JsonParser next(JsonParser in, JsonToken expected) throws IOException {
        in.nextToken();
        return require(in, expected);
    }

    private static JsonParser require(JsonParser in, JsonToken expected) throws IOException {
        if (!in.hasToken(expected)) {
            throw new IOException("an append has " + in.currentToken() + " in place of " + expected);
        }
        return in;
    }
}
