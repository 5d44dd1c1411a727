package io.tidewater.core.port;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import java.util.Iterator;
import java.util.List;

/** The form in which packs keep rows, which is the lake's own so that a pass can copy it. Thread-safe. */
public interface BlockCodec {
    /**
     * A block of columns for each partition that a {@linkplain Block#runs run} of batches has rows in. If there are so
     * many that those would be far larger than the batches, it gives the run back.
     */
    List<Block> encode(TableDefinition table, List<Block> run);

    /** The rows of a run, which has this schema. The call or the iterator throws if a block is malformed. */
    Iterator<RowBatch> decode(Schema schema, List<Block> run);

    /** For each column, at least the slots of the longest field in it, found without decoding the block. */
    long[] slotsOf(Schema schema, Block block);
}
