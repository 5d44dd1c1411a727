package io.tidewater.kafka;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tidewater.api.rows.BadRowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.components.Versioned;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.storage.Converter;
import org.jspecify.annotations.Nullable;

/**
 * A converter for connectors whose JSON has a schema. It takes the settings of Kafka's {@link JsonConverter}, which does the converting.
 *
 * <p>Kafka's converter drops the sign of a zero, and it or any transform may replace a null by its field's default. So this one first
 * spells such a record anew, with a schema that has no defaults left to put in.
 */
public final class ExactJsonConverter implements Converter, Versioned {
    static final String REPLACE_NULL = "replace.null.with.default";
    static final String SCHEMA = "schema.content";

    /** Kafka's converter writes these as strings, and reads them as zero. */
    static final List<String> NAMED_NUMBERS = List.of("NaN", "Infinity", "-Infinity");

    static final String HAD_DEFAULT = "tidewater.had.default";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The converter goes by way of a decimal, whose zero has no sign. This one rounds to a zero that has. */
    private static final JsonNumber NEGATIVE_ZERO = new JsonNumber("-1e-400", -0.0);

    private final JsonConverter converter = new JsonConverter();

    /** Is like the other, but takes each record's own schema. */
    private final JsonConverter ofEnvelopes = new JsonConverter();

    private @Nullable Object sharedSchema;
    private OriginalJson.Envelopes envelopes = new OriginalJson.Envelopes(null);
    private volatile Map.@Nullable Entry<Object, RawValue> lastSchema;
    private boolean hasSchemas;

    /** Whether Kafka's converter gives null for a member that is left out or null, rather than its default. */
    private boolean keepsNulls;

    /** Whether the connector asks for defaults in place of nulls. Kafka's converter puts them in unasked. */
    private boolean wantsDefaults;

    @Override
    public void configure(Map<String, ?> settings, boolean isKey) {
        converter.configure(settings, isKey);
        var others = new HashMap<>(settings);
        sharedSchema = OriginalJson.schemaOf(others.remove(SCHEMA));
        envelopes = new OriginalJson.Envelopes(sharedSchema);
        hasSchemas = !String.valueOf(settings.get("schemas.enable")).strip().equalsIgnoreCase("false");
        ofEnvelopes.configure(others, isKey);
        String replacesNulls = String.valueOf(settings.get(REPLACE_NULL)).strip();
        keepsNulls = replacesNulls.equalsIgnoreCase("false");
        wantsDefaults = replacesNulls.equalsIgnoreCase("true");
    }

    @Override
    public ConfigDef config() {
        return converter.config();
    }

    @Override
    public String version() {
        return TidewaterSinkConnector.VERSION;
    }

    @Override
    public SchemaAndValue toConnectData(String topic, byte[] bytes) {
        boolean mayDiffer = bytes != null && hasSchemas && (sharedSchema != null || mayBeNeededBy(bytes));
        Map<?, ?> envelope = mayDiffer ? envelopeOf(bytes) : null;
        if (envelope == null || envelope.get("schema") == null || envelope.get("payload") == null) {
            return converter.toConnectData(topic, bytes);
        }
        var spelling = new Spelling(keepsNulls, wantsDefaults);
        Object schema = envelope.get("schema");
        Object payload = spelling.of(schema, envelope.get("payload"), true);
        SchemaAndValue read = spelling.differs
                ? ofEnvelopes.toConnectData(
                        topic, bytesOf(Map.of("schema", textOf(schema), "payload", Objects.requireNonNull(payload))))
                : converter.toConnectData(topic, bytes);
        return new SchemaAndValue(read.schema(), withNamedNumbers(read.value(), payload));
    }

    @SuppressWarnings("ReferenceEquality") // The same text gives the same object.
    private RawValue textOf(Object schema) {
        Map.Entry<Object, RawValue> known = lastSchema;
        if (known == null || known.getKey() != schema) {
            Object exact = wantsDefaults ? schema : Objects.requireNonNull(withoutDefaults(schema));
            known = Map.entry(schema, new RawValue(new String(bytesOf(exact), StandardCharsets.UTF_8)));
            lastSchema = known;
        }
        return known.getValue();
    }

    @SuppressWarnings("unchecked") // Each element keeps its class.
    private static @Nullable Object withNamedNumbers(@Nullable Object value, @Nullable Object json) {
        if (json instanceof String name && NAMED_NUMBERS.contains(name)) {
            return value instanceof Float
                    ? (Object) Float.valueOf(name)
                    : value instanceof Double ? Double.valueOf(name) : value;
        } else if (value instanceof Struct struct && json instanceof Map<?, ?> members) {
            struct.schema().fields().forEach(field -> {
                Object plain = struct.getWithoutDefault(field.name());
                if (withNamedNumbers(plain, members.get(field.name())) instanceof Number number
                        && !number.equals(plain)) {
                    struct.put(field, number);
                }
            });
        } else if (value instanceof List<?> list && json instanceof List<?> elements) {
            for (int i = 0; i < list.size(); i++) {
                ((List<@Nullable Object>) list).set(i, withNamedNumbers(list.get(i), elements.get(i)));
            }
        } else if (value instanceof Map<?, ?> map && json instanceof Map<?, ?> entries) {
            ((Map<?, @Nullable Object>) map).replaceAll((key, inner) -> withNamedNumbers(inner, entries.get(key)));
        }
        return value;
    }

