package io.tidewater.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.JavaType;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.record.LogRecord;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A specimen is a stored object with every field and every kind of record filled in, which no real cluster would give.
 * Its values follow from their paths and mean nothing. {@code scripts/write-fixture} runs this class, whose name keeps it
 * out of the ordinary tests.
 */
class WriteSpecimens {
    private static final List<JsonSubTypes.Type> RECORDS =
            List.of(LogRecord.class.getAnnotation(JsonSubTypes.class).value());

    @Test
    void writeThoseOfThisFormatVersionAndListTheirFields() throws IOException {
        for (StoredKind kind : StoredKind.ALL) {
            Path file = fileOf(kind, Levels.NEWEST);
            Files.createDirectories(file.getParent());
            Files.write(
                    file,
                    kind.envelope()
                            .write(Cbor.MAPPER.readValue(cborOf(kind, Levels.NEWEST), kind.type()), Levels.NEWEST));
        }
        Files.write(StoredNamesTest.RELEASED, new StoredNamesTest().storedFields());
    }

    static Path fileOf(StoredKind kind, int level) {
        return folderOf(level).resolve(kind.name());
    }

    static Path folderOf(int level) {
        return StoredNamesTest.RELEASED.resolveSibling("specimens-" + level);
    }

    /** Leaves out the records and fields that were added after the level. */
    static byte[] cborOf(StoredKind kind, int level) throws IOException {
        return Cbor.MAPPER.writeValueAsBytes(valueAt(kind.name(), Cbor.MAPPER.constructType(kind.type()), level));
    }

    private static Object valueAt(String path, JavaType type, int level) {
        Class<?> raw = type.getRawClass();
        if (type.isCollectionLikeType()) {
            return type.getContentType().hasRawClass(LogRecord.class)
                    ? RECORDS.stream()
                            .filter(kind -> isIn(level, kind.value()))
                            .map(kind ->
                                    valueAt(path + "." + kind.name(), Cbor.MAPPER.constructType(kind.value()), level))
                            .toList()
                    : List.of(valueAt(path, type.getContentType(), level));
        } else if (raw == int.class || raw == Integer.class) {
            return path.hashCode() & Integer.MAX_VALUE;
        } else if (raw == long.class || raw == Long.class) {
            return Long.MAX_VALUE / 2 + path.hashCode();
        } else if (raw == boolean.class || raw == Boolean.class) {
            return true;
        } else if (raw == String.class) {
            return path;
        } else if (raw == byte[].class || raw == ByteBuffer.class) {
            return path.getBytes(UTF_8);
        } else if (raw == TableName.class) {
            return "web.clicks";
        } else if (raw == Schema.class) {
            return Schema.parse("id long not null, tags map<string, list<struct<price decimal(9,2)>>>");
        }
        return recordAt(path, type, level);
    }

    private static boolean isIn(int level, AnnotatedElement recordOrField) {
        Since since = recordOrField.getAnnotation(Since.class);
        return since == null || since.value() <= level;
    }

    private static Object recordAt(String path, JavaType type, int level) {
        var described = Cbor.MAPPER.getSerializationConfig().introspect(type);
        var fields = new LinkedHashMap<String, Object>();
        for (var field : described.findProperties()) {
            if (Stream.ofNullable(type.getRawClass().getRecordComponents())
                    .flatMap(Arrays::stream)
                    .filter(component -> component.getName().equals(field.getInternalName()))
                    .allMatch(component -> isIn(level, component))) {
                fields.put(field.getName(), valueAt(path + "." + field.getName(), field.getPrimaryType(), level));
            }
        }
        Object value = described.findExpectedFormat().getShape() == JsonFormat.Shape.ARRAY ? fields.values() : fields;
        return RECORDS.stream()
                .filter(kind -> type.hasRawClass(kind.value()))
                .<Object>map(kind -> List.of(kind.name(), value))
                .findFirst()
                .orElse(value);
    }
}
