package io.tidewater.lake.parquet;

import io.tidewater.api.rows.BatchCursor;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.Varint;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake.Effort;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Logged batches that go to pages without being decoded. A batch already has each column's values in a row, and nearly in
 * Parquet's plain encoding, so they need only be copied. That serves small batches without nested columns, which are most of what
 * is logged. Others are decoded and given to {@link Shredder}. Not thread-safe.
 */
public final class FlatBatches extends GroupPart {
    /** The least and the greatest of a column's values. */
    public record Extremes(long least, long greatest) {}

    private final Schema schema;
    private final List<Block> run;
    private final int rows;
    private final long sizeBytes;
    private BatchCursor[] cursors = {};

    private FlatBatches(Schema schema, List<Block> run, int rows, long sizeBytes) {
        this.schema = schema;
        this.run = run;
        this.rows = rows;
        this.sizeBytes = sizeBytes;
    }

    /** Null unless the batches, of this schema, are flat, each fit in a page, and together fit in a block. */
    public static @Nullable FlatBatches of(Schema schema, List<Block> run) {
        long slotBytes = 0;
        for (Field field : schema.fields()) {
            if (field.type().isNested()) {
                return null;
            }
            slotBytes += Layout.of(field.type()).slotBytes() + 1;
        }
        long rows = 0;
        long bytes = 0;
        for (Block batch : run) {
            int own = batch.sizeBytes() == 0 ? 0 : Varint.read(batch.bytes().duplicate());
            if (own > OpenPage.FULL_SLOTS || batch.sizeBytes() > OpenPage.FULL_BYTES) {
                return null;
            }
            rows += own;
            bytes += batch.sizeBytes();
        }
        // The first is nearer for rows that are mostly nulls.
        long sizeBytes = Math.max(rows * slotBytes, bytes + 2 * rows * schema.size());
        return rows == 0 || rows > PageBlocks.MOST_ROWS || sizeBytes > PageBlocks.MOST_BYTES
                ? null
                : new FlatBatches(schema, run, (int) rows, sizeBytes);
    }

    /** For a column of eight-byte integers. Null if it has a null. */
    public @Nullable Extremes extremesOf(int column) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        var shapes = new BatchCursor.Shape[column + 1];
        Arrays.setAll(shapes, each -> BatchCursor.Shape.of(schema.field(each)));
        for (Block block : run) {
            var batch = new BatchCursor(block.bytes(), schema.size());
            for (BatchCursor.Shape shape : shapes) {
                batch.next(shape);
            }
            if (batch.present() < batch.rows()) {
                return null;
            }
            for (int row = 0; row < batch.rows(); row++) {
                long value = LittleEndian.getLong(batch.bytes(), batch.valuesAt() + row * Long.BYTES);
                least = Math.min(least, value);
                greatest = Math.max(greatest, value);
            }
        }
        return new Extremes(least, greatest);
    }

    @Override
    int rows() {
        return rows;
    }

    @Override
    long sizeBytes() {
        return sizeBytes;
    }

    @Override
    void addColumn(Leaf leaf, ChunkWriter chunk, Workspace spare, Effort effort) {
        int start = spare.block.size();
        saveColumn(leaf, spare, effort);
        chunk.addSegments(ByteBuffer.wrap(spare.block.array(), start, spare.block.size() - start)
                .order(ByteOrder.LITTLE_ENDIAN));
    }

    /** Adds the next column to the workspace's block. */
    void saveColumn(Leaf leaf, Workspace work, Effort effort) {
        if (cursors.length == 0) {
            cursors = new BatchCursor[run.size()];
            for (int i = 0; i < cursors.length; i++) {
                cursors[i] = new BatchCursor(run.get(i).bytes(), schema.size());
            }
        }
        var shape = BatchCursor.Shape.of(schema.field(leaf.positions().getFirst()));
        int width = leaf.width();
        var saver = new ColumnSaver(leaf, work, work.block, effort);
        for (BatchCursor batch : cursors) {
            OpenPage page = saver.pageWithRoom();
            batch.next(shape);
            if (batch.present() < batch.rows()) {
                page.definitions.addUnless(batch.bytes(), batch.nullsAt(), batch.rows());
            } else if (shape.nullable() && batch.rows() > 0) {
                page.definitions.add(1, batch.rows());
            }
            page.slots += batch.rows();
            page.present += batch.present();
            addValues(batch, width, page.values);
        }
        saver.finish();
    }

    private static void addValues(BatchCursor batch, int width, ByteSink out) {
        if (width == Leaf.VARIABLE) {
            addWithLengths(batch, out);
        } else if (batch.valuesBytes() == batch.present() * width) {
            int at = out.extend(batch.valuesBytes());
            ByteSink.copy(batch.bytes(), batch.valuesAt(), out.array(), at, batch.valuesBytes());
        } else {
            // A decimal is stored in the fewest bytes that its precision needs. A long is little-endian, and a wider
            // one big-endian.
            int logged = batch.valuesBytes() / batch.present();
            int skipped = logged == Long.BYTES ? 0 : logged - width;
            for (int i = 0; i < batch.present(); i++) {
                out.write(batch.bytes(), batch.valuesAt() + i * logged + skipped, width);
            }
        }
    }

    private static void addWithLengths(BatchCursor batch, ByteSink out) {
        int at = out.extend(batch.valuesBytes() + batch.present() * Integer.BYTES);
        byte[] target = out.array();
        byte[] source = batch.bytes();
        for (int left = batch.present(), from = batch.valuesAt(); left > 0; left--) {
            int length = batch.nextLength();
            LittleEndian.putInt(target, at, length);
            ByteSink.copy(source, from, target, at + Integer.BYTES, length);
            from += length;
            at += Integer.BYTES + length;
        }
    }

    @Override
    void expectEnd() {
        for (BatchCursor batch : cursors) {
            batch.expectEnd();
        }
    }
}