    /** Whether the producer gave the field a default, even one that this converter has taken out. */
    static boolean declaresDefault(Schema field) {
        return field.defaultValue() != null
                || (field.parameters() != null && field.parameters().containsKey(HAD_DEFAULT));
    }

    /** A quick look at an envelope, which spares most records a second parsing. */
    static boolean mayBeNeededBy(byte[] bytes) {
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        return text.contains("\"default\"")
                || text.contains("-0")
                || NAMED_NUMBERS.stream().anyMatch(text::contains);
    }

    /** Whether the record has a negative zero or, if nulls count, a null that has a default. */
    static boolean isNeededBy(Map<?, ?> envelope, boolean countsNulls) {
        var spelling = new Spelling(false, !countsNulls);
        var unused = spelling.of(envelope.get("schema"), envelope.get("payload"), true);
        return spelling.differs;
    }

    private @Nullable Map<?, ?> envelopeOf(byte[] bytes) {
        try {
            return envelopes.read(bytes);
        } catch (BadRowException refusedOnArrival) {
            return null;
        }
    }

    private static final class Spelling {
        private final boolean keepsNulls;
        private final boolean wantsDefaults;
        boolean differs;

        Spelling(boolean keepsNulls, boolean wantsDefaults) {
            this.keepsNulls = keepsNulls;
            this.wantsDefaults = wantsDefaults;
        }

        /** Writes out the defaults that are meant: for a member that is left out, and for a null that its field cannot hold. */
        @Nullable
        Object of(@Nullable Object declared, @Nullable Object value, boolean isGiven) {
            if (!(declared instanceof Map<?, ?> schema)) {
                return value;
            } else if (value == null) {
                boolean isMeant = keepsNulls || (isGiven && Boolean.TRUE.equals(schema.get("optional")));
                if (!isMeant && schema.get("default") != null) {
                    return of(schema, schema.get("default"), true);
                }
                differs = differs || (!wantsDefaults && !schema.equals(withoutDefaults(schema)));
                return null;
            } else if (value instanceof JsonNumber number && number.isNegativeZero()) {
                boolean hasSign = "float".equals(schema.get("type")) || "double".equals(schema.get("type"));
                differs |= hasSign;
                return hasSign ? NEGATIVE_ZERO : value;
            } else if (value instanceof Map<?, ?> members) {
                return ofMembers(schema, members);
            } else if (value instanceof List<?> elements) {
                return elements.stream()
                        .map(element -> ofElement(schema, element))
                        .toList();
            }
            return value;
        }

        private Map<?, ?> ofMembers(Map<?, ?> schema, Map<?, ?> members) {
            var spelt = new LinkedHashMap<@Nullable Object, @Nullable Object>();
            if (schema.get("fields") instanceof List<?> fields) {
                for (Object field : fields) {
                    Object name = field instanceof Map<?, ?> declared ? declared.get("field") : null;
                    spelt.put(name, of(field, members.get(name), members.containsKey(name)));
                }
            } else {
                members.forEach((key, inner) -> spelt.put(key, of(schema.get("values"), inner, true)));
            }
            return spelt;
        }

        /** A map whose keys are not strings comes as a list of pairs. */
        private @Nullable Object ofElement(Map<?, ?> schema, @Nullable Object element) {
            return "map".equals(schema.get("type")) && element instanceof List<?> pair && pair.size() == 2
                    ? Arrays.asList(
                            of(schema.get("keys"), pair.get(0), true), of(schema.get("values"), pair.get(1), true))
                    : of(schema.get("items"), element, true);
        }
    }

    private static @Nullable Object withoutDefaults(@Nullable Object declared) {
        if (declared instanceof List<?> fields) {
            var bare = new ArrayList<@Nullable Object>();
            fields.forEach(field -> bare.add(withoutDefaults(field)));
            return bare;
        } else if (declared instanceof Map<?, ?> schema) {
            var bare = new LinkedHashMap<@Nullable Object, @Nullable Object>(schema);
            if (bare.remove("default") != null) {
                var parameters = new LinkedHashMap<@Nullable Object, @Nullable Object>(
                        bare.get("parameters") instanceof Map<?, ?> own ? own : Map.of());
                parameters.put(HAD_DEFAULT, "true");
                bare.put("parameters", parameters);
            }
            bare.replaceAll((key, inner) -> "parameters".equals(key) ? inner : withoutDefaults(inner));
            return bare;
        }
        return declared;
    }

    private static byte[] bytesOf(Object json) {
        try {
            return JSON.writeValueAsBytes(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public byte[] fromConnectData(String topic, Schema schema, Object value) {
        return converter.fromConnectData(topic, schema, value);
    }
}
