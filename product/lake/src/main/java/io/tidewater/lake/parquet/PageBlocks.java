package io.tidewater.lake.parquet;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.Varint;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.lake.compat.FileSchemas.Shape;
import io.tidewater.parquet.ParquetReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Rows on their way into a Parquet file. A block is their count and size in memory, and then each column as {@link ColumnSaver} writes it.
 * Blocks do not depend on each other, so any number of them make one row group.
 */
public final class PageBlocks {
    /** A quarter of a row group, measured in memory. It is enough that even a wide table's pages are not small. */
    static final long MOST_BYTES = 8 << 20;

    static final int MOST_ROWS = 1 << 18;

    /**
     * A connection takes about as long to send this much as the store takes to answer. So in a burst a larger pass makes several files,
     * which go up side by side. Maintenance will write them again anyway.
     */
    private static final long COPIED_FILE_BYTES = 3 << 20;

    /** Rows {@code from} up to {@code to} of a batch. */
    record Rows(RowBatch batch, int from, int to, long rowBytes) {
        static long bytesOfEach(RowBatch batch) {
            return 1 + batch.sizeBytes() / Math.max(1, batch.rowCount());
        }
    }

    private PageBlocks() {}

    /** Blocks of the rows, each behind the label and its length. There is one unless the batch is large. */
    public static List<ByteBuffer> encode(byte[] label, RowBatch batch, Effort effort) {
        var blocks = new ArrayList<ByteBuffer>(1);
        long rowBytes = Rows.bytesOfEach(batch);
        int step = (int) Math.min(MOST_ROWS, Math.ceilDiv(MOST_BYTES, rowBytes));
        try (var work = Workspace.borrow()) {
            for (int from = 0; from < batch.rowCount(); from += step) {
                begin(label, work);
                var rows = new Rows(batch, from, Math.min(batch.rowCount(), from + step), rowBytes);
                blocks.add(encode(batch.schema(), List.of(rows), work, effort));
            }
        }
        return blocks;
    }

    /** The same for logged batches, which make one block. The schema is theirs as it is written. */
    public static ByteBuffer encode(byte[] label, Schema schema, FlatBatches batches) {
        try (var work = Workspace.borrow()) {
            begin(label, work);
            work.block.writeVarint(batches.rows());
            work.block.writeVarint((int) batches.sizeBytes());
            for (Leaf leaf : WrittenSchema.of(schema).leaves()) {
                batches.saveColumn(leaf, work, Effort.COMPRESS);
            }
            batches.expectEnd();
            return ByteBuffer.wrap(work.block.toArray());
        }
    }

    private static void begin(byte[] label, Workspace work) {
        work.block.truncate(0);
        work.block.writeVarint(label.length);
        work.block.write(label, 0, label.length);
    }

    static ByteBuffer encode(Schema schema, List<Rows> rows, Effort effort) {
        try (var work = Workspace.borrow()) {
            work.block.truncate(0);
            return encode(schema, rows, work, effort);
        }
    }

    private static ByteBuffer encode(Schema schema, List<Rows> rows, Workspace work, Effort effort) {
        work.block.writeVarint(
                rows.stream().mapToInt(some -> some.to - some.from).sum());
        work.block.writeVarint(Math.toIntExact(rows.stream()
                .mapToLong(some -> (some.to - some.from) * some.rowBytes)
                .sum()));
        for (Leaf leaf : WrittenSchema.of(schema).leaves()) {
            var saver = new ColumnSaver(leaf, work, work.block, effort);
            for (Rows some : rows) {
                saver.add(some.batch, some.from, some.to, some.rowBytes);
            }
            saver.finish();
        }
        return ByteBuffer.wrap(work.block.toArray());
    }

    /** What a file's manifest entry will say, and how much of it is not compressed. */
    public record Joined(FileSummary summary, long rawBytes) {}

    /** Writes a file of the next parts, and leaves those that it has no room for. */
    public static Joined join(Schema schema, Iterator<GroupPart> parts, Effort effort, OutputStream out) {
        try {
            var writer = new ParquetWriter(Shape.full(schema), out, effort);
            long room = effort == Effort.COPY ? COPIED_FILE_BYTES : Long.MAX_VALUE;
            while (room > 0 && !writer.isFull() && parts.hasNext()) {
                GroupPart part = parts.next();
                room -= part.sizeBytes();
                writer.write(part);
            }
            FileSummary summary = writer.finish();
            return new Joined(summary, writer.rawBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Joining costs little, and leaves one reader of pages for packs and files alike. */
    public static Iterator<RowBatch> decode(Schema schema, List<ByteBuffer> blocks) {
        var file = new ByteSink(
                4096 + blocks.stream().mapToInt(ByteBuffer::remaining).sum());
        try {
            var writer = new ParquetWriter(Shape.full(schema), file, Effort.COMPRESS);
            for (ByteBuffer block : blocks) {
                writer.write(GroupPart.of(block));
            }
            long rows = writer.finish().rows();
            byte[] bytes = file.array();
            return ParquetReader.ofDataFile(
                            "a pack's blocks",
                            rows,
                            file.size(),
                            Arrays.copyOfRange(
                                    bytes, Math.max(0, file.size() - ParquetReader.SHORT_FOOTER_BYTES), file.size()),
                            range -> ByteBuffer.wrap(bytes, (int) range.offset(), range.length()))
                    .batches(schema, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For each column of a block that has no label, the slots of its longest leaf. */
    public static long[] slotsOf(Schema schema, ByteBuffer shared) {
        ByteBuffer block = shared.slice().order(ByteOrder.LITTLE_ENDIAN);
        Varint.read(block);
        Varint.read(block);
        long[] most = new long[schema.size()];
        for (Leaf leaf : WrittenSchema.of(schema).leaves()) {
            long slots = 0;
            for (int segments = block.getInt(); segments > 0; segments--) {
                slots += skipSegment(block);
            }
            int column = leaf.positions().getFirst();
            most[column] = Math.max(most[column], slots);
        }
        return most;
    }

    /** Gives its slots, the first of its five numbers. */
    private static int skipSegment(ByteBuffer in) {
        int slots = Varint.read(in);
        for (int number = 1; number < 5; number++) {
            Varint.read(in);
        }
        sized(in);
        sized(in);
        return slots;
    }

    /** In format 1 each column of a block is one finished segment, with no count of segments before it. */
    public static ByteBuffer fromFormat1(ByteBuffer old) {
        ByteBuffer in = old.slice();
        var block = new ByteSink(in.remaining() + 1024);
        block.writeVarint(Varint.read(in));
        block.writeVarint(in.remaining());
        while (in.hasRemaining()) {
            int start = in.position();
            skipSegment(in);
            block.writeInt(1);
            block.write(in.slice(start, in.position() - start));
        }
        return ByteBuffer.wrap(block.array(), 0, block.size());
    }

    /** The bytes behind the length at the buffer's position, which moves past them. */
    public static ByteBuffer sized(ByteBuffer in) {
        int length = Varint.read(in);
        ByteBuffer bytes = in.slice(in.position(), length);
        in.position(in.position() + length);
        return bytes;
    }
}
