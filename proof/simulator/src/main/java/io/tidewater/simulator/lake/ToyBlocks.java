package io.tidewater.simulator.lake;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.BlockCodec;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/** Pack blocks in the native encoding. */
public final class ToyBlocks implements BlockCodec {
    @Override
    public byte[] encode(RowBatch batch) {
        return BatchCodec.encode(batch);
    }

    @Override
    public Iterator<RowBatch> decode(Schema schema, List<ByteBuffer> blocks) {
        return List.of(BatchCodec.decodeAll(
                        schema, blocks.stream().map(ByteBuffer::slice).toList()))
                .iterator();
    }
}
