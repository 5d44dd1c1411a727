package io.tidewater.core.pack;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.Varint;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.BlockCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decodes the rows of a generation, once its ranges are fetched. Its methods work on the calling thread. */
public final class UnmergedRows {
    /** A null is one bit in the log, and up to seventeen bytes in memory. */
    private static final int MOST_GROWTH = 17 * Byte.SIZE;

    /** Rows that grow at most so many times, or to at most the allowance, are counted by their stored size alone. */
    private static final int ORDINARY_GROWTH = 4;

    private static final long GROWTH_ALLOWANCE_BYTES = 1 << 20;

    /** Slices of a generation's rows. */
    public interface Batches extends Iterator<RowBatch> {
        /** Frees the decoded rows that slices are cut from. They are decoded again if more are taken. */
        void letGo();

        /** A bound on what it holds at a time, with a slice and its encoding, apart from strings and binaries. */
        long mostSlotBytes();
    }

    private UnmergedRows() {}

    /**
     * The {@code DecodingMemory} that it takes to make pages of these blocks a run at a time, while up to {@code keptBytes}
     * of earlier runs stay decoded. It is zero unless they are mostly nulls.
     */
    public static long decodingBytes(TableDefinition table, List<Block> blocks, BlockCodec codec, long keptBytes) {
        long all = 0;
        long largest = 0;
        for (List<Block> run : Block.runs(blocks)) {
            if (run.getFirst().form() != Block.Form.COLUMNS) {
                long weight = weighIfReadable(table, run, codec);
                if (weight
                        > ORDINARY_GROWTH
                                * run.stream().mapToLong(Block::sizeBytes).sum()) {
                    all += weight;
                    largest = Math.max(largest, weight);
                }
            }
        }
        return all > GROWTH_ALLOWANCE_BYTES ? Math.min(all, keptBytes + largest) : 0;
    }

    /** Damage is left for the decoder to report. */
    private static long weighIfReadable(TableDefinition table, List<Block> run, BlockCodec codec) {
        try {
            List<Field> fields = table.schemas().get(run.getFirst().schemaId()).fields();
            if (run.getFirst().form() != Block.Form.BATCH || hasLists(fields)) {
                return weigh(table, run, codec);
            }
            long rows = run.stream()
                    .mapToLong(block -> Varint.read(block.bytes().duplicate()))
                    .sum();
            return rows * Projections.rowBytes(fields);
        } catch (RuntimeException _) {
            return 0;
        }
    }

    /** What a run's slots weigh in the table's current schema. */
    private static long weigh(TableDefinition table, List<Block> run, BlockCodec codec) {
        Schema stored = table.schemas().get(run.getFirst().schemaId());
        long[] slots = new long[stored.size()];
        for (Block block : run) {
            long[] more = codec.slotsOf(stored, block);
            Arrays.setAll(slots, column -> slots[column] + more[column]);
        }
        var slotsById = HashMap.<Integer, Long>newHashMap(slots.length);
        for (int column = 0; column < slots.length; column++) {
            slotsById.put(stored.fields().get(column).id(), slots[column]);
        }
        // An added column has a slot for each row, and no stored one has fewer.
        long mostRows = Arrays.stream(slots).min().orElse(0);
        return table.schema().fields().stream()
                .mapToLong(field -> slotsById.getOrDefault(field.id(), mostRows) * Projections.rowBytes(List.of(field)))
                .sum();
    }

    private static boolean hasLists(List<Field> fields) {
        return fields.stream()
                .map(Field::type)
                .anyMatch(type -> type instanceof Type.Struct ? hasLists(type.children()) : type.isNested());
    }

    /** The blocks of these ranges, and then the logged batches. */
    public static List<Block> blocksOf(List<CheckedRange> ranges, List<LoggedRows> logged) {
        var blocks = new ArrayList<Block>();
        ranges.forEach(range -> blocks.addAll(range.blocks()));
        logged.forEach(batch -> blocks.add(Block.of(batch)));
        return blocks;
    }

