package io.tidewater.core.pack;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.layout.Envelope;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.record.TabletRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Lays out a pack: for each generation one range, made of blocks that each hold a schema id and some rows. Logged
 * batches are joined into larger ones here, which compress better and leave a pass less to do.
 */
public final class PackBuilder {
    private static final int BLOCK_BYTES = 1 << 20;

    public record Built(byte[] bytes, List<LogRecord.PackEntry> entries) {}

    /** One generation, as it was when the pack was planned. */
    public record Source(TabletRef tablet, TableDefinition definition, Generation generation) {}

    private final List<ByteBuffer> blocks = new ArrayList<>();
    private final List<LogRecord.PackEntry> entries = new ArrayList<>();
    private int size;

    private PackBuilder() {}

    /** A pack of the rows that are only in the log. */
    public static Built fromLog(List<Source> sources, BlockCodec codec) {
        return new PackBuilder().build(sources, source -> {
            var blocks = new ArrayList<ByteBuffer>();
            for (List<LoggedRows> run : runs(source.generation().logged())) {
                blocks.add(block(run.getFirst().schemaId(), codec.encode(join(source.definition(), run))));
            }
            return blocks;
        });
    }

    /** A pack of the blocks that are still in use in other packs, copied as they are. */
    public static Built fromPacks(List<Source> sources, Map<String, byte[]> packs) {
        return new PackBuilder().build(sources, source -> {
            var blocks = new ArrayList<ByteBuffer>();
            for (PackRange range : source.generation().packed()) {
                byte[] pack = packs.get(range.key());
                if (pack != null) {
                    blocks.add(ByteBuffer.wrap(pack, (int) range.offset(), range.length()));
                }
            }
            return blocks;
        });
    }

    /** Cuts logged batches into runs that have one schema and make about one block. */
    static List<List<LoggedRows>> runs(List<LoggedRows> logged) {
        var runs = new ArrayList<List<LoggedRows>>();
        int start = 0;
        long bytes = 0;
        for (int i = 0; i < logged.size(); i++) {
            bytes += logged.get(i).sizeBytes();
            if (i + 1 == logged.size()
                    || bytes + logged.get(i + 1).sizeBytes() > BLOCK_BYTES
                    || logged.get(i + 1).schemaId() != logged.get(i).schemaId()) {
                runs.add(logged.subList(start, i + 1));
                start = i + 1;
                bytes = 0;
            }
        }
        return runs;
    }

    static RowBatch join(TableDefinition table, List<LoggedRows> run) {
        return BatchCodec.decodeAll(
                table.schemas().get(run.getFirst().schemaId()),
                run.stream().map(LoggedRows::batch).toList());
    }

    private static ByteBuffer block(int schemaId, byte[] rows) {
        return ByteBuffer.wrap(Envelope.PACK_BLOCK.wrap(ByteBuffer.allocate(Integer.BYTES + rows.length)
                .putInt(schemaId)
                .put(rows)
                .array()));
    }

    private Built build(List<Source> sources, Function<Source, List<ByteBuffer>> blocksOf) {
        for (Source source : sources) {
            int start = size;
            for (ByteBuffer block : blocksOf.apply(source)) {
                blocks.add(block);
                size = Math.addExact(size, block.remaining());
            }
            if (size > start) {
                entries.add(new LogRecord.PackEntry(
                        source.tablet(), source.generation().number(), start, size - start));
            }
        }
        var pack = ByteBuffer.allocate(size);
        blocks.forEach(pack::put);
        return new Built(pack.array(), entries);
    }
}
