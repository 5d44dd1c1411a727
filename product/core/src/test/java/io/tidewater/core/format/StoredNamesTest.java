package io.tidewater.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stored names come from the code's, and docs/format.md can be changed along with those. What has been released cannot. */
class StoredNamesTest {
    static final Path RELEASED = Path.of("../../proof/fixtures/released-fields.txt");

    private final List<String> fields = new ArrayList<>();

    @Test
    void everyReleasedFieldKeepsItsPlaceItsNameAndItsType() throws IOException {
        assertThat(storedFields()).containsAll(Files.readAllLines(RELEASED));
    }

    List<String> storedFields() {
        StoredKind.ALL.forEach(kind -> walk(kind.name(), Cbor.MAPPER.constructType(kind.type())));
        return fields.stream().sorted().toList();
    }

    @Test
    void soDoesEveryKindOfEnvelope() {
        assertThat(Stream.of(
                        Envelope.CLUSTER,
                        Envelope.HEARTBEAT,
                        Envelope.LOG,
                        Envelope.SNAPSHOT,
                        Envelope.PACK_BLOCK,
                        Envelope.MERGE_LIST,
                        Envelope.TRASH,
                        Envelope.MAP,
                        Envelope.FILE_LIST,
                        Envelope.BACKUP,
                        Envelope.TRASH_FATE))
                .map(kind -> (char) kind.wrap(new byte[1])[2])
                .containsExactly('C', 'H', 'L', 'S', 'P', 'M', 'T', 'A', 'D', 'B', 'F');
    }

    @Test
    void andEveryKey() {
        ShardId shard = ShardId.parse("002ab", 4);
        var table = new TableDefinition(TableName.parse("web.clicks"), "id", 1, List.of(), List.of());

        assertThat(List.of(
                        Keys.CLUSTER,
                        AddedBucket.keyOf(3),
                        Keys.heartbeat("http://a:1"),
                        Keys.heartbeat(Keys.heartbeatsIn(2), "http://a:1"),
                        Keys.log(shard, 7),
                        Keys.snapshot(shard, 7),
                        Keys.mark(shard.name(), 7),
                        Keys.mark(Keys.spareMarksOfRoot(1, shard.name()), shard.name(), 7),
                        Keys.ended(1, shard, 7),
                        Keys.upload(Keys.uploadsOf(shard, 5), 7),
                        Keys.tombstone(shard, "id"),
                        Keys.trash(shard, 9, 5, 7),
                        TableFolders.of(table).stem(),
                        TableFolders.of(table.withFolderSalt(1)).stem()))
                .containsExactly(
                        "cluster",
                        "buckets/3",
                        "nodes/v3/aHR0cDovL2E6MQ",
                        "mirrors/2/nodes/v3/aHR0cDovL2E6MQ",
                        "shards/002ab/log/000000000007",
                        "shards/002ab/snapshots/000000000007",
                        "shards/002/marks/002ab/000000000007",
                        "mirrors/1/marks/002/002ab/000000000007",
                        "mirrors/1/ended/002/7",
                        "objects/002ab/5/000000000007-",
                        "dropped/002/b80bb774-0288-3da1-b201-890375a60c8f",
                        "trash/002/000000000000009-002ab-5-7",
                        "objects/tables/92c80680cfe2204a-",
                        "objects/tables/b0c557c31dbe76e8-");
    }

    /** Adds a line for each value, with the names and array indexes that lead to it. */
    private void walk(String path, JavaType type) {
        Class<?> raw = type.getRawClass();
        if (type.isCollectionLikeType()) {
            walk(path + ".*", type.getContentType());
        } else if (raw.isSealed() && raw.isAnnotationPresent(JsonSubTypes.class)) {
            for (JsonSubTypes.Type kind : raw.getAnnotation(JsonSubTypes.class).value()) {
                fields.add(path + "." + kind.name() + " record");
                walk(path + "." + kind.name(), Cbor.MAPPER.constructType(kind.value()));
            }
        } else if (raw.isRecord() && raw != TableName.class && raw != Schema.class) {
            var described = Cbor.MAPPER.getSerializationConfig().introspect(type);
            boolean array = described.findExpectedFormat().getShape() == JsonFormat.Shape.ARRAY;
            List<BeanPropertyDefinition> properties = described.findProperties();
            for (BeanPropertyDefinition property : properties) {
                walk(
                        path + "." + (array ? properties.indexOf(property) : property.getName()),
                        property.getPrimaryType());
            }
        } else {
            fields.add(path + " " + kindOf(raw));
        }
    }

    private static String kindOf(Class<?> value) {
        if (List.of(int.class, Integer.class, long.class, Long.class).contains(value)) {
            return "int";
        }
        return Map.of(
                        boolean.class,
                        "bool",
                        Boolean.class,
                        "bool",
                        String.class,
                        "text",
                        TableName.class,
                        "text",
                        byte[].class,
                        "bytes",
                        ByteBuffer.class,
                        "bytes",
                        Schema.class,
                        "schema")
                .getOrDefault(value, value.getSimpleName());
    }
}
