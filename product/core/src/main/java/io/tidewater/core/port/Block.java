package io.tidewater.core.port;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Generation.LoggedRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Some unmerged rows of one schema, from the log or from a pack. Readers share the buffer, and must not move it. */
public record Block(int schemaId, Form form, ByteBuffer bytes) {
    /** Batches are decoded this much at a time: enough to make good pages, and little enough to stay in the cache. */
    private static final int RUN_BYTES = 1 << 20;

    /** How the rows are written. */
    public enum Form {
        /** One batch in the native encoding, as it was logged. */
        BATCH,
        /** One partition's rows in the lake's own form, which a pass copies. */
        COLUMNS,
        /** What format 1 kept in packs: pages whose rows may lie in any partitions. */
        FORMAT_1
    }

    public static Block of(LoggedRows logged) {
        return new Block(logged.schemaId(), Form.BATCH, logged.batch());
    }

    public int sizeBytes() {
        return bytes.remaining();
    }

    /** Cuts blocks into runs of neighbours that have one schema and one form, and are worth decoding together. */
    public static List<List<Block>> runs(List<Block> blocks) {
        var runs = new ArrayList<List<Block>>();
        int start = 0;
        long bytes = 0;
        for (int end = 1; end <= blocks.size(); end++) {
            Block last = blocks.get(end - 1);
            bytes += last.sizeBytes();
            if (end == blocks.size()
                    || bytes + blocks.get(end).sizeBytes() > RUN_BYTES
                    || blocks.get(end).schemaId != last.schemaId
                    || blocks.get(end).form != last.form) {
                runs.add(blocks.subList(start, end));
                start = end;
                bytes = 0;
            }
        }
        return runs;
    }

    /** The rows of a run of batches. */
    public static RowBatch decodeBatches(Schema schema, List<Block> run) {
        return BatchCodec.decodeAll(schema, run.stream().map(Block::bytes).toList());
    }
}
