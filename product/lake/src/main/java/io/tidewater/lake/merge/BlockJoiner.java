package io.tidewater.lake.merge;

import io.tidewater.api.bytes.Body;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.compat.ListedStatistics;
import io.tidewater.lake.iceberg.FileDetails;
import io.tidewater.lake.merge.PartitionedBlocks.Undecoded;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.FilePages;
import io.tidewater.lake.object.RawBytes;
import io.tidewater.lake.parquet.FileSummary;
import io.tidewater.lake.parquet.FlatBatches;
import io.tidewater.lake.parquet.GroupPart;
import io.tidewater.lake.parquet.PageBlocks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes one piece of a pass into data files, some at a time. A file keeps the schema that its rows were written in, unless
 * {@link FileSchemas} has it padded. Each partition's rows keep their order, within files and from one file to the next. Memory is bounded however many partitions the rows fall into.
 */
public final class BlockJoiner implements Iterator<Encoded> {
    private static final long STEP_BYTES = 8 << 20;
    private static final int STEP_FILES = 64;

    /** Rows of more partitions than this wait as they are, since their blocks could be many times larger. */
    private static final int MOST_ENCODED_AT_ONCE = 8;

    private static final long LIST_MEMORY_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 32);

    /**
     * A merge's list of files is held until its commit. It may have a file for each so many bytes of memory.
     * Many decimals make each take more. The rows of further partitions share files that are listed under none.
     */
    private static final int MEMORY_FOR_A_FILE = 2 << 10;

    /** Once their details take this fraction of that memory, further files are listed without statistics. */
    private static final int DETAILS_IN_MEMORY = 16;

    private record Target(int schemaId, ByteBuffer label) {}

    /** How the rows of one schema are stored. */
    private record Shape(int schemaId, Schema schema) {}

    private final TableDefinition table;
    private final PartitionedBlocks codec;
    private final String stem;
    private final Effort effort;
    private final FilePages pages;
    private final int mostFiles;
    private final Iterator<List<Block>> runs;
    private final SequencedMap<Target, List<Supplier<Iterator<GroupPart>>>> sorted = new LinkedHashMap<>();
    private final Map<Integer, Shape> shapes = new HashMap<>();

    /** The one shape of all the rows, if a file for each schema would change their order. */
    private final @Nullable Shape shared;

    private Iterator<RowBatch> decoding = Collections.emptyIterator();
    private int decodingSchemaId;
    private long detailBytesLeft;
    private int written;

    /** The files' keys are {@code stem} and a number. The merge has this many {@code pieces}. */
    public BlockJoiner(
            TableDefinition table,
            PartitionedBlocks codec,
            List<Block> blocks,
            String stem,
            int pieces,
            Effort effort,
            FilePages pages) {
        this.effort = effort;
        this.pages = pages;
        this.table = table;
        this.codec = codec;
        this.stem = stem;
        long fileMemory = Math.max(MEMORY_FOR_A_FILE, ListedStatistics.mostAddedBytes(table.schema()));
        this.mostFiles = (int) Math.max(1, LIST_MEMORY_BYTES / fileMemory / pieces);
        this.detailBytesLeft = LIST_MEMORY_BYTES / DETAILS_IN_MEMORY / pieces;
        this.runs = Block.runs(blocks).iterator();
        this.shared = sharedShape(table, blocks);
    }

    /** Writers of two schemas can take turns for as long as they run, so their rows share files in the newer schema. */
    private static @Nullable Shape sharedShape(TableDefinition table, List<Block> blocks) {
        var ids = new ArrayList<Integer>();
        boolean alternate = false;
        for (Block block : blocks) {
            if (!ids.contains(block.schemaId())) {
                ids.add(block.schemaId());
            }
            alternate |= ids.getLast() != block.schemaId();
        }
        if (!alternate) {
            return null;
        }
        int stored = ids.stream()
                .mapToInt(id -> FileSchemas.ofMerged(table, id))
                .max()
                .orElseThrow();
        List<Schema> held = ids.stream().map(table.schemas()::get).toList();
        return new Shape(stored, FileSchemas.shapeOf(table.upTo(stored), held).whole());
    }

    @Override
    public boolean hasNext() {
        return !sorted.isEmpty() || decoding.hasNext() || runs.hasNext();
    }

    @Override
    public Encoded next() {
        if (sorted.isEmpty()) {
            sort();
        }
        var files = new ArrayList<DataFile>();
        var uploads = new ArrayList<Upload>();
        for (long bytes = 0; !sorted.isEmpty() && bytes < STEP_BYTES && files.size() < STEP_FILES; ) {
            var next = sorted.pollFirstEntry();
            Shape shape = shapeOf(next.getKey().schemaId);
            Schema schema = PartitionedBlocks.writtenSchema(shape.schema);
            Iterator<GroupPart> blocks = Iterators.flatMap(next.getValue().iterator(), Supplier::get);
            PageBlocks.Joined file;
            Body body;
            try (FilePages.Writer out = pages.newFile()) {
                file = PageBlocks.join(schema, blocks, effort, out);
                body = out.finish();
            }
            if (blocks.hasNext()) {
                sorted.putFirst(next.getKey(), List.of(() -> blocks));
            }
            FileSummary summary =
                    detailBytesLeft > 0 ? file.summary() : file.summary().lean(schema);
            String name = RawBytes.named(stem + written++, file.rawBytes());
            Upload upload = CheckedKeys.name(FileSchemas.named(name, shape.schemaId), ".parquet", body);
            byte[] details = FileDetails.encode(next.getKey().label, summary);
            uploads.add(upload);
            files.add(new DataFile(upload.key(), summary.rows(), body.size(), details));
            detailBytesLeft -= details.length;
            bytes += body.size();
        }
        return new Encoded(files, uploads);
    }

    private void sort() {
        for (long held = 0; held < Lake.SORTING_BYTES && (decoding.hasNext() || runs.hasNext()); ) {
            if (decoding.hasNext()) {
                held += sortRows(decodingSchemaId, decoding.next());
                continue;
            }
            List<Block> run = runs.next();
            int schemaId = run.getFirst().schemaId();
            Shape shape = shapeOf(schemaId);
            if (shape.schemaId != schemaId) {
                decodingSchemaId = schemaId;
                decoding = Iterators.flatMap(
                        codec.decode(table.schemas().get(schemaId), run),
                        rows -> Projections.inSlices(rows, shape.schema));
            } else if (run.getFirst().form() == Block.Form.COLUMNS) {
                for (Block block : run) {
                    add(schemaId, PartitionedBlocks.labelOf(block.bytes()), () -> partsOf(List.of(block.bytes())));
                }
            } else if (codec.undecoded(table, run) instanceof Undecoded(byte[] label, FlatBatches batches)) {
                add(
                        schemaId,
                        ByteBuffer.wrap(label),
                        () -> List.<GroupPart>of(batches).iterator());
            } else {
                decodingSchemaId = schemaId;
                decoding = codec.decode(table.schemas().get(schemaId), run);
            }
        }
    }

    private Shape shapeOf(int schemaId) {
        if (shared != null) {
            return shared;
        }
        return shapes.computeIfAbsent(schemaId, _ -> {
            Schema own = table.schemas().get(schemaId);
            int stored = FileSchemas.ofMerged(table, schemaId);
            return new Shape(
                    stored,
                    stored == schemaId
                            ? own
                            : FileSchemas.converted(own, table.schemas().get(stored)));
        });
    }

    /** Gives the bytes that stay in memory until the files are written. */
    private long sortRows(int schemaId, RowBatch rows) {
        List<Partitioner.Part> parts = codec.partitionerOf(table, shapeOf(schemaId).schemaId, rows.schema())
                .split(rows, mostFiles);
        boolean now = parts.size() <= MOST_ENCODED_AT_ONCE;
        long held = now ? 0 : rows.sizeBytes() + (long) Integer.BYTES * rows.rowCount() + 256L * parts.size();
        for (Partitioner.Part part : parts) {
            Supplier<List<ByteBuffer>> blocks = () -> PartitionedBlocks.blocksOf(part, effort);
            if (now) {
                List<ByteBuffer> encoded = blocks.get();
                held += encoded.stream().mapToLong(ByteBuffer::remaining).sum();
                blocks = () -> encoded;
            }
            Supplier<List<ByteBuffer>> own = blocks;
            add(schemaId, ByteBuffer.wrap(part.label()), () -> partsOf(own.get()));
        }
        return held;
    }

    private static Iterator<GroupPart> partsOf(List<ByteBuffer> blocks) {
        return Iterators.map(blocks.iterator(), block -> GroupPart.of(PartitionedBlocks.withoutLabel(block)));
    }

    private void add(int sentSchemaId, ByteBuffer label, Supplier<Iterator<GroupPart>> parts) {
        int schemaId = shared == null ? sentSchemaId : shared.schemaId;
        var target = new Target(schemaId, label);
        if (written + sorted.size() >= mostFiles && !sorted.containsKey(target)) {
            target = new Target(
                    schemaId,
                    ByteBuffer.wrap(codec.partitionerOf(table, schemaId).labelOfNone()));
        }
        sorted.computeIfAbsent(target, _ -> new ArrayList<>()).add(parts);
    }
}
