package io.tidewater.lake.parquet;

import io.tidewater.api.rows.Varint;
import io.tidewater.core.port.Lake.Effort;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Some rows on their way into a row group. They give their columns one after the other, and only once. */
public abstract sealed class GroupPart permits FlatBatches, GroupPart.Saved {
    GroupPart() {}

    /** One of the {@link PageBlocks}, without its label. */
    public static GroupPart of(ByteBuffer block) {
        return new Saved(block);
    }

    abstract int rows();

    /** About what the rows would take in memory. */
    abstract long sizeBytes();

    /**
     * Gives the next column to the chunk.
     *
     * @param spare is not the chunk's own. What the part adds to its block stays there until the chunk is finished
     */
    abstract void addColumn(Leaf leaf, ChunkWriter chunk, Workspace spare, Effort effort);

    /** Fails unless every column has been taken. */
    abstract void expectEnd() throws IOException;

    static final class Saved extends GroupPart {
        private final ByteBuffer block;
        private final int rows;
        private final int sizeBytes;

        private Saved(ByteBuffer shared) {
            block = shared.slice().order(ByteOrder.LITTLE_ENDIAN);
            rows = Varint.read(block);
            sizeBytes = Varint.read(block);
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
            chunk.addSegments(block);
        }

        @Override
        void expectEnd() throws IOException {
            if (block.hasRemaining()) {
                throw new IOException("a block has more columns than its schema");
            }
        }
    }
}
