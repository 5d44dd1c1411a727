package io.tidewater.scenarios.stored;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.Cbor;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.Identity;
import io.tidewater.core.format.TrashFate;
import io.tidewater.core.format.TrashList;
import io.tidewater.core.format.UsageDay;
import io.tidewater.core.format.backup.Change;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.MergeList;
import io.tidewater.core.format.snapshot.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The stored types are plain records of the format's own, which no change to the wire can touch. */
class FormatDocumentTest {
    private static final Map<Class<?>, String> LEAVES = Map.ofEntries(
            Map.entry(int.class, "int"),
            Map.entry(Integer.class, "int"),
            Map.entry(long.class, "int"),
            Map.entry(Long.class, "int"),
            Map.entry(double.class, "float"),
            Map.entry(boolean.class, "bool"),
            Map.entry(Boolean.class, "bool"),
            Map.entry(String.class, "text"),
            Map.entry(byte[].class, "bytes"),
            Map.entry(ByteBuffer.class, "bytes"),
            Map.entry(TableName.class, "text"),
            Map.entry(Schema.class, "schema"));

    private final Map<String, String> rules = new LinkedHashMap<>();

    @Test
    void theDocumentDefinesExactlyWhatIsStored() throws IOException {
        Stream.of(
                        ClusterFile.class,
                        Identity.class,
                        AddedBucket.class,
                        Heartbeat.class,
                        ClusterMap.class,
                        LogObject.class,
                        MergeList.class,
                        FileList.class,
                        IndexPart.class,
                        RunEntry.class,
                        Change.class,
                        UsageDay.class,
                        Snapshot.class,
                        TrashFate.class,
                        TrashList.class)
                .forEach(root -> nameOf(Cbor.MAPPER.constructType(root)));

        String definitions = Files.readString(Path.of("../../docs/format.cddl")).replaceAll(";.*", "");
        List<String> documented = Pattern.compile("\n(?=[a-z-]+ =)")
                .splitAsStream(definitions)
                .map(FormatDocumentTest::normalize)
                .filter(rule -> !rule.isEmpty() && !rule.startsWith("schema ="))
                .toList();

        assertThat(documented)
                .as("the rules of docs/format.cddl. After a release, a change needs a new format version")
                .containsExactlyInAnyOrderElementsOf(rules.entrySet().stream()
                        .map(rule -> normalize(rule.getKey() + " = " + rule.getValue()))
                        .toList());
    }

    private static String normalize(String rule) {
        return rule.replaceAll("\\s+", " ")
                .replaceAll("([\\[{]) ", "$1")
                .replaceAll(",? ([]}])", "$1")
                .strip();
    }

    private String nameOf(JavaType type) {
        Class<?> raw = type.getRawClass();
        if (LEAVES.containsKey(raw)) {
            return LEAVES.get(raw);
        }
        if (type.isCollectionLikeType()) {
            return "[* " + nameOf(type.getContentType()) + "]";
        }
        assertThat(raw.getPackageName()).as("a stored type's package").startsWith(Cbor.class.getPackageName());
        String name = raw.getSimpleName()
                .replaceFirst("^Saved", "")
                .replaceAll("(?<=.)([A-Z])", "-$1")
                .toLowerCase(Locale.ROOT);
        rules.put(name, raw.isRecord() ? fieldsOf(type) : choicesOf(raw));
        return tagged(raw, name);
    }

    /** A member of a sealed type is stored with its tag, even in a field that can hold no other. */
    private static String tagged(Class<?> type, String name) {
        return Arrays.stream(LogRecord.class.getAnnotation(JsonSubTypes.class).value())
                .filter(choice -> choice.value() == type)
                .map(choice -> "[\"%s\", %s]".formatted(choice.name(), name))
                .findFirst()
                .orElse(name);
    }

    private String choicesOf(Class<?> sealed) {
        return Arrays.stream(sealed.getAnnotation(JsonSubTypes.class).value())
                .map(choice -> nameOf(Cbor.MAPPER.constructType(choice.value())))
                .collect(joining(" / "));
    }

    private String fieldsOf(JavaType record) {
        JsonFormat format = record.getRawClass().getAnnotation(JsonFormat.class);
        boolean array = format != null && format.shape() == JsonFormat.Shape.ARRAY;
        return Cbor.MAPPER.getSerializationConfig().introspect(record).findProperties().stream()
                .map(property -> {
                    String field = property.getName() + ": " + nameOf(property.getPrimaryType());
                    if (!isNullable(property)) {
                        return field;
                    }
                    return array ? field + " / null" : "? " + field;
                })
                .collect(joining(", ", array ? "[" : "{", array ? "]" : "}"));
    }

    private static boolean isNullable(BeanPropertyDefinition property) {
        return property.getGetter().getAnnotated().getAnnotatedReturnType().isAnnotationPresent(Nullable.class);
    }
}
