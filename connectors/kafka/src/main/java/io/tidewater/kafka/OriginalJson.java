package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Undoes what Kafka's converter does to JSON without a schema. It rounds fractions, wraps long integers, and reorders members. */
final class OriginalJson {
    /** It must take all that the converter does, or such records would pass for another format. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS)
            .build();

    private final byte[] bytes;
    private final List<JsonNumber> numbers = new ArrayList<>();
    private @Nullable Map<Object, SortedSet<JsonNumber>> byForm;
    private @Nullable String repeated;

    private OriginalJson(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Gives the values as the bytes have them, if those are JSON. */
    static Map<?, ?> restore(byte[] bytes, Map<?, ?> values) {
        var json = new OriginalJson(bytes);
        try {
            return json.restoreMembers(values, json.readAll(false));
        } catch (IOException anotherFormat) {
            return values;
        }
    }

    /**
     * Reads JSON that has a schema. That is most of each record, and seldom differs from the last one's, so it is parsed only when it
     * does.
     */
    static final class Envelopes {
        private static final String PAYLOAD = ",\"payload\":";

        /** The text before {@link #PAYLOAD}, and the schema that it holds. */
        private record Head(String text, Object schema) {}

        private final @Nullable Object sharedSchema;
        private volatile @Nullable Head last;

        Envelopes(@Nullable Object sharedSchema) {
            this.sharedSchema = sharedSchema;
        }

        /** Is null unless the bytes are JSON with a schema. */
        @Nullable
        Map<?, ?> read(byte[] bytes) {
            try {
                if (sharedSchema != null) {
                    return of(sharedSchema, new OriginalJson(bytes).readAll(false));
                }
                String text = new String(bytes, ISO_8859_1);
                Head head = last;
                if (head != null
                        && text.startsWith(head.text())
                        && text.startsWith(PAYLOAD, head.text().length())) {
                    Map<?, ?> rest = parse(
                            "{\"schema\":null" + text.substring(head.text().length()));
                    return rest == null ? null : of(head.schema(), rest.get("payload"));
                }
                // Spares binary formats an exception for each record.
                Map<?, ?> envelope = text.contains("\"payload\"") ? parse(text) : null;
                int end = text.indexOf(PAYLOAD);
                if (envelope != null && envelope.get("schema") != null && end > 0 && text.startsWith("{\"schema\":")) {
                    last = isWhole(text.substring(0, end))
                            ? new Head(text.substring(0, end), envelope.get("schema"))
                            : null;
                }
                return envelope;
            } catch (IOException anotherFormat) {
                return null;
            }
        }

        private static boolean isWhole(String head) {
            try {
                return parse(head + PAYLOAD + "null}") != null;
            } catch (IOException | BadRowException endsWithinAValue) {
                return false;
            }
        }

        private static @Nullable Map<?, ?> parse(String text) throws IOException {
            return (Map<?, ?>) new OriginalJson(text.getBytes(ISO_8859_1)).readAll(true);
        }

        private static Map<?, ?> of(Object schema, @Nullable Object payload) {
            var envelope = new HashMap<String, @Nullable Object>(Map.of("schema", schema));
            envelope.put("payload", payload);
            return envelope;
        }
    }

