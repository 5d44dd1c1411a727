package io.tidewater.lake.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.PartitionTerm;
import io.tidewater.api.table.Partitioning;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.compat.DisputedPartitions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.exceptions.ValidationException;

/** Turns a table's partitionings into Iceberg's partition specs, bound to its current schema. Thread-safe. */
public final class PartitionSpecs {
    private static final int MAX_FIELDS = 16;
    private static final int MAX_CACHED_COLUMNS = 200_000;

    /** Tables of one shape share a spec, and most tables share a shape with many others. */
    private record Shape(List<Schema> schemas, List<String> partitionBy, List<Partitioning> listed, int schemaId) {
        static Shape of(TableDefinition table, int schemaId) {
            return new Shape(table.schemas(), table.partitionBy(), table.rules().partitionings(), schemaId);
        }
    }

    private final Cache<Shape, TableSpecs> specs = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_COLUMNS)
            .weigher((Shape _, TableSpecs all) ->
                    all.schema().idToName().size() + all.chosen().size())
            .build();

    /** Fails as {@link ErrorCode#BAD_REQUEST} if a partitioning does not suit the schema. */
    public TableSpecs of(TableDefinition table) {
        return specs.get(Shape.of(table, table.schemaId()), _ -> build(table));
    }

    /** The current spec for rows of this schema. If they lack one of its columns, they have no partition. */
    public PartitionSpec forRows(TableDefinition table, int schemaId) {
        PartitionSpec current = of(table).current();
        return schemaId == table.schemaId()
                ? current
                : specs.get(Shape.of(table, schemaId), _ -> {
                            var schema = IcebergSchemas.convert(
                                    schemaId, table.schemas().get(schemaId));
                            // No manifest gets these names, and no column can have them.
                            return TableSpecs.only(
                                    current.fields().stream()
                                                    .allMatch(field -> schema.findField(field.sourceId()) != null)
                                            ? bound(current, schema, (field, at) -> field.put("name", "\n" + at))
                                            : DisputedPartitions.specIn(schema));
                        })
                        .current();
    }

    /** A term keeps its partition field's id and name in every spec, as in Iceberg's own tables. */
    static TableSpecs build(TableDefinition table) {
        var schema = IcebergSchemas.convert(table.schemaId(), table.schema());
        Map<PartitionTerm, String> names = table.partitionFields();
        List<PartitionTerm> terms = List.copyOf(names.keySet());
        return new TableSpecs(
                table.partitionings().stream()
                        .map(each -> bound(checked(table, each, names), schema, (field, at) -> {
                            PartitionTerm term = each.terms().get(at);
                            requireFreeName(schema, field.get("name").asText(), term);
                            field.put("field-id", Metadata.FIRST_PARTITION_FIELD_ID + terms.indexOf(term));
                        }))
                        .toList(),
                table.schemas());
    }

    private static PartitionSpec checked(
            TableDefinition table, Partitioning partitioning, Map<PartitionTerm, String> names) {
        List<PartitionTerm> terms = partitioning.terms();
        if (terms.size() > MAX_FIELDS) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a table may be partitioned by at most " + MAX_FIELDS + " transforms");
        }
        Schema then = table.schemas().get(partitioning.schemaId());
        var builder = PartitionSpec.builderFor(IcebergSchemas.convert(0, then)).withSpecId(partitioning.specId());
        PartitionSpec spec = builder.build();
        for (PartitionTerm term : terms) {
            try {
                add(
                        builder,
                        then.findField(term.fieldId()).orElseThrow(),
                        term,
                        Objects.requireNonNull(names.get(term)));
                spec = builder.build();
                requireDistinctInAvro(spec);
            } catch (IllegalArgumentException | ValidationException e) {
                boolean asTyped = table.rules().partitionings().isEmpty();
                throw PartitionTerm.refusal(
                        asTyped ? table.partitionBy().get(terms.lastIndexOf(term)) : term.textIn(then), e);
            }
        }
        return spec;
    }

    /** Only through JSON does Iceberg's library take a field's id. */
    private static PartitionSpec bound(
            PartitionSpec spec, org.apache.iceberg.Schema schema, ObjIntConsumer<ObjectNode> edit) {
        JsonNode json = Metadata.tree(PartitionSpecParser.toJson(spec));
        for (int at = 0; at < spec.fields().size(); at++) {
            edit.accept((ObjectNode) json.get("fields").get(at), at);
        }
        return PartitionSpecParser.fromJson(schema, json);
    }

    private static void requireFreeName(org.apache.iceberg.Schema schema, String name, PartitionTerm term) {
        var namesake = schema.findField(name);
        if (namesake != null && !(term.isIdentity() && namesake.fieldId() == term.fieldId())) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "a column cannot be called " + name + ", which is the name of a partition field");
        }
    }

    private static void requireDistinctInAvro(PartitionSpec spec) {
        var names = new HashSet<String>();
        for (PartitionField field : spec.fields()) {
            String name = AvroFormat.validName(field.name());
            if (!names.add(name)) {
                throw new IllegalArgumentException("a manifest would name two fields " + name + "; rename a column");
            }
        }
    }

    private static void add(PartitionSpec.Builder spec, Field column, PartitionTerm term, String name) {
        String[] words = term.transform().split("[\\[\\]]", -1);
        switch (words[0]) {
            case "year" -> spec.year(column.name(), name);
            case "month" -> spec.month(column.name(), name);
            case "day" -> spec.day(column.name(), name);
            case "hour" -> spec.hour(column.name(), name);
            case "bucket" -> spec.bucket(column.name(), Integer.parseInt(words[1]), name);
            case "truncate" -> {
                if (column.type() instanceof Type.Decimal) {
                    throw new IllegalArgumentException("truncating a decimal's lowest values overflows its precision,"
                            + " which Iceberg cannot store; use bucket, or the column itself");
                }
                spec.truncate(column.name(), Integer.parseInt(words[1]), name);
            }
            default -> {
                DisputedPartitions.requireFitForIdentity(column);
                spec.identity(column.name(), name);
            }
        }
    }
}
