package io.tidewater.core.pack;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.Iterators;
import io.tidewater.core.layout.Envelope;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.port.Lake;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Supplier;

/** The rows of some generations, once their ranges are fetched. Its methods work on the calling thread. */
public final class UnmergedRows {
    /** Blocks are decoded several at a time, which costs less than one by one and takes a copy of them. */
    private static final int RUN_BYTES = 4 << 20;

    private sealed interface Part {}

    /** Neighbouring blocks of one schema. */
    private static final class Packed implements Part {
        final int schemaId;
        final List<ByteBuffer> blocks = new ArrayList<>();
        final Set<String> keys = new LinkedHashSet<>();
        long bytes;

        Packed(int schemaId) {
            this.schemaId = schemaId;
        }
    }

    private record Logged(List<LoggedRows> run) implements Part {}

    private final TableDefinition table;
    private final List<Generation> generations;
    private final List<CheckedRange> fetched;
    private final BlockCodec codec;

    /** {@code fetched} holds the {@link GenerationReader#rangesOf} the generations. */
    public UnmergedRows(
            TableDefinition table, List<Generation> generations, List<CheckedRange> fetched, BlockCodec codec) {
        this.table = table;
        this.generations = generations;
        this.fetched = fetched;
        this.codec = codec;
    }

    /** Batches of the table's current schema. The iterator throws rather than end with any row missing. */
    public Iterator<RowBatch> batches() {
        // Nothing is read before the first batch is asked for.
        Iterator<Part> parts =
                Iterators.flatMap(List.of(this).iterator(), rows -> rows.parts().iterator());
        Iterator<RowBatch> batches = Iterators.flatMap(parts, part -> batchesOf(part, table, codec));
        return new Iterator<>() {
            private long rowsGiven;

            @Override
            public boolean hasNext() {
                boolean more = batches.hasNext();
                if (!more) {
                    requireAll(rowsGiven);
                }
                return more;
            }

            @Override
            public RowBatch next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                RowBatch batch = batches.next();
                rowsGiven += batch.rowCount();
                return batch;
            }
        };
    }

    /** Copies the rows into data files without decoding them, or throws if any is missing. */
    public Lake.Encoded join(Lake lake, String keyPrefix) {
        Lake.Encoded joined = lake.join(table, blocks(), keyPrefix);
        requireAll(joined.files().stream().mapToLong(DataFile::rows).sum());
        return joined;
    }

    /** Blocks of the table's current schema. Only logged rows and those of an older schema have to be encoded. */
    public List<ByteBuffer> blocks() {
        var blocks = new ArrayList<ByteBuffer>();
        for (Part part : parts()) {
            if (part instanceof Packed packed && packed.schemaId == table.schemaId()) {
                blocks.addAll(packed.blocks);
            } else {
                batchesOf(part, table, codec)
                        .forEachRemaining(batch -> blocks.add(ByteBuffer.wrap(codec.encode(batch))));
            }
        }
        return blocks;
    }

    /** Throws {@link ErrorCode#CORRUPT} unless the manifest counts this many rows in the generations. */
    private void requireAll(long rows) {
        long missing = generations.stream().mapToLong(Generation::rows).sum() - rows;
        if (missing != 0) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "the packs of " + table.name() + " differ from its manifest by " + missing + " rows: "
                            + GenerationReader.rangesOf(generations).stream()
                                    .map(PackRange::key)
                                    .distinct()
                                    .toList());
        }
    }

    /** The rows in one range of a pack, for a caller that knows of no generation. */
    public static long count(TableDefinition table, CheckedRange range, BlockCodec codec) {
        var parts = new ArrayList<Part>();
        addBlocks(parts, range);
        long count = 0;
        for (Part part : parts) {
            for (Iterator<RowBatch> batches = batchesOf(part, table, codec); batches.hasNext(); ) {
                count += batches.next().rowCount();
            }
        }
        return count;
    }

    private List<Part> parts() {
        var parts = new ArrayList<Part>();
        Iterator<CheckedRange> ranges = fetched.iterator();
        for (Generation generation : generations) {
            generation.packed().forEach(_ -> addBlocks(parts, ranges.next()));
            PackBuilder.runs(generation.logged()).forEach(run -> parts.add(new Logged(run)));
        }
        return parts;
    }

    private static void addBlocks(List<Part> parts, CheckedRange range) {
        for (ByteBuffer payload : range.payloads()) {
            int schemaId = reading(Set.of(range.key()), payload::getInt);
            if (parts.isEmpty()
                    || !(parts.getLast() instanceof Packed last
                            && last.schemaId == schemaId
                            && last.bytes < RUN_BYTES)) {
                parts.add(new Packed(schemaId));
            }
            var run = (Packed) parts.getLast();
            run.bytes += payload.remaining();
            run.keys.add(range.key());
            run.blocks.add(payload);
        }
    }

    private static Iterator<RowBatch> batchesOf(Part part, TableDefinition table, BlockCodec codec) {
        return switch (part) {
            case Logged logged ->
                List.of(PackBuilder.join(table, logged.run()).project(table.schema()))
                        .iterator();
            case Packed packed -> {
                Iterator<RowBatch> decoded =
                        reading(packed.keys, () -> codec.decode(table.schemas().get(packed.schemaId), packed.blocks));
                yield new Iterator<>() {
                    @Override
                    public boolean hasNext() {
                        return reading(packed.keys, decoded::hasNext);
                    }

                    @Override
                    public RowBatch next() {
                        return reading(packed.keys, () -> decoded.next().project(table.schema()));
                    }
                };
            }
        };
    }

    private static <T> T reading(Set<String> keys, Supplier<T> step) {
        try {
            return step.get();
        } catch (RuntimeException e) {
            throw Envelope.unreadable(String.join(" or ", keys), e);
        }
    }
}
