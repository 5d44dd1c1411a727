package io.tidewater.lake.parquet;

import static org.apache.parquet.format.Type.BOOLEAN;
import static org.apache.parquet.format.Type.BYTE_ARRAY;
import static org.apache.parquet.format.Type.DOUBLE;
import static org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.format.Type.FLOAT;
import static org.apache.parquet.format.Type.INT32;
import static org.apache.parquet.format.Type.INT64;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.UUIDType;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;

/** A schema in Parquet's terms, mapped as Iceberg's specification says. It is shared, and must not be changed. */
final class WrittenSchema {
    private static final int MAX_INT32_PRECISION = 9;
    private static final int MAX_CACHED_COLUMNS = 20_000;

    /** A pack has a block for each of thousands of tables, and most tables share a schema with many others. */
    private static final LoadingCache<Schema, WrittenSchema> RECENT = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_COLUMNS)
            .weigher((Schema _, WrittenSchema written) -> written.elements.size())
            .build(WrittenSchema::new);

    private final List<SchemaElement> elements = new ArrayList<>();
    private final List<Leaf> leaves = new ArrayList<>();

    /** Half of a small file's footer is its schema, which is so encoded only once. */
    private static final class EncodedElement extends SchemaElement {
        private static final long serialVersionUID = 1;

        private final byte[] encoded;

        EncodedElement(SchemaElement element) {
            super(element);
            encoded = Thrift.encode(element, 64);
        }

        @Override
        public void write(TProtocol out) throws TException {
            out.getTransport().write(encoded);
        }
    }

    private WrittenSchema(Schema schema) {
        elements.add(new SchemaElement("table").setNum_children(schema.size()));
        addFields(schema.fields(), List.of(), List.of(), List.of(), 0, 0);
        elements.replaceAll(EncodedElement::new);
    }

    static WrittenSchema of(Schema schema) {
        return RECENT.get(schema);
    }

    List<SchemaElement> elements() {
        return elements;
    }

    List<Leaf> leaves() {
        return leaves;
    }

    private void addFields(
            List<Field> siblings,
            List<Field> parents,
            List<Integer> parentPositions,
            List<String> parentPath,
            int parentDefinition,
            int repetition) {
        for (int i = 0; i < siblings.size(); i++) {
            Field field = siblings.get(i);
            List<Field> fields = plus(parents, field);
            List<Integer> positions = plus(parentPositions, i);
            List<String> path = plus(parentPath, field.name());
            int definition = parentDefinition + (field.required() ? 0 : 1);
            SchemaElement element = element(field);
            elements.add(element);
            List<Field> children = field.type().children();
            switch (field.type()) {
                case Type.Primitive _ -> leaves.add(new Leaf(fields, positions, path, element, definition, repetition));
                case Type.Struct _ -> addFields(children, fields, positions, path, definition, repetition);
                case Type.ListOf _, Type.MapOf _ -> {
                    String group = field.type() instanceof Type.ListOf ? "list" : "key_value";
                    elements.add(new SchemaElement(group)
                            .setRepetition_type(FieldRepetitionType.REPEATED)
                            .setNum_children(children.size()));
                    addFields(children, fields, positions, plus(path, group), definition + 1, repetition + 1);
                }
            }
        }
    }

    private static SchemaElement element(Field field) {
        var element = new SchemaElement(field.name())
                .setField_id(field.id())
                .setRepetition_type(field.required() ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
        return switch (field.type().kind()) {
            case BOOLEAN -> element.setType(BOOLEAN);
            case INT -> element.setType(INT32);
            case LONG -> element.setType(INT64);
            case FLOAT -> element.setType(FLOAT);
            case DOUBLE -> element.setType(DOUBLE);
            case DECIMAL -> decimal(element, (Type.Decimal) field.type());
            case DATE ->
                element.setType(INT32)
                        .setConverted_type(ConvertedType.DATE)
                        .setLogicalType(LogicalType.DATE(new DateType()));
            case TIMESTAMP -> timestamp(element, false);
            case TIMESTAMPTZ -> timestamp(element, true);
            case STRING ->
                element.setType(BYTE_ARRAY)
                        .setConverted_type(ConvertedType.UTF8)
                        .setLogicalType(LogicalType.STRING(new StringType()));
            case BINARY -> element.setType(BYTE_ARRAY);
            case UUID ->
                element.setType(FIXED_LEN_BYTE_ARRAY)
                        .setType_length(Layout.WIDE_BYTES)
                        .setLogicalType(LogicalType.UUID(new UUIDType()));
            case LIST ->
                element.setNum_children(1)
                        .setConverted_type(ConvertedType.LIST)
                        .setLogicalType(LogicalType.LIST(new ListType()));
            case MAP ->
                element.setNum_children(1)
                        .setConverted_type(ConvertedType.MAP)
                        .setLogicalType(LogicalType.MAP(new MapType()));
            case STRUCT -> element.setNum_children(field.type().children().size());
        };
    }

    private static SchemaElement timestamp(SchemaElement element, boolean utc) {
        return element.setType(INT64)
                .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                .setLogicalType(LogicalType.TIMESTAMP(new TimestampType(utc, TimeUnit.MICROS(new MicroSeconds()))));
    }

    private static SchemaElement decimal(SchemaElement element, Type.Decimal type) {
        element.setPrecision(type.precision())
                .setScale(type.scale())
                .setConverted_type(ConvertedType.DECIMAL)
                .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
        if (type.fitsLong()) {
            return element.setType(type.precision() <= MAX_INT32_PRECISION ? INT32 : INT64);
        }
        return element.setType(FIXED_LEN_BYTE_ARRAY).setType_length(TypeUtil.decimalRequiredBytes(type.precision()));
    }

    private static <T> List<T> plus(List<T> list, T last) {
        var longer = new ArrayList<T>(list.size() + 1);
        longer.addAll(list);
        longer.add(last);
        return longer;
    }
}
