package io.tidewater.api.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Schemas in the JSON form of the Iceberg specification. */
final class SchemaJson {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private SchemaJson() {}

    static JsonNode write(Type type) {
        if (type instanceof Type.ListOf list) {
            return writePart(NODES.objectNode().put("type", "list"), list.element());
        }
        if (type instanceof Type.MapOf map) {
            ObjectNode json = writePart(NODES.objectNode().put("type", "map"), map.key());
            json.remove("key-required");
            return writePart(json, map.value());
        }
        if (type instanceof Type.Struct struct) {
            ObjectNode json = NODES.objectNode().put("type", "struct");
            ArrayNode fields = json.putArray("fields");
            for (Field field : struct.fields()) {
                fields.addObject()
                        .put("id", field.id())
                        .put("name", field.name())
                        .put("required", field.required())
                        .set("type", write(field.type()));
            }
            return json;
        }
        return NODES.textNode(type.toString());
    }

    private static ObjectNode writePart(ObjectNode json, Field part) {
        json.put(part.name() + "-id", part.id()).set(part.name(), write(part.type()));
        return json.put(part.name() + "-required", part.required());
    }

    static List<Field> readFields(JsonNode struct, int depth) {
        List<Field> fields = new ArrayList<>();
        for (JsonNode field : member(struct, "fields", JsonNode::isArray)) {
            fields.add(new Field(
                    member(field, "id", JsonNode::isInt).intValue(),
                    member(field, "name", JsonNode::isTextual).textValue(),
                    read(field.path("type"), depth),
                    field.path("required").asBoolean()));
        }
        return fields;
    }

    private static Type read(JsonNode json, int depth) {
        SchemaRules.checkDepth(depth);
        if (json.isTextual()) {
            return Type.parse(json.textValue());
        }
        return switch (json.path("type").asText()) {
            case "list" -> new Type.ListOf(readPart(json, "element", depth + 1));
            case "map" -> new Type.MapOf(readPart(json, "key", depth + 1), readPart(json, "value", depth + 1));
            case "struct" -> new Type.Struct(readFields(json, depth + 1));
            default -> throw malformed("type");
        };
    }

    private static Field readPart(JsonNode json, String name, int depth) {
        return new Field(
                member(json, name + "-id", JsonNode::isInt).intValue(),
                name,
                read(json.path(name), depth),
                json.path(name + "-required").asBoolean());
    }

    private static JsonNode member(JsonNode json, String name, Predicate<JsonNode> wellFormed) {
        if (!wellFormed.test(json.path(name))) {
            throw malformed(name);
        }
        return json.path(name);
    }

    private static TidewaterException malformed(String member) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST,
                "the schema is not in Iceberg's JSON form: missing or invalid \"" + member + '"');
    }
}
