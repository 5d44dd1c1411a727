package io.tidewater.lake.iceberg;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.compat.DisputedPartitions;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.exceptions.ValidationException;

/** Turns a table's {@code partitionBy} into Iceberg's partition spec, bound to its current schema. Thread-safe. */
public final class PartitionSpecs {
    private static final int MAX_FIELDS = 16;
    private static final int MAX_CACHED_COLUMNS = 200_000;
    private static final String SYNTAX =
            "write COLUMN, year(COLUMN), month(COLUMN), day(COLUMN), hour(COLUMN), bucket(N, COLUMN) or truncate(N, COLUMN)";
    private static final Pattern CALL = Pattern.compile("(\\w+)\\s*(?:\\[(\\d{1,9})])?\\s*\\((.*)\\)");
    private static final Pattern NUMBER_FIRST = Pattern.compile("(\\d{1,9})\\s*,(.+)");
    private static final Pattern NUMBER_LAST = Pattern.compile("(.+),\\s*(\\d{1,9})");

    /** Tables of one shape share a spec, and most tables share a shape with many others. */
    private record Shape(List<Schema> schemas, List<String> partitionBy) {}

    private final LoadingCache<Shape, PartitionSpec> specs = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_COLUMNS)
            .weigher((Shape _, PartitionSpec spec) -> spec.schema().idToName().size())
            .build(PartitionSpecs::parse);

    /** Fails as {@link ErrorCode#BAD_REQUEST} if the partitioning does not suit the schema. */
    public PartitionSpec of(TableDefinition table) {
        return of(table, table.schemaId());
    }

    /** The spec as it was bound to an earlier schema. */
    public PartitionSpec of(TableDefinition table, int schemaId) {
        return specs.get(new Shape(table.schemas().subList(0, schemaId + 1), table.partitionBy()));
    }

    private static PartitionSpec parse(Shape shape) {
        if (shape.partitionBy.size() > MAX_FIELDS) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a table may be partitioned by at most " + MAX_FIELDS + " transforms");
        }
        var builder =
                PartitionSpec.builderFor(IcebergSchemas.convert(shape.schemas.size() - 1, shape.schemas.getLast()));
        PartitionSpec spec = builder.build();
        for (String term : shape.partitionBy) {
            try {
                // Columns are never renamed, and one that was added later must not change what a term means.
                add(builder, shape.schemas.getFirst(), term.strip());
                spec = builder.build();
                requireDistinctInAvro(spec);
            } catch (IllegalArgumentException | ValidationException | TidewaterException e) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST, "cannot partition by " + term + ": " + e.getMessage(), e);
            }
        }
        return spec;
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

    private static void add(PartitionSpec.Builder spec, Schema schema, String term) {
        Matcher call = CALL.matcher(term);
        if (schema.indexOf(term) >= 0 || !call.matches()) {
            addIdentity(spec, column(schema, term));
            return;
        }
        String transform = call.group(1).toLowerCase(Locale.ROOT);
        String arguments = call.group(3).strip();
        Matcher numberFirst = NUMBER_FIRST.matcher(arguments);
        Matcher numberLast = NUMBER_LAST.matcher(arguments);
        if (call.group(2) != null) {
            addSized(spec, transform, column(schema, arguments), call.group(2));
        } else if (numberFirst.matches()) {
            addSized(spec, transform, column(schema, numberFirst.group(2)), numberFirst.group(1));
        } else if (numberLast.matches()) {
            addSized(spec, transform, column(schema, numberLast.group(1)), numberLast.group(2));
        } else {
            switch (transform) {
                case "identity" -> addIdentity(spec, column(schema, arguments));
                case "year", "years" -> spec.year(column(schema, arguments).name());
                case "month", "months" -> spec.month(column(schema, arguments).name());
                case "day", "days" -> spec.day(column(schema, arguments).name());
                case "hour", "hours" -> spec.hour(column(schema, arguments).name());
                default -> throw new IllegalArgumentException(SYNTAX);
            }
        }
    }

    private static void addIdentity(PartitionSpec.Builder spec, Field column) {
        DisputedPartitions.requireFitForIdentity(column);
        spec.identity(column.name());
    }

    private static void addSized(PartitionSpec.Builder spec, String transform, Field column, String number) {
        switch (transform) {
            case "bucket" -> spec.bucket(column.name(), Integer.parseInt(number));
            case "truncate" -> {
                if (column.type() instanceof Type.Decimal) {
                    throw new IllegalArgumentException("truncating a decimal's lowest values overflows its precision,"
                            + " which Iceberg cannot store; use bucket, or the column itself");
                }
                spec.truncate(column.name(), Integer.parseInt(number));
            }
            default -> throw new IllegalArgumentException(SYNTAX);
        }
    }

    private static Field column(Schema schema, String text) {
        String name = text.strip();
        boolean quoted = name.length() > 2 && name.startsWith("\"") && name.endsWith("\"");
        Field field = schema.field(quoted ? name.substring(1, name.length() - 1).replace("\"\"", "\"") : name);
        if (field.type().isNested()) {
            throw new IllegalArgumentException("the column is a " + field.type() + ", not of a primitive type");
        }
        return field;
    }
}
