package io.tidewater.formats.arrow;

import io.tidewater.api.schema.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An Arrow field: what it is read as, and how its buffers are laid out.
 *
 * @param width bytes in a value or an offset, or the items in a fixed-size list
 * @param unit for a time, how many nanoseconds a count of one stands for
 */
record ArrowField(
        Field field,
        Storage storage,
        int width,
        long unit,
        List<ArrowField> children,
        @Nullable Dictionary dictionary) {

    /** The field's slots hold indexes, and the rest of the field describes the dictionary's values. */
    record Dictionary(long id, int indexWidth, boolean signed) {}

    enum Storage {
        NULL(0),
        BITS(2),
        SIGNED(2),
        UNSIGNED(2),
        FLOATING(2),
        DECIMAL(2),
        TIME(2),
        FIXED_BYTES(2),
        BYTES(3),
        VIEW(2),
        LIST(2),
        FIXED_LIST(1),
        MAP(2),
        STRUCT(1);

        /** How many buffers an array has, its validity included, and a view's data not. */
        final int buffers;

        Storage(int buffers) {
            this.buffers = buffers;
        }
    }

    ArrowField withDictionary(@Nullable Dictionary encoding) {
        return new ArrowField(field, storage, width, unit, children, encoding);
    }
}
