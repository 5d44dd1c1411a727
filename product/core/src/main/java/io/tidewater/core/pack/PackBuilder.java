package io.tidewater.core.pack;

import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.BlockCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Lays out a pack: for each generation one range, made of {@link Block}s that each have an envelope. */
public final class PackBuilder {
    /** A block's form is stored as its place in this list. */
    static final List<Block.Form> FORMS = List.of(Block.Form.BATCH, Block.Form.COLUMNS);

    private static final int BLOCK_HEADER_BYTES = Integer.BYTES + 1;

    public record Built(byte[] bytes, List<LogRecord.PackEntry> entries) {}

    /** The logged rows of one generation, as they were when the pack was planned. */
    public record Source(TabletRef tablet, TableDefinition definition, long generation, List<LoggedRows> logged) {}

    private PackBuilder() {}

    /** The {@code DecodingMemory} that {@link #build} needs. */
    public static long decodingBytes(List<Source> sources, BlockCodec codec) {
        return sources.stream()
                .mapToLong(source -> UnmergedRows.decodingBytes(
                        source.definition(), UnmergedRows.blocksOf(List.of(), source.logged()), codec, 0))
                .max()
                .orElse(0);
    }

    public static Built build(List<Source> sources, BlockCodec codec) {
        var blocks = new ArrayList<Block>();
        var entries = new ArrayList<LogRecord.PackEntry>();
        int size = 0;
        for (Source source : sources) {
            int start = size;
            for (Block block : encode(source, codec)) {
                blocks.add(block);
                size = Math.addExact(size, Envelope.OVERHEAD_BYTES + BLOCK_HEADER_BYTES + block.sizeBytes());
            }
            entries.add(new LogRecord.PackEntry(source.tablet(), source.generation(), start, size - start));
        }
        var pack = ByteBuffer.allocate(size);
        for (Block block : blocks) {
            Envelope.PACK_BLOCK.wrapInPlace(
                    pack,
                    () -> pack.putInt(block.schemaId())
                            .put((byte) FORMS.indexOf(block.form()))
                            .put(block.bytes().duplicate()));
        }
        return new Built(pack.array(), entries);
    }

    /** Rows that cannot be encoded are kept as they were logged, so that only their own table's passes fail. */
    private static List<Block> encode(Source source, BlockCodec codec) {
        List<Block> batches = UnmergedRows.blocksOf(List.of(), source.logged());
        try {
            var blocks = new ArrayList<Block>();
            Block.runs(batches).forEach(run -> blocks.addAll(codec.encode(source.definition(), run)));
            return blocks;
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(PackBuilder.class)
                    .warn(
                            "rows of {} are packed as they were logged: {}",
                            source.tablet().table(),
                            e.toString());
            return batches;
        }
    }
}
