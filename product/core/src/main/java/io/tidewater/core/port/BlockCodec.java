package io.tidewater.core.port;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/** The form in which packs keep rows, which is the lake's own so that a pass can copy it. Thread-safe. */
public interface BlockCodec {
    /** The batch must have rows. */
    byte[] encode(RowBatch batch);

    /** The rows of blocks that all have this schema. The call or the iterator throws if one is malformed. */
    Iterator<RowBatch> decode(Schema schema, List<ByteBuffer> blocks);
}
