package io.tidewater.kafka;

import static io.tidewater.api.table.PrimaryKey.DELETE_COLUMN;

import io.tidewater.api.rows.BadRowException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Makes a row of each record, as the setting {@value SinkSettings#ENVELOPE} says. */
final class Envelope {
    enum Kind {
        /** The value is the row. */
        NONE,
        /** The record's key is the row's, and a tombstone deletes it. */
        UPSERT,
        /** The same, but the value is a change event, with the row inside it. */
        DEBEZIUM
    }

    private final Kind kind;
    private final List<String> keyColumns;
    private final Conversion conversion;

    Envelope(SinkSettings settings) {
        kind = settings.envelope();
        keyColumns = settings.keyColumns();
        conversion = new Conversion(settings);
    }

    boolean ignores(SinkRecord record) {
        return kind == Kind.NONE && record.value() == null;
    }

    Row open(SinkRecord record) {
        if (record.value() == null) {
            return keyed(record, null, null);
        } else if (kind == Kind.DEBEZIUM) {
            Struct event = Debezium.eventIn(record);
            conversion.check(record, bytesOf(record));
            return "t".equals(event.get("op"))
                    ? new Row(record, Debezium.TRUNCATION, Map.of(), List.of())
                    : keyed(record, event.schema().field("after").schema(), Debezium.rowAfter(event));
        }
        Map<String, ?> values = valuesOf(record);
        return kind == Kind.NONE
                ? new Row(record, record.valueSchema(), values, keyColumns)
                : keyed(record, record.valueSchema(), values);
    }

    @SuppressWarnings("unchecked") // The client reads any other key as its text.
    private Map<String, ?> valuesOf(SinkRecord record) {
        if (!(ConnectTypes.valueOf(record.valueSchema(), record.value()) instanceof Map<?, ?> values)) {
            throw new BadRowException("a row needs a struct or a JSON object, and value.converter gave a "
                    + record.value().getClass().getSimpleName());
        }
        byte[] bytes = bytesOf(record);
        if (record.valueSchema() != null) {
            conversion.check(record, bytes);
        } else if (bytes != null) {
            return (Map<String, ?>) OriginalJson.restore(bytes, values);
        }
        return (Map<String, ?>) values;
    }

    private static byte @Nullable [] bytesOf(SinkRecord record) {
        return (byte[]) Originals.of(record).map(ConsumerRecord::value).orElse(null);
    }

    /** Joins the record's key to the values, or deletes that key if there are none. */
    private Row keyed(SinkRecord record, @Nullable Schema schema, @Nullable Map<String, ?> given) {
        Map<String, ?> key = keyOf(record);
        var values = new LinkedHashMap<String, @Nullable Object>(given == null ? Map.of(DELETE_COLUMN, true) : given);
        key.forEach((name, own) -> {
            Object other = values.putIfAbsent(name, own);
            // A tombstone would then delete another row than this one.
            if (other != null && !isSame(own, other)) {
                throw new BadRowException("the record's key has " + own + " here, and its value " + other).within(name);
            }
        });
        boolean isTyped = schema != null || (given == null && record.key() instanceof Struct);
        return new Row(record, isTyped ? withKey(schema, record, key) : null, values, List.copyOf(key.keySet()));
    }

    /** A decimal of variable scale is a struct that holds bytes, which a map's own comparison takes by identity. */
    private static boolean isSame(@Nullable Object one, @Nullable Object other) {
        if (one instanceof Map<?, ?> members && other instanceof Map<?, ?> others) {
            return members.keySet().equals(others.keySet())
                    && members.keySet().stream().allMatch(name -> isSame(members.get(name), others.get(name)));
        }
        return Objects.deepEquals(one, other) || String.valueOf(one).equals(String.valueOf(other));
    }

    @SuppressWarnings("unchecked") // As for values.
    private Map<String, ?> keyOf(SinkRecord record) {
        Object key = ConnectTypes.valueOf(record.keySchema(), record.key());
        if (kind == Kind.DEBEZIUM && !(record.key() instanceof Struct)) {
            throw new BadRowException(
                    key == null
                            ? "it has no key, so the sink cannot tell which row it changes. Give the source table a"
                                    + " primary key, or name unique columns in Debezium's message.key.columns"
                            : "its key has no schema. Set key.converter, here and in Debezium, to one with schemas");
        } else if (key instanceof Map<?, ?> fields && !fields.isEmpty()) {
            byte[] bytes =
                    (byte[]) Originals.of(record).map(ConsumerRecord::key).orElse(null);
            return (Map<String, ?>)
                    (record.keySchema() == null && bytes != null ? OriginalJson.restore(bytes, fields) : fields);
        } else if (key == null || keyColumns.size() != 1) {
            throw new BadRowException(
                    key == null
                            ? "it has no key"
                            : "its key is a single value, so name that value's column in " + SinkSettings.KEY);
        }
        return Collections.singletonMap(keyColumns.get(0), key);
    }

    /** The value's schema, with the key's fields that it lacks. */
    private static Schema withKey(@Nullable Schema schema, SinkRecord record, Map<String, ?> key) {
        if (schema != null && key.keySet().stream().allMatch(name -> schema.field(name) != null)) {
            return schema;
        }
        SchemaBuilder all = SchemaBuilder.struct();
        Schema declared = Objects.requireNonNullElse(record.keySchema(), Schema.STRING_SCHEMA);
        key.keySet().stream()
                .filter(name -> schema == null || schema.field(name) == null)
                .forEach(name -> all.field(
                        name,
                        record.key() instanceof Struct ? declared.field(name).schema() : declared));
        if (schema != null) {
            schema.fields().forEach(field -> all.field(field.name(), field.schema()));
        }
        return all.build();
    }
}
