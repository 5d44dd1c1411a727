package io.tidewater.core.merge;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Counters;
import io.tidewater.core.Settings;
import io.tidewater.core.layout.MergeTag;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.pack.ReadAhead;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.port.Lake;
import io.tidewater.core.record.LogRecord;
import io.tidewater.store.Due;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One pass: makes some of a tablet's sealed generations into files, stores them and commits the merge. A large one works
 * on a few pieces at once, and lets go of each file once it is stored. Runs on the loop.
 */
final class Pass {
    private static final int PIECES_AT_ONCE = 4;
    private static final long PIECE_BYTES = 32 << 20;

    /** Until the commit, a file's details are copied into a manifest and a log record, through buffers that double. */
    private static final int DETAIL_COPIES = 6;

    private final Tenure tenure;
    private final ReadAhead reader;
    private final Publisher publisher;
    private final Tablet tablet;
    private final List<Generation> generations;
    private final Queue<Piece> pieces;
    private final int pieceCount;
    private final List<DataFile> files = new ArrayList<>();
    private final List<CompletableFuture<Void>> uploads = new ArrayList<>();
    private long unstoredBytes;

    /** Some files of a piece, and the rest of it. */
    private record Step(Lake.Encoded encoded, Iterator<Lake.Encoded> rest) {
        static Step of(Iterator<Lake.Encoded> steps) {
            return new Step(steps.next(), steps);
        }
    }

    Pass(Tenure tenure, ReadAhead reader, Publisher publisher, Tablet tablet, long through) {
        this.tenure = tenure;
        this.reader = reader;
        this.publisher = publisher;
        this.tablet = tablet;
        this.generations = new ArrayList<>();
        long bytes = 0;
        for (Generation generation : tablet.generations().unmerged()) {
            bytes += generation.bytes();
            if (generation.number() > through || (bytes > mostBytes(tenure.settings()) && !generations.isEmpty())) {
                break;
            }
            generations.add(generation);
            if (generation.cut()) {
                break;
            }
        }
        this.pieces = new ArrayDeque<>(
                Piece.cut(generations, Math.min(PIECE_BYTES, tenure.settings().passBytes() / 2)));
        this.pieceCount = pieces.size();
    }

    /**
     * A tablet has one pass at a time, which mostly waits for uploads and its commit, so only large passes keep up with a
     * backfill. A node that has little memory for rows keeps them to two pieces.
     */
    static long mostBytes(Settings settings) {
        return Math.min(settings.passBytes(), Math.max(2 * PIECE_BYTES, settings.memoryBytes() / 8));
    }

    CompletableFuture<Void> run(WorkerPool.Worker worker, Runnable encoded) {
        var tag = new MergeTag(tablet.index(), generations.getLast().number());
        return tenure.uploads()
                .withLot(
                        tablet.definition(),
                        lot -> CompletableFuture.allOf(IntStream.range(0, PIECES_AT_ONCE)
                                        .mapToObj(_ -> nextPiece(tag.after(lot.keyPrefix()), worker)
                                                .whenComplete((_, _) -> pieces.clear()))
                                        .toArray(CompletableFuture[]::new))
                                .thenCompose(_ -> {
                                    worker.holds(unstoredBytes
                                            + files.stream()
                                                    .mapToLong(file -> DETAIL_COPIES * (long) file.details().length)
                                                    .sum());
                                    encoded.run();
                                    return commit(lot.number(), worker.due());
                                }));
    }

    private CompletableFuture<Void> nextPiece(String keyPrefix, WorkerPool.Worker worker) {
        Piece piece = pieces.poll();
        if (piece == null) {
            return Futures.done();
        }
        TableDefinition table = tablet.definition();
        String prefix = piece.number() == 0 ? keyPrefix : keyPrefix + "p" + piece.number();
        Lake lake = tenure.env().lake();
        CompletableFuture<Step> first = reader.fetch(piece.packed())
                .thenCombineAsync(
                        encodeLogged(table, piece, worker),
                        (ranges, logged) -> {
                            List<Block> blocks = UnmergedRows.blocksOf(ranges, List.of());
                            logged.forEach(blocks::addAll);
                            return Step.of(lake.join(table, blocks, prefix, pieceCount));
                        },
                        worker);
        return store(first, Futures.done(), keyPrefix, worker);
    }

    /** Most of a busy table's pass is encoding the rows that are not packed yet, so each run of them is a slice of its own. */
    private CompletableFuture<List<List<Block>>> encodeLogged(
            TableDefinition table, Piece piece, WorkerPool.Worker worker) {
        List<List<Block>> runs = Block.runs(UnmergedRows.blocksOf(List.of(), piece.logged()));
        BlockCodec codec = tenure.env().lake().blocks();
        return runs.size() < 2
                ? CompletableFuture.completedFuture(runs)
                : Futures.all(runs.stream()
                        .map(run -> CompletableFuture.supplyAsync(() -> codec.encode(table, run), worker))
                        .toList());
    }

    /**
     * A piece's next step is made while this one goes up, once the one {@code before} is stored. The last is left to go up
     * beside the version's metadata.
     */
    private CompletableFuture<Void> store(
            CompletableFuture<Step> making,
            CompletableFuture<Void> before,
            String keyPrefix,
            WorkerPool.Worker worker) {
        return tenure.resume(making).thenCompose(step -> {
            files.addAll(step.encoded.files());
            CompletableFuture<Void> stored = tenure.upload(step.encoded.uploads(), worker.due());
            Iterator<Lake.Encoded> rest = step.rest;
            if (rest.hasNext()) {
                return before.thenCompose(_ ->
                        store(CompletableFuture.supplyAsync(() -> Step.of(rest), worker), stored, keyPrefix, worker));
            }
            if (!pieces.isEmpty()) {
                return CompletableFuture.allOf(before, stored).thenCompose(_ -> nextPiece(keyPrefix, worker));
            }
            uploads.add(stored);
            unstoredBytes +=
                    step.encoded.files().stream().mapToLong(DataFile::sizeBytes).sum();
            return before;
        });
    }

    /** Rule R8: the record is submitted only after the files are stored. */
    private CompletableFuture<Void> commit(long upload, Due due) {
        var merge = new Merge(
                tablet.index(),
                generations.getFirst().number(),
                generations.getLast().number(),
                List.copyOf(files));
        long rows = files.stream().mapToLong(DataFile::rows).sum();
        UnmergedRows.requireAll(tablet.definition(), generations, rows);
        CompletableFuture<Void> stored = CompletableFuture.allOf(uploads.toArray(CompletableFuture[]::new));
        return publisher
                .commitMerge(tablet, new LogRecord.Merged(tablet.ref(), merge, upload), stored, due)
                .thenRun(() -> {
                    tenure.counters().increment(Counters.Count.PASSES);
                    tenure.counters().add(Counters.Count.MERGED_ROWS, rows);
                });
    }
}