    /** Batches of the table's current schema. The iterator throws rather than end with any row missing. */
    public static Batches batches(
            TableDefinition table, Generation generation, List<CheckedRange> fetched, BlockCodec codec) {
        List<List<Block>> allRuns = Block.runs(blocksOf(fetched, generation.logged()));
        Iterator<List<Block>> runs = allRuns.iterator();
        return new Batches() {
            private List<Block> run = List.of();
            private @Nullable Iterator<RowBatch> slices = Collections.emptyIterator();
            private long rowsBeforeRun;
            private long rowsGiven;

            @Override
            public void letGo() {
                slices = run.isEmpty() ? slices : null;
            }

            @Override
            public long mostSlotBytes() {
                List<Field> fields = table.schema().fields();
                long weight = hasLists(fields)
                        ? reading(() -> allRuns.stream()
                                .mapToLong(each -> weigh(table, each, codec))
                                .max()
                                .orElse(0))
                        : generation.rows() * Projections.rowBytes(fields);
                long mostDecoded = Math.min(MOST_GROWTH * generation.bytes(), Limits.MAX_DECOMPRESSED_BYTES);
                return Math.min(weight, mostDecoded) + 3 * Math.min(weight, Projections.SLICE_BYTES);
            }

            private <T> T reading(Supplier<T> step) {
                try {
                    return step.get();
                } catch (RuntimeException e) {
                    if (TidewaterException.from(e).code() == ErrorCode.LIMIT_EXCEEDED) {
                        throw e;
                    }
                    throw Envelope.unreadable(String.join(" or ", packsOf(List.of(generation))), e);
                }
            }

            private Iterator<RowBatch> slices() {
                if (slices == null) {
                    slices = slicesOf(table, run, rowsGiven - rowsBeforeRun, codec);
                }
                while (!slices.hasNext() && runs.hasNext()) {
                    run = runs.next();
                    rowsBeforeRun = rowsGiven;
                    slices = slicesOf(table, run, 0, codec);
                }
                return slices;
            }

            @Override
            public boolean hasNext() {
                boolean more = reading(() -> slices().hasNext());
                if (!more) {
                    requireAll(table, List.of(generation), rowsGiven);
                }
                return more;
            }

            @Override
            public RowBatch next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                RowBatch batch = slices().next();
                rowsGiven += batch.rowCount();
                return batch;
            }
        };
    }

    private static Iterator<RowBatch> slicesOf(TableDefinition table, List<Block> run, long from, BlockCodec codec) {
        var toSkip = new AtomicLong(from);
        return Iterators.flatMap(
                codec.decode(table.schemas().get(run.getFirst().schemaId()), run),
                batch -> Projections.inSlices(batch, table.schema(), toSkip.getAndAdd(-batch.rowCount())));
    }

    /** Throws {@link ErrorCode#CORRUPT} unless the shard's state counts this many rows in the generations. */
    public static void requireAll(TableDefinition table, List<Generation> generations, long rows) {
        long missing = generations.stream().mapToLong(Generation::rows).sum() - rows;
        if (missing != 0) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "the packs of " + table.name() + " differ from its manifest by " + missing + " rows: "
                            + packsOf(generations));
        }
    }

    /** The rows in one range of the pack {@code key}, for a caller that knows of no generation. */
    public static long count(TableDefinition table, String key, CheckedRange range, BlockCodec codec) {
        long count = 0;
        try {
            for (Iterator<RowBatch> batches = decode(table, range.blocks(), codec); batches.hasNext(); ) {
                count += batches.next().rowCount();
            }
        } catch (RuntimeException e) {
            throw Envelope.unreadable(key, e);
        }
        return count;
    }

    private static Iterator<RowBatch> decode(TableDefinition table, List<Block> blocks, BlockCodec codec) {
        return Iterators.flatMap(
                Block.runs(blocks).iterator(),
                run -> codec.decode(table.schemas().get(run.getFirst().schemaId()), run));
    }

    private static List<String> packsOf(List<Generation> generations) {
        return GenerationReader.rangesOf(generations).stream()
                .map(PackRange::key)
                .distinct()
                .toList();
    }
}
