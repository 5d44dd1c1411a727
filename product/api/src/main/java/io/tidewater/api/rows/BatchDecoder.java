package io.tidewater.api.rows;

import static io.tidewater.api.rows.BatchInput.NO_NULLS;

import io.tidewater.api.schema.Schema;
import java.util.List;

/** Reads the encoding that {@link BatchCodec} describes. */
final class BatchDecoder {
    /** After one batch in this many, each column's final size is estimated, which saves growing it by doubling. */
    private static final int SAMPLE_SHARE = 16;

    private BatchDecoder() {}

    static RowBatch decode(Schema schema, List<BatchInput> batches) {
        int[] rows = new int[batches.size()];
        int total = 0;
        long totalBytes = 0;
        long sampleBytes = 0;
        int lastSampled = rows.length / SAMPLE_SHARE - 1;
        for (int i = 0; i < rows.length; i++) {
            rows[i] = batches.get(i).checkSlots(batches.get(i).readVarint(), schema.size());
            total = Math.addExact(total, rows[i]);
            totalBytes += batches.get(i).remaining();
            sampleBytes = i == lastSampled ? totalBytes : sampleBytes;
        }
        RowBatchBuilder out = RowBatch.builder(schema, total);
        for (int i = 0; i < rows.length; i++) {
            for (int column = 0; column < schema.size(); column++) {
                read(batches.get(i), out.column(column), rows[i], false);
                if (i == lastSampled) {
                    out.column(column).expectGrowth(1.1 * totalBytes / sampleBytes);
                }
            }
            batches.get(i).expectEnd();
        }
        return out.build(total);
    }

    static void read(BatchInput in, ColumnBuilder out, int slots, boolean parentHasNulls) {
        int nulls = in.readNulls(parentHasNulls || !out.field().required(), slots);
        switch (out.layout()) {
            case BOOLEANS, INTS, LONGS, FLOATS, DOUBLES -> readFixed(in, out, slots, nulls);
            case BYTES -> {
                int start = out.endOffset();
                long length = readLengths(in, out, slots, nulls);
                out.copyData(in.bytes, in.take(length), (int) length, start);
            }
            case REPEATED -> readChildren(in, out, in.checkSlots(readLengths(in, out, slots, nulls), 1), false);
            case STRUCTS -> {
                for (int i = 0; i < slots; i++) {
                    out.endStruct(in.isNull(nulls, i));
                }
                readChildren(in, out, slots, nulls != NO_NULLS);
            }
        }
    }

    private static void readFixed(BatchInput in, ColumnBuilder out, int slots, int nulls) {
        long width = out.layout().slotBytes();
        if (nulls == NO_NULLS) {
            out.appendEncoded(in.bytes, in.take(slots * width), slots);
        } else {
            out.appendSpread(in.bytes, nulls, in.take((slots - in.countNulls(nulls, slots)) * width), slots);
        }
    }

    private static long readLengths(BatchInput in, ColumnBuilder out, int slots, int nulls) {
        boolean wide = Layout.isWide(out.field().type());
        int first = out.size();
        int[] offsets = out.appendUnfilled(in.bytes, nulls, slots);
        long end = offsets[first];
        for (int i = 0; i < slots; i++) {
            if (!in.isNull(nulls, i)) {
                end += wide ? Layout.WIDE_BYTES : in.readVarint();
            }
            offsets[first + i + 1] = (int) end;
        }
        return end - offsets[first];
    }

    private static void readChildren(BatchInput in, ColumnBuilder out, int slots, boolean parentHasNulls) {
        for (int i = 0; i < out.field().type().children().size(); i++) {
            read(in, out.child(i), slots, parentHasNulls);
        }
    }
}
