package io.tidewater.simulator.lake;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.BatchSlots;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.simulator.world.Cost;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** Blocks of "columns" that are one batch in the native encoding. */
public final class ToyBlocks implements BlockCodec {
    private final Predicate<TableDefinition> unencodable;
    private final ObjLongConsumer<Cost> meter;

    public ToyBlocks() {
        this(_ -> false, (_, _) -> {});
    }

    ToyBlocks(Predicate<TableDefinition> unencodable, ObjLongConsumer<Cost> meter) {
        this.meter = meter;
        this.unencodable = unencodable;
    }

    @Override
    public List<Block> encode(TableDefinition table, List<Block> run) {
        requireEncodable(table);
        run.forEach(block -> meter.accept(Cost.BYTE_ENCODED, block.sizeBytes()));
        int schemaId = run.getFirst().schemaId();
        RowBatch rows = Block.decodeBatches(table.schemas().get(schemaId), run);
        return List.of(new Block(schemaId, Block.Form.COLUMNS, ByteBuffer.wrap(BatchCodec.encode(rows))));
    }

    @Override
    public Iterator<RowBatch> decode(Schema schema, List<Block> run) {
        return List.of(Block.decodeBatches(schema, run)).iterator();
    }

    @Override
    public long[] slotsOf(Schema schema, Block block) {
        return BatchSlots.of(schema, block.bytes());
    }

    /** A pass copies what packs have encoded, and encodes the rest. */
    void spendOnPass(List<Block> rows) {
        meter.accept(Cost.PASS, 1);
        for (Block block : rows) {
            meter.accept(block.form() == Block.Form.BATCH ? Cost.BYTE_ENCODED : Cost.BYTE_MERGED, block.sizeBytes());
        }
    }

    void requireEncodable(TableDefinition table) {
        if (unencodable.test(table)) {
            throw new TidewaterException(ErrorCode.LIMIT_EXCEEDED, "the encoder cannot handle " + table.name());
        }
    }
}
