package io.tidewater.kafka;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the converter and the transforms have not changed a record that has a schema. Many of them replace a null by its field's
 * default. That is the fault of the connector's settings and not of the record, so it stops the task whatever errors it tolerates.
 */
final class Conversion {
    private static final String CONVERTER = "value.converter";
    private static final String REPLACE_NULL = CONVERTER + "." + ExactJsonConverter.REPLACE_NULL;

    /** As Confluent's converters for Avro, Protobuf and JSON Schema name it. */
    private static final String IGNORE_DEFAULT = CONVERTER + ".ignore.default.for.nullables";

    private final boolean isNamed;
    private final boolean isExact;
    private final boolean mayReadEnvelopes;
    private final boolean hasTransforms;
    private final boolean keepsNulls;
    private final boolean acceptsDefaults;
    private final OriginalJson.Envelopes envelopes;

    /** The schema of all records, if the converter's settings have it. They then come without an envelope. */
    private final @Nullable Object sharedSchema;

    /** A sink cannot see the worker's converter, and Connect ignores a connector's settings for a converter that it does not name. */
    Conversion(SinkSettings settings) {
        isNamed = settings.states(CONVERTER);
        String name = String.valueOf(settings.originals().get(CONVERTER)).strip();
        isExact = name.matches("(io\\.tidewater\\.kafka\\.)?ExactJson(Converter)?");
        mayReadEnvelopes = !isNamed
                || (name.matches(".*Json(Converter)?") && !settings.isSetTo(CONVERTER + ".schemas.enable", "false"));
        hasTransforms = settings.hasTransforms();
        keepsNulls = isNamed && (settings.isSetTo(REPLACE_NULL, "false") || settings.isSetTo(IGNORE_DEFAULT, "true"));
        acceptsDefaults = settings.acceptsDefaults() || settings.isSetTo(REPLACE_NULL, "true");
        sharedSchema = isNamed && mayReadEnvelopes
                ? OriginalJson.schemaOf(settings.originals().get(CONVERTER + "." + ExactJsonConverter.SCHEMA))
                : null;
        envelopes = new OriginalJson.Envelopes(sharedSchema);
    }

    /** @param bytes the record's value as the broker sent it, if that is known */
    void check(SinkRecord record, byte @Nullable [] bytes) {
        Map<?, ?> envelope = mayReadEnvelopes && bytes != null ? envelopes.read(bytes) : null;
        if (envelope != null) {
            new DeclaredJson(sharedSchema != null, isExact).check(envelope.get("schema"), envelope.get("payload"));
            if (!isExact && (sharedSchema != null || ExactJsonConverter.mayBeNeededBy(Objects.requireNonNull(bytes)))) {
                boolean losesNulls = !acceptsDefaults
                        && (hasTransforms || findDoubtfulDefault(record).isPresent());
                if (ExactJsonConverter.isNeededBy(envelope, losesNulls)) {
                    throw stop(
                            record,
                            "Kafka's converter or a transform may have changed a null or -0.0. Set " + CONVERTER
                                    + " to " + ExactJsonConverter.class.getName() + " in the connector");
                }
            }
        } else if (!isNamed && bytes != null && bytes.length > 0 && bytes[0] == '{') {
            throw stop(
                    record,
                    "its JSON got a schema from the worker's converter, which the sink cannot check. Name " + CONVERTER
                            + " and its settings in the connector");
        } else if (!acceptsDefaults) {
            findDoubtfulDefault(record).ifPresent(field -> {
                throw stop(
                        record,
                        "its field " + field + " has its default, which may have replaced a null. Name "
                                + CONVERTER + " in the connector, and have it keep nulls, as with " + IGNORE_DEFAULT
                                + "=true."
                                + " If there are transforms, have each keep nulls too, and then set "
                                + SinkSettings.ACCEPT_DEFAULTS + " to true. That setting alone stores the defaults");
            });
        }
    }

    private Optional<String> findDoubtfulDefault(SinkRecord record) {
        return keepsNulls && !hasTransforms
                ? Optional.empty()
                : Optional.ofNullable(ConnectTypes.findDefault("", record.valueSchema(), record.value()));
    }

    private static ConnectException stop(SinkRecord record, String why) {
        return new ConnectException(DeadLetters.cannotStore(record, why));
    }
}
