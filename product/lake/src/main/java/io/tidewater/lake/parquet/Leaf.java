package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.util.List;
import org.apache.parquet.format.SchemaElement;

/**
 * A primitive field, which Parquet stores as one column.
 *
 * @param fields from the top-level column down to the leaf
 * @param positions the position of each of those fields among its siblings
 * @param path the names that Parquet knows it by, which include the groups inside lists and maps
 */
record Leaf(
        List<Field> fields,
        List<Integer> positions,
        List<String> path,
        SchemaElement element,
        int maxDefinition,
        int maxRepetition) {
    /** The width of values that each start with their length. */
    static final int VARIABLE = 0;

    Type type() {
        return fields.getLast().type();
    }

    /** The bytes of one value in the plain encoding. Booleans take a byte each until their page is packed. */
    int width() {
        return widthOf(element);
    }

    boolean isBoolean() {
        return element.type == org.apache.parquet.format.Type.BOOLEAN;
    }

    /** The bytes of the plain value that starts here. */
    static int lengthAt(byte[] values, int at, int width) {
        return width == VARIABLE ? Integer.BYTES + LittleEndian.getInt(values, at) : width;
    }

    static int widthOf(SchemaElement element) {
        return switch (element.type) {
            case BOOLEAN -> 1;
            case INT32, FLOAT -> 4;
            case INT64, DOUBLE -> 8;
            case INT96 -> 12;
            case FIXED_LEN_BYTE_ARRAY -> element.type_length;
            case BYTE_ARRAY -> VARIABLE;
        };
    }
}
