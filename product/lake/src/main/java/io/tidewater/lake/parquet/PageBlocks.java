package io.tidewater.lake.parquet;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.Varint;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.BlockCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Blocks that hold finished Parquet pages: the number of rows, and then each column as {@link ChunkWriter#saveTo} gives
 * it. They have no dictionaries, so the pages of any number of blocks make one column chunk.
 */
public final class PageBlocks implements BlockCodec {
    @Override
    public byte[] encode(RowBatch batch) {
        try (var work = Workspace.borrow()) {
            ByteSink block = work.block;
            block.truncate(0);
            block.writeVarint(batch.rowCount());
            long rowBytes = 1 + batch.sizeBytes() / batch.rowCount();
            for (Leaf leaf : WrittenSchema.of(batch.schema()).leaves()) {
                var writer = new ChunkWriter(leaf, work, false);
                writer.add(batch, 0, batch.rowCount(), rowBytes);
                writer.saveTo(block);
            }
            return Arrays.copyOf(block.array(), block.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Joining costs little, and leaves one reader of pages for packs and files alike. */
    @Override
    public Iterator<RowBatch> decode(Schema schema, List<ByteBuffer> blocks) {
        var file = new ByteSink(sizeOf(blocks));
        try {
            var writer = new ParquetWriter(schema, file);
            writer.writeBlocks(blocks);
            var origin = new ParquetReader.Origin("a pack's blocks", ErrorCode.CORRUPT);
            return new ParquetReader(origin, writer.finishRowGroups()).batches(schema, file.array());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Enough for a file of the blocks, unless it has very many columns. */
    public static int sizeOf(List<ByteBuffer> blocks) {
        return Math.addExact(
                4096, blocks.stream().mapToInt(ByteBuffer::remaining).reduce(0, Math::addExact));
    }

    /** Moves a length and that many bytes, without the length. */
    static void copyBytes(ByteBuffer block, ByteSink to) {
        int length = Varint.read(block);
        if (length > block.remaining()) {
            throw new IllegalArgumentException("a block is cut short");
        }
        int at = to.extend(length);
        block.get(to.array(), at, length);
    }
}
