package io.tidewater.lake.merge;

import io.tidewater.api.rows.BatchSlots;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.lake.compat.DisputedPartitions;
import io.tidewater.lake.compat.RequiredFields;
import io.tidewater.lake.compat.StoredNames;
import io.tidewater.lake.iceberg.FileDetails;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.parquet.FlatBatches;
import io.tidewater.lake.parquet.PageBlocks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pack blocks that each hold one partition's rows, labelled with the start of their file's {@link FileDetails}. */
public final class PartitionedBlocks implements BlockCodec {
    private static final int MOST_PARTITIONS = 1024;

    /** A block repeats every column's header and bounds, which outweighs the rows if each partition has only a few. */
    private static final int MOST_GROWTH = 2;

    private static final int GROWTH_ALLOWANCE_BYTES = 4 << 10;

    /** Logged batches whose rows all have this label. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Undecoded(byte[] label, FlatBatches batches) {}

    private final PartitionSpecs specs;

    public PartitionedBlocks(PartitionSpecs specs) {
        this.specs = specs;
    }

    @Override
    public List<Block> encode(TableDefinition table, List<Block> run) {
        int schemaId = run.getFirst().schemaId();
        Schema schema = table.schemas().get(schemaId);
        long room = GROWTH_ALLOWANCE_BYTES
                + MOST_GROWTH * run.stream().mapToLong(Block::sizeBytes).sum();
        Undecoded whole = undecoded(table, run);
        if (whole != null) {
            ByteBuffer block = PageBlocks.encode(whole.label, writtenSchema(schema), whole.batches);
            return block.remaining() > room ? run : List.of(new Block(schemaId, Block.Form.COLUMNS, block));
        }
        List<Partitioner.Part> parts =
                partitionerOf(table, schemaId).split(Block.decodeBatches(schema, run), MOST_PARTITIONS);
        if (parts.size() > MOST_PARTITIONS) {
            return run;
        }
        var blocks = new ArrayList<Block>(parts.size());
        for (Partitioner.Part part : parts) {
            for (ByteBuffer block : blocksOf(part, Effort.COMPRESS)) {
                blocks.add(new Block(schemaId, Block.Form.COLUMNS, block));
                room -= block.remaining();
            }
            if (room < 0) {
                return run;
            }
        }
        return blocks;
    }

    /** Null unless the run is of batches that can go straight to pages, and are seen to lie in one partition. */
    @Nullable
    Undecoded undecoded(TableDefinition table, List<Block> run) {
        int schemaId = run.getFirst().schemaId();
        FlatBatches batches = run.getFirst().form() == Block.Form.BATCH
                ? FlatBatches.of(table.schemas().get(schemaId), run)
                : null;
        byte[] label = batches == null ? null : partitionerOf(table, schemaId).labelOfAll(batches);
        return batches == null || label == null ? null : new Undecoded(label, batches);
    }

    @Override
    public Iterator<RowBatch> decode(Schema schema, List<Block> run) {
        return switch (run.getFirst().form()) {
            case BATCH -> List.of(Block.decodeBatches(schema, run)).iterator();
            case COLUMNS ->
                Iterators.map(
                        PageBlocks.decode(
                                writtenSchema(schema),
                                run.stream()
                                        .map(block -> withoutLabel(block.bytes()))
                                        .toList()),
                        rows -> new RowBatch(schema, rows.rowCount(), rows.columns()));
            case FORMAT_1 ->
                PageBlocks.decode(
                        schema,
                        run.stream()
                                .map(block -> PageBlocks.fromFormat1(block.bytes()))
                                .toList());
        };
    }

    @Override
    public long[] slotsOf(Schema schema, Block block) {
        return switch (block.form()) {
            case BATCH -> BatchSlots.of(schema, block.bytes());
            case COLUMNS -> PageBlocks.slotsOf(writtenSchema(schema), withoutLabel(block.bytes()));
            case FORMAT_1 -> PageBlocks.slotsOf(schema, PageBlocks.fromFormat1(block.bytes()));
        };
    }

    Partitioner partitionerOf(TableDefinition table, int schemaId) {
        return partitionerOf(table, schemaId, table.schemas().get(schemaId));
    }

    /**
     * For rows that have only some of that schema's columns. A table with a primary key gets its partitions from maintenance, since
     * grouping its rows here would lose their order (rule K2).
     */
    Partitioner partitionerOf(TableDefinition table, int schemaId, Schema rows) {
        return new Partitioner(
                rows,
                table.primaryKey() == null
                        ? specs.forRows(table, schemaId)
                        : specs.of(table).byId(DisputedPartitions.SPEC_ID));
    }

    /** The schema of blocks and files, which differs from the table's only inside nested columns and in its {@link StoredNames}. */
    static Schema writtenSchema(Schema schema) {
        for (Field field : schema.fields()) {
            if (field.type().isNested()) {
                return StoredNames.of(RequiredFields.relaxed(schema));
            }
        }
        return StoredNames.of(schema);
    }

    static RowBatch asWritten(RowBatch rows) {
        Schema written = writtenSchema(rows.schema());
        return written.equals(rows.schema()) ? rows : new RowBatch(written, rows.rowCount(), rows.columns());
    }

    static List<ByteBuffer> blocksOf(Partitioner.Part part, Effort effort) {
        return PageBlocks.encode(part.label(), asWritten(part.rows()), effort);
    }

    static ByteBuffer labelOf(ByteBuffer block) {
        return PageBlocks.sized(block.duplicate());
    }

    static ByteBuffer withoutLabel(ByteBuffer block) {
        ByteBuffer rest = block.duplicate();
        PageBlocks.sized(rest);
        return rest;
    }
}
