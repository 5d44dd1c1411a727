package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.connect.data.Schema;
import org.jspecify.annotations.Nullable;

/** Hashes all that a struct's schema says of its columns. It remembers the last schema, which the next event nearly always has. */
final class Fingerprint {
    private @Nullable Schema last;
    private String hash = "";

    String of(Schema struct) {
        if (!struct.equals(last)) {
            last = struct;
            byte[] text = membersOf(struct).toString().getBytes(UTF_8);
            hash = UUID.nameUUIDFromBytes(text).toString().substring(24);
        }
        return hash;
    }

    private static List<?> membersOf(Schema schema) {
        return switch (schema.type()) {
            case STRUCT ->
                schema.fields().stream()
                        .map(field -> List.of(field.name(), describe(field.schema())))
                        .toList();
            case ARRAY, MAP -> describe(schema.valueSchema());
            default -> List.of();
        };
    }

    private static List<?> describe(Schema schema) {
        var parameters = new TreeMap<>(Objects.requireNonNullElse(schema.parameters(), Map.of()));
        parameters.remove(ExactJsonConverter.HAD_DEFAULT);
        if ((schema.type() == Schema.Type.ARRAY ? schema.valueSchema() : schema).type() == Schema.Type.STRUCT) {
            // A numeric without a scale has one length in a snapshot, and another in the database's log.
            parameters.keySet().removeIf(name -> name.matches("__debezium.source.column.(length|scale)"));
        }
        return Arrays.asList(
                schema.type(),
                schema.name(),
                parameters,
                schema.isOptional(),
                ExactJsonConverter.declaresDefault(schema),
                membersOf(schema));
    }
}
