package io.tidewater.formats.context;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.wire.Wire;
import io.tidewater.formats.batch.Extensions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.Map;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/**
 * Parquet has no type for a duration or a period. Writers store a bare number, and say what it counts in a schema of
 * their own in the footer. Loaded as a number it would have lost its unit, so it is refused.
 */
public final class FooterTypes {
    private int fieldsLeft = Limits.MAX_COLUMNS * 2;

    private FooterTypes() {}

    public static void check(Map<String, String> footer) {
        try {
            String arrow = footer.get("ARROW:schema");
            if (arrow != null) {
                new FooterTypes().checkArrow(Base64.getMimeDecoder().decode(arrow));
            }
            checkJson(Wire.JSON.readTree(footer.getOrDefault("org.apache.spark.sql.parquet.row.metadata", "{}")));
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new BadRowException("the schema that its writer put in the footer is damaged");
        }
    }

    private void checkArrow(byte[] message) {
        ByteBuffer bytes = ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
        // A length comes first, and since Arrow 0.15 a marker before it.
        bytes.position(bytes.getInt(0) == -1 ? 8 : 4);
        if (Message.getRootAsMessage(bytes).header(new Schema()) instanceof Schema schema) {
            for (int i = 0; i < schema.fieldsLength(); i++) {
                checkArrow(schema.fields(i), 0);
            }
        }
    }

    private void checkArrow(Field field, int depth) {
        if (--fieldsLeft < 0 || depth > Limits.MAX_NESTING * 2) {
            throw new IllegalArgumentException("flatbuffers may loop");
        }
        try {
            if (field.typeType() == Type.Duration || field.typeType() == Type.Interval) {
                throw refuse("a duration");
            }
            if (field.typeType() == Type.Int
                    && field.type(new Int()) instanceof Int type
                    && type.bitWidth() > Long.SIZE) {
                throw refuse("an integer of " + type.bitWidth() + " bits");
            }
            for (int i = 0; i < field.customMetadataLength(); i++) {
                if (Extensions.KEY.equals(field.customMetadata(i).key())) {
                    Extensions.misleading(field.customMetadata(i).value(), field)
                            .ifPresent(what -> {
                                throw refuse(what);
                            });
                }
            }

            for (int i = 0; i < field.childrenLength(); i++) {
                checkArrow(field.children(i), depth + 1);
            }
        } catch (BadRowException e) {
            throw e.within(String.valueOf(field.name()));
        }
    }

    /** Spark's form of a field or a type. */
    private static void checkJson(JsonNode node) {
        try {
            if (node.asText().startsWith("interval")) {
                throw refuse("a duration");
            }
            if (node.asText().equals("variant")) {
                throw refuse("a variant");
            }
            node.path("fields").forEach(FooterTypes::checkJson);
            for (String part : new String[] {"type", "elementType", "keyType", "valueType"}) {
                if (node.has(part)) {
                    checkJson(node.get(part));
                }
            }
        } catch (BadRowException e) {
            throw node.has("name") ? e.within(node.get("name").asText()) : e;
        }
    }

    private static BadRowException refuse(String what) {
        return new BadRowException("it is " + what + ", which tables cannot hold; save it as a string or a number");
    }
}
