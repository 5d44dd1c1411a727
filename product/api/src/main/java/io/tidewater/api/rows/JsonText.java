package io.tidewater.api.rows;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tidewater.api.Limits;
import io.tidewater.api.schema.Type;
import java.io.IOException;
import java.io.StringWriter;
import java.time.temporal.Temporal;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A program's list or named values as compact JSON, which is how a string column holds them. */
final class JsonText {
    private static final JsonFactory FACTORY = new JsonFactory();

    private final StringWriter text = new StringWriter();

    private JsonText() {}

    static String of(Object value) {
        JsonText json = new JsonText();
        try (JsonGenerator out = FACTORY.createGenerator(json.text)) {
            json.write(value, out);
        } catch (IOException e) {
            throw new BadRowException("the value is nested too deep to be stored as JSON text");
        }
        return json.text.toString();
    }

    private void write(@Nullable Object value, JsonGenerator out) throws IOException {
        if (text.getBuffer().length() > Limits.MAX_BATCH_BYTES) {
            throw new BadRowException("as JSON text the value is over " + (Limits.MAX_BATCH_BYTES >> 20) + " MiB");
        }
        if (value == null) {
            out.writeNull();
        } else if (value instanceof Map<?, ?> named) {
            out.writeStartObject();
            for (Map.Entry<?, ?> entry : named.entrySet()) {
                out.writeFieldName(textOf(entry.getKey()));
                write(entry.getValue(), out);
            }
            out.writeEndObject();
        } else if (value instanceof Collection<?> items) {
            out.writeStartArray();
            for (Object item : items) {
                write(item, out);
            }
            out.writeEndArray();
        } else if (isJsonNumber(value) || value instanceof Boolean) {
            out.writeRawValue(value.toString());
        } else {
            out.writeString(textOf(value));
        }
    }

    /** JSON has no NaN or infinity, so those are written as strings, as in a scan. */
    private static boolean isJsonNumber(Object value) {
        if (value instanceof Number number) {
            boolean isFloating = number instanceof Double || number instanceof Float;
            return !isFloating || Double.isFinite(number.doubleValue());
        }
        return false;
    }

    private static String textOf(@Nullable Object value) {
        if (value instanceof byte[] bytes) {
            return Base64.getEncoder().encodeToString(bytes);
        }
        if (value instanceof CharSequence
                || value instanceof Number
                || value instanceof Boolean
                || value instanceof Temporal
                || value instanceof UUID) {
            return value.toString();
        }
        throw new BadRowException(
                "expected " + Type.STRING + ", found " + (value == null ? "a null key" : ValueRules.describe(value)));
    }
}