    /** Reads a converter's setting that holds a schema, if it is given. */
    static @Nullable Object schemaOf(@Nullable Object setting) {
        byte[] bytes = Objects.toString(setting, "").getBytes(StandardCharsets.UTF_8);
        try (JsonParser parser = FACTORY.createParser(bytes)) {
            return parser.nextToken() == null ? null : new OriginalJson(bytes).read(parser);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable Object readAll(boolean onlyEnvelope) throws IOException {
        try (JsonParser parser = FACTORY.createParser(bytes)) {
            Object original = parser.nextToken() == null ? null : read(parser);
            Map<?, ?> object = original instanceof Map<?, ?> members ? members : null;
            if (onlyEnvelope && (object == null || !object.keySet().equals(Set.of("schema", "payload")))) {
                return null;
            }
            if (repeated != null) {
                throw ColumnNames.repeated(repeated);
            }
            if (object != null && hasMore(parser)) {
                throw new BadRowException("more follows its JSON object. Send each row as a record of its own");
            }
            return original;
        }
    }

    private static boolean hasMore(JsonParser parser) {
        try {
            return parser.nextToken() != null;
        } catch (IOException garbage) {
            return true;
        }
    }

    private @Nullable Object read(JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.START_OBJECT) {
            var members = new LinkedHashMap<String, @Nullable Object>();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (members.containsKey(name)) {
                    repeated = name;
                }
                parser.nextToken();
                members.put(name, read(parser));
            }
            return members;
        } else if (token == JsonToken.START_ARRAY) {
            var elements = new ArrayList<@Nullable Object>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(read(parser));
            }
            return elements;
        } else if (token.isNumeric()) {
            var number = new JsonNumber(parser.getText(), spellingOf(parser), parser.getNumberValue());
            numbers.add(number);
            return number;
        } else if (token.isBoolean()) {
            return parser.getBooleanValue();
        }
        return token == JsonToken.VALUE_NULL ? null : parser.getText();
    }

    /** The parser leaves out leading zeros, which a string column keeps. */
    private String spellingOf(JsonParser parser) throws IOException {
        String text = parser.getText();
        int sign = text.startsWith("-") ? 1 : 0;
        int start = (int) parser.currentTokenLocation().getByteOffset();
        int end = start + sign;
        while (start >= 0 && end + 1 < bytes.length && bytes[end] == '0' && Character.isDigit(bytes[end + 1])) {
            end++;
        }
        return end == start + sign
                ? text
                : text.substring(0, sign) + "0".repeat(end - start - sign) + text.substring(sign);
    }

    private Map<?, ?> restoreMembers(Map<?, ?> values, @Nullable Object original) {
        Map<?, ?> originals = original instanceof Map<?, ?> map ? map : Collections.emptyMap();
        var members = new LinkedHashMap<@Nullable Object, @Nullable Object>(originals);
        members.keySet().retainAll(values.keySet());
        values.forEach((name, value) -> {
            try {
                members.put(name, restore(value, originals.get(name)));
            } catch (BadRowException bad) {
                throw bad.within(String.valueOf(name));
            }
        });
        return members;
    }

    private @Nullable Object restore(@Nullable Object value, @Nullable Object original) {
        if (value instanceof Map<?, ?> members) {
            return restoreMembers(members, original);
        } else if (value instanceof List<?> elements) {
            List<?> originals = original instanceof List<?> list ? list : List.of();
            var restored = new ArrayList<@Nullable Object>(elements.size());
            for (int i = 0; i < elements.size(); i++) {
                restored.add(restore(elements.get(i), i < originals.size() ? originals.get(i) : null));
            }
            return restored;
        } else if (original instanceof JsonNumber number && number.converted().equals(value)) {
            return number;
        } else if (original instanceof JsonNumber number
                && value instanceof String
                && number.forms().contains(value)) {
            return number.spelling();
        }
        return value == null || value.equals(original) ? value : findMoved(value);
    }

    /** A transform has moved this value, or made it. */
    private Object findMoved(Object value) {
        if (byForm == null) {
            byForm = new HashMap<>();
            for (JsonNumber number : numbers) {
                for (Object form : number.forms()) {
                    byForm.computeIfAbsent(form, first -> new TreeSet<>(Comparator.comparing(JsonNumber::spelling)))
                            .add(number);
                }
            }
        }
        SortedSet<JsonNumber> origins = byForm.getOrDefault(value, Collections.emptySortedSet());
        if (origins.size() == 1 && origins.first().converted().equals(value)) {
            return origins.first();
        }
        for (JsonNumber number : origins) {
            if (number.isChanged()) {
                throw new BadRowException("the converter changes " + number + ", and a transform hides whether " + value
                        + " came of that. Send such numbers as strings");
            }
        }
        // One of several spellings stays a double, which a string column refuses.
        return value;
    }
}
