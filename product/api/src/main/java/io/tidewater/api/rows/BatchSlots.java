package io.tidewater.api.rows;

import static io.tidewater.api.rows.BatchInput.NO_NULLS;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.nio.ByteBuffer;
import java.util.List;

/** Measures a batch in the {@link BatchCodec} encoding without decoding it. */
public final class BatchSlots {
    private final BatchInput in;

    private BatchSlots(BatchInput in) {
        this.in = in;
    }

    /** For each column, the slots of the longest field in it, which is the count of rows unless it has lists. */
    public static long[] of(Schema schema, ByteBuffer batch) {
        var in = BatchInput.of(batch);
        return new BatchSlots(in).skipAll(schema.fields(), in.checkSlots(in.readVarint(), schema.size()), false);
    }

    private long[] skipAll(List<Field> fields, int slots, boolean parentHasNulls) {
        long[] most = new long[fields.size()];
        for (int i = 0; i < most.length; i++) {
            most[i] = slots;
            for (long within : skip(fields.get(i), slots, parentHasNulls)) {
                most[i] = Math.max(most[i], within);
            }
        }
        return most;
    }

    /** Gives the slots of its children. */
    private long[] skip(Field field, int slots, boolean parentHasNulls) {
        Type type = field.type();
        Layout layout = Layout.of(type);
        int nulls = in.readNulls(parentHasNulls || !field.required(), slots);
        long present = slots;
        for (int i = 0; nulls != NO_NULLS && i < slots; i++) {
            present -= in.isNull(nulls, i) ? 1 : 0;
        }
        switch (layout) {
            case BOOLEANS, INTS, LONGS, FLOATS, DOUBLES -> in.take(present * layout.slotBytes());
            case BYTES -> in.take(Layout.isWide(type) ? present * Layout.WIDE_BYTES : in.sumLengths(present));
            case REPEATED -> {
                return skipAll(type.children(), in.checkSlots(in.sumLengths(present), 1), false);
            }
            case STRUCTS -> {
                return skipAll(type.children(), slots, nulls != NO_NULLS);
            }
        }
        return new long[0];
    }
}
