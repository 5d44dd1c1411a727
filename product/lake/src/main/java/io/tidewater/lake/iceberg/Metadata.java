package io.tidewater.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.Sorting;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.compat.DisputedPartitions;
import io.tidewater.lake.compat.RequiredFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg v2 metadata file. Iceberg's own builder is not used because it reads the wall clock, refuses a clock that
 * went backwards, and renumbers fields.
 *
 * @param snapshots oldest first, each the parent of the next
 */
public record Metadata(
        int formatVersion,
        String tableUuid,
        String location,
        long lastSequenceNumber,
        long lastUpdatedMs,
        int lastColumnId,
        int currentSchemaId,
        List<JsonNode> schemas,
        int defaultSpecId,
        List<JsonNode> partitionSpecs,
        int lastPartitionId,
        int defaultSortOrderId,
        List<SortOrder> sortOrders,
        Map<String, String> properties,
        long currentSnapshotId,
        Map<String, Ref> refs,
        List<Snapshot> snapshots,
        List<LogEntry> snapshotLog,
        List<JsonNode> metadataLog) {
    /** What Iceberg's Java library and earlier releases can parse. */
    public static final int LONGEST_STRING = 20_000_000;

    /** The property that only a table with a primary key has. */
    public static final String PRIMARY_KEY = "tidewater.primary-key";

    /** The property that holds the version's position. Formats 1 and 2 have none. */
    private static final String POSITION = "tidewater.position";

    private static final int FORMAT_VERSION = 2;
    private static final long NO_SNAPSHOT = -1;
    static final int FIRST_PARTITION_FIELD_ID = 1000;

    /** It reads strings of any length, since release 0.3 wrote some that are longer than they should be. */
    private static final ObjectMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(Integer.MAX_VALUE)
                            .build())
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
            .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
            .build();

    public record SortOrder(int orderId, List<JsonNode> fields) {}

    public record Ref(long snapshotId, String type) {}

    public record LogEntry(long timestampMs, long snapshotId) {}

    /** Metadata without a location, schemas or snapshots, to be given its schemas by {@link #next}. */
    public static Metadata blank(String tableId, TableSpecs specs) {
        PartitionSpec spec = specs.byId(0);
        return new Metadata(
                FORMAT_VERSION,
                tableId,
                "",
                0,
                0,
                0,
                0,
                List.of(),
                spec.specId(),
                List.of(tree(PartitionSpecParser.toJson(spec))),
                FIRST_PARTITION_FIELD_ID + spec.fields().size() - 1,
                0,
                List.of(new SortOrder(0, List.of())),
                // Tells outside engines that deleting files is not their business.
                Map.of("gc.enabled", "false"),
                NO_SNAPSHOT,
                Map.of(),
                List.of(),
                List.of(),
                List.of());
    }

    /**
     * The same table with these snapshots and with any schemas and spec that it has gained. The metadata log stays empty: the
     * file that this one replaces is deleted after the retention period, however long this one stays current.
     */
    public Metadata next(TableDefinition table, List<Snapshot> retained, List<Manifest> manifests, long timestampMs) {
        var addedSchemas = new ArrayList<JsonNode>();
        int highestColumnId = lastColumnId;
        for (int id = countOf(schemas); id <= table.schemaId(); id++) {
            var schema = IcebergSchemas.convert(id, table.schemas().get(id));
            addedSchemas.add(tree(SchemaParser.toJson(schema)));
            highestColumnId = Math.max(highestColumnId, schema.highestFieldId());
        }
        var log = new ArrayList<LogEntry>(retained.size());
        retained.forEach(snapshot -> log.add(snapshot.logEntry()));
        return with(
                followedBy(schemas, addedSchemas),
                followedBy(partitionSpecs, specsGained(table, manifests)),
                ordersOf(table.rules().sorting()),
                highestColumnId,
                retained,
                log,
                timestampMs);
    }

    private List<JsonNode> specsGained(TableDefinition table, List<Manifest> manifests) {
        var specs = new ArrayList<JsonNode>();
        if (manifests.stream().anyMatch(manifest -> manifest.partitionSpecId() == DisputedPartitions.SPEC_ID)
                && partitionSpecs.stream().noneMatch(spec -> idOf(spec) == DisputedPartitions.SPEC_ID)) {
            specs.add(tree(PartitionSpecParser.toJson(
                    DisputedPartitions.specIn(PartitionSpec.unpartitioned().schema()))));
        }
        if (table.rules().partitionings().stream().anyMatch(each -> each.specId() > defaultSpecId)) {
            PartitionSpecs.build(table).chosen().stream()
                    .filter(spec -> spec.specId() > defaultSpecId)
                    .forEach(spec -> specs.add(tree(PartitionSpecParser.toJson(spec))));
        }
        return specs;
    }

    /** With nothing to add, it is the same list, so that stored text stays unparsed. */
    private static List<JsonNode> followedBy(List<JsonNode> listed, List<JsonNode> added) {
        return added.isEmpty()
                ? listed
                : Stream.concat(listed.stream(), added.stream()).toList();
    }

    /** Schemas are numbered from 0 and the last is current, so this file's own need not be parsed to be counted. */
    private int countOf(List<JsonNode> allSchemas) {
        return allSchemas instanceof JsonList ? currentSchemaId + 1 : allSchemas.size();
    }

    /** Whether its schemas and specs are text from a stored file, which was read back when it was first written. */
    public boolean hasStoredShape() {
        return schemas instanceof JsonList && partitionSpecs instanceof JsonList;
    }

    /** No file's entry names an order, so earlier ones need not be listed, and their columns can be dropped. */
    private static List<SortOrder> ordersOf(Sorting sorting) {
        var unsorted = new SortOrder(0, List.of());
        return sorting.id() == 0
                ? List.of(unsorted)
                : List.of(
                        unsorted,
                        new SortOrder(
                                sorting.id(),
                                sorting.keys().stream()
                                        .<JsonNode>map(key -> JSON.createObjectNode()
                                                .put("transform", "identity")
                                                .put("source-id", key.fieldId())
                                                .put("direction", key.descending() ? "desc" : "asc")
                                                .put("null-order", key.descending() ? "nulls-last" : "nulls-first"))
                                        .toList()));
    }

    private static int idOf(JsonNode spec) {
        return spec.get("spec-id").asInt();
    }

    /**
     * Whatever the properties, the result also tells engines to rely only on counts. Spark would otherwise answer
     * {@code min} and {@code max} from bounds, which enclose a file's values but need not be among them.
     */
    public Metadata with(String otherLocation, Map<String, String> otherProperties) {
        var properties = new TreeMap<>(otherProperties);
        properties.put(TableProperties.DEFAULT_WRITE_METRICS_MODE, "counts");
        return with(tableUuid, otherLocation, properties);
    }

    /** The same metadata for another table. */
    public Metadata ofTable(String tableId) {
        return with(tableId, location, properties);
    }

    private Metadata with(String tableId, String otherLocation, Map<String, String> otherProperties) {
        return new Metadata(
                formatVersion,
                tableId,
                otherLocation,
                lastSequenceNumber,
                lastUpdatedMs,
                lastColumnId,
                currentSchemaId,
                schemas,
                defaultSpecId,
                partitionSpecs,
                lastPartitionId,
                defaultSortOrderId,
                sortOrders,
                otherProperties,
                currentSnapshotId,
                refs,
                snapshots,
                snapshotLog,
                metadataLog);
    }

    private Metadata with(
            List<JsonNode> allSchemas,
            List<JsonNode> specs,
            List<SortOrder> orders,
            int highestColumnId,
            List<Snapshot> retained,
            List<LogEntry> log,
            long timestampMs) {
        Snapshot current = retained.isEmpty() ? null : retained.getLast();
        int specId = defaultSpecId;
        int partitionId = lastPartitionId;
        if (!(specs instanceof JsonList)) {
            for (JsonNode spec : specs) {
                specId = idOf(spec) == DisputedPartitions.SPEC_ID ? specId : Math.max(specId, idOf(spec));
                for (JsonNode id : spec.findValues("field-id")) {
                    partitionId = Math.max(partitionId, id.asInt());
                }
            }
        }
        return new Metadata(
                formatVersion,
                tableUuid,
                location,
                current == null ? 0 : current.sequenceNumber(),
                timestampMs,
                highestColumnId,
                countOf(allSchemas) - 1,
                allSchemas,
                specId,
                specs,
                partitionId,
                orders.getLast().orderId(),
                orders,
                properties,
                current == null ? NO_SNAPSHOT : current.snapshotId(),
                current == null ? Map.of() : Map.of("main", new Ref(current.snapshotId(), "branch")),
                retained,
                log,
                List.of());
    }

    /** Release 0.1 listed schemas as they are, and not {@link RequiredFields#relaxed as readers should see them}. */
    public Metadata withSchemasListedAgain() {
        List<JsonNode> listed = IntStream.range(0, schemas.size())
                .mapToObj(id -> tree(SchemaParser.toJson(IcebergSchemas.convert(id, Schema.fromJson(schemas.get(id))))))
                .toList();
        return with(listed, partitionSpecs, sortOrders, lastColumnId, snapshots, snapshotLog, lastUpdatedMs);
    }

    /** With other spellings of the same snapshots. */
    public Metadata withSnapshots(List<Snapshot> listed) {
        return listed.equals(snapshots)
                ? this
                : with(schemas, partitionSpecs, sortOrders, lastColumnId, listed, snapshotLog, lastUpdatedMs);
    }

    public Metadata at(Position position) {
        var all = new TreeMap<>(properties);
        all.put(POSITION, position.toString());
        return with(location, all);
    }

    public static Optional<Position> positionIn(Map<String, String> properties) {
        return Optional.ofNullable(properties.get(POSITION)).flatMap(Position::parse);
    }

    public @Nullable Snapshot currentSnapshot() {
        return snapshots.isEmpty() ? null : snapshots.getLast();
    }

    /** The partitionings, bound to the current schema. */
    public TableSpecs parseSpecs() {
        var schema = SchemaParser.fromJson(schemas.getLast());
        return new TableSpecs(partitionSpecs.stream()
                .filter(spec -> idOf(spec) != DisputedPartitions.SPEC_ID)
                .map(spec -> PartitionSpecParser.fromJson(schema, spec))
                .toList());
    }

    public byte[] toJson() {
        return MetadataWriter.write(this);
    }

    public byte[] toJsonWithoutSnapshots(List<JsonNode> moreSchemas) {
        ObjectNode fields = JSON.valueToTree(this);
        fields.withArrayProperty("schemas").addAll(moreSchemas);
        return fields.without(List.of("snapshots", "snapshot-log")).toString().getBytes(UTF_8);
    }

    /** Any record, spelt as Iceberg spells its metadata. */
    public static byte[] toJson(Record value) {
        return bytesOf(value);
    }

    static String textOf(Object value) {
        return new String(bytesOf(value), UTF_8);
    }

    private static byte[] bytesOf(Object value) {
        try {
            return JSON.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T extends Record> T parse(String key, byte[] json, Class<T> type) {
        try {
            return JSON.readValue(json, type);
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.CORRUPT, key + " is not metadata that this version wrote", e);
        }
    }

    /**
     * The same as {@link #parse(String, byte[])} for a file whose checksum has been checked, at a fraction of the cost. Schemas, specs
     * and summaries stay as text until somebody looks into them.
     */
    public static Metadata parseLazily(String key, byte[] json) {
        return MetadataSplitter.split(json)
                .filter(metadata -> metadata.formatVersion == FORMAT_VERSION)
                .orElseGet(() -> parse(key, json));
    }

    public static Metadata parse(String key, byte[] json) {
        Metadata metadata = parse(key, json, Metadata.class);
        if (metadata.formatVersion != FORMAT_VERSION) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT, key + " is in Iceberg format " + metadata.formatVersion + ", which is too new");
        }
        return metadata;
    }

    public static JsonNode tree(String json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
