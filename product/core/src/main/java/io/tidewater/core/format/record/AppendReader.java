package io.tidewater.core.format.record;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import io.tidewater.api.table.TableName;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads an append's array field by field. A standby reads every one, and by reflection that takes two or three times as long. */
final class AppendReader extends JsonDeserializer<LogRecord.Append> {
    @Override
    public LogRecord.Append deserialize(JsonParser in, DeserializationContext context) throws IOException {
        next(in, JsonToken.START_ARRAY);
        var tablet = new TabletRef(
                TableName.parse(text(in)), optionalText(in), number(in).getIntValue());
        next(in, JsonToken.END_ARRAY);
        String stream = text(in);
        long token = number(in).getLongValue();
        long offset = number(in).getLongValue();
        long sequence = number(in).getLongValue();
        int schemaId = number(in).getIntValue();
        String cursor = optionalText(in);
        int rows = number(in).getIntValue();
        byte[] batch = next(in, JsonToken.VALUE_EMBEDDED_OBJECT).getBinaryValue();
        SavedDigest digest = null;
        boolean commit = false;
        Long keyUntilMillis = null;
        // Before format 3 the batch was the last item.
        if (in.nextToken() != JsonToken.END_ARRAY) {
            digest = in.hasToken(JsonToken.VALUE_NULL) ? null : digest(in);
            in.nextToken();
            commit = in.getBooleanValue();
            if (in.nextToken() != JsonToken.VALUE_NULL) {
                keyUntilMillis = require(in, JsonToken.VALUE_NUMBER_INT).getLongValue();
            }
            next(in, JsonToken.END_ARRAY);
        }
        return new LogRecord.Append(
                tablet, stream, token, offset, sequence, schemaId, cursor, rows, batch, digest, commit, keyUntilMillis);
    }

    private static SavedDigest digest(JsonParser in) throws IOException {
        require(in, JsonToken.START_ARRAY);
        var digest = new SavedDigest(
                number(in).getLongValue(), number(in).getLongValue(), number(in).getLongValue());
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
