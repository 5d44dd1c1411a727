package io.tidewater.lake.iceberg;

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
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.exceptions.ValidationException;

/** Turns a table's {@code partitionBy} into Iceberg's partition spec, bound to its current schema. Thread-safe. */
public final class PartitionSpecs {
    private static final int MAX_FIELDS = 16;
    private static final int MAX_CACHED_COLUMNS = 200_000;

    /** Tables of one shape share a spec, and most tables share a shape with many others. */
    private record Shape(List<Schema> schemas, List<String> partitionBy, List<Partitioning> listed) {}

    private final Cache<Shape, PartitionSpec> specs = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_COLUMNS)
            .weigher((Shape _, PartitionSpec spec) -> spec.schema().idToName().size())
            .build();

    /** Fails as {@link ErrorCode#BAD_REQUEST} if the partitioning does not suit the schema. */
    public PartitionSpec of(TableDefinition table) {
        return of(table, table.schemaId());
    }

    /** The spec as it was bound to an earlier schema. */
    public PartitionSpec of(TableDefinition table, int schemaId) {
        return specs.get(
                new Shape(
                        table.schemas().subList(0, schemaId + 1),
                        table.partitionBy(),
                        table.rules().partitionings()),
                shape -> parse(shape, table.partitionings().getFirst().terms()));
    }

    private static PartitionSpec parse(Shape shape, List<PartitionTerm> terms) {
        if (terms.size() > MAX_FIELDS) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a table may be partitioned by at most " + MAX_FIELDS + " transforms");
        }
        Schema first = shape.schemas.getFirst();
        var builder = PartitionSpec.builderFor(IcebergSchemas.convert(0, first));
        PartitionSpec spec = builder.build();
        for (PartitionTerm term : terms) {
            try {
                add(builder, first.findField(term.fieldId()).orElseThrow(), term);
                spec = builder.build();
                requireDistinctInAvro(spec);
            } catch (IllegalArgumentException | ValidationException e) {
                throw PartitionTerm.refusal(
                        shape.listed.isEmpty() ? shape.partitionBy.get(terms.lastIndexOf(term)) : term.textIn(first),
                        e);
            }
        }
        return shape.schemas.size() == 1
                ? spec
                : rebound(spec, IcebergSchemas.convert(shape.schemas.size() - 1, shape.schemas.getLast()));
    }

    /** A partition field keeps its first name, as in Iceberg's own tables. */
    private static PartitionSpec rebound(PartitionSpec spec, org.apache.iceberg.Schema schema) {
        for (PartitionField field : spec.fields()) {
            var namesake = schema.findField(field.name());
            if (namesake != null && !(field.transform().isIdentity() && namesake.fieldId() == field.sourceId())) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "a column cannot be called " + field.name() + ", which is the name of a partition field");
            }
        }
        return PartitionSpecParser.fromJson(schema, Metadata.tree(PartitionSpecParser.toJson(spec)));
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

    private static void add(PartitionSpec.Builder spec, Field column, PartitionTerm term) {
        String[] words = term.transform().split("[\\[\\]]", -1);
        switch (words[0]) {
            case "year" -> spec.year(column.name());
            case "month" -> spec.month(column.name());
            case "day" -> spec.day(column.name());
            case "hour" -> spec.hour(column.name());
            case "bucket" -> spec.bucket(column.name(), Integer.parseInt(words[1]));
            case "truncate" -> {
                if (column.type() instanceof Type.Decimal) {
                    throw new IllegalArgumentException("truncating a decimal's lowest values overflows its precision,"
                            + " which Iceberg cannot store; use bucket, or the column itself");
                }
                spec.truncate(column.name(), Integer.parseInt(words[1]));
            }
            default -> {
                DisputedPartitions.requireFitForIdentity(column);
                spec.identity(column.name());
            }
        }
    }
}
