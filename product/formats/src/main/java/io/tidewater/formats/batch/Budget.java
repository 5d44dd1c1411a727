package io.tidewater.formats.batch;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;

/** Counts what a batch will take in memory, before it is allocated, and refuses to pass the limit. */
public final class Budget {
    /** The widest slot and its null flag. */
    static final int SLOT_BYTES = 9;

    private final long limit;
    private long spent;

    /** The budget of one batch of a table. */
    public Budget() {
        this(Limits.MAX_DECOMPRESSED_BYTES);
    }

    public Budget(long limit) {
        this.limit = limit;
    }

    public long spent() {
        return spent;
    }

    public void reset() {
        spent = 0;
    }

    public void spendBytes(long bytes) {
        if (bytes < 0 || bytes > limit - spent) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "one batch would take over " + (limit >> 20) + " MiB in memory: write fewer rows in each");
        }
        spent += bytes;
    }

    public boolean hasSlots(long slots) {
        return slots <= (limit - spent) / SLOT_BYTES;
    }

    public void spendSlots(long slots) {
        spendBytes(slots * SLOT_BYTES);
    }

    /** Pays for a slot, and for the bytes of its text. */
    public void spendValue(int bytes) {
        spendBytes((long) SLOT_BYTES + bytes);
    }

    /** Pays for nulls and appends them. A null struct takes a slot in each of its fields too. */
    public void appendNulls(ColumnBuilder column, int count) {
        spendSlots(count * slotsPerNull(column.field().type()));
        for (int i = 0; i < count; i++) {
            column.appendNull();
        }
    }

    /** The most slots that one item of any list or map in the type can fill with nulls. */
    public static long widestItem(Type type) {
        long widest = 0;
        for (Field child : type.children()) {
            long own = type instanceof Type.Struct ? 0 : slotsPerNull(child.type());
            widest = Math.max(widest, Math.max(own, widestItem(child.type())));
        }
        return widest;
    }

    public static long slotsPerNull(Type type) {
        long slots = 1;
        if (type instanceof Type.Struct struct) {
            for (int i = 0; i < struct.fields().size(); i++) {
                slots += slotsPerNull(struct.fields().get(i).type());
            }
        }
        return slots;
    }
}
