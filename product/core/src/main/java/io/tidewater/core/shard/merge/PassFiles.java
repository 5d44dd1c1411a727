package io.tidewater.core.shard.merge;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.lease.PackReads;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.memory.DecodingMemory;
import io.tidewater.core.pack.FetchedRanges;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.port.Lake;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Makes rows into data files and stores them, for a merge or a staged batch. It works on a few pieces at once, and lets go
 * of each file once it is stored. Used once, on the loop.
 */
final class PassFiles {
    /** More than there are cores, since a piece spends as long going up as being encoded. */
    static final int PIECES_AT_ONCE = 8;

    /** So many logged rows take a core some 20 ms, and several times that in a burst. No such pass leaves pages raw. */
    private static final long SIDE_BY_SIDE_BYTES = 4 << 20;

    /** Until the commit, a file's details are copied into a manifest and a log record, through buffers that double. */
    private static final int DETAIL_COPIES = 6;

    private final ShardContext context;
    private final PackReads reader;
    private final Tablet tablet;
    private final Queue<PassChunk> pieces;
    private final int pieceCount;

    /** By the number of their piece, since pieces end in any order. */
    private final SortedMap<Integer, List<DataFile>> filesByPiece = new TreeMap<>();

    private final List<CompletableFuture<Void>> uploads = new ArrayList<>();
    private long unstoredBytes;
    private volatile boolean hasCopied;

    /** Some files of a piece, and the rest of it, which still reads the {@code fetched} ranges. */
    private record Step(int piece, Lake.Encoded encoded, Iterator<Lake.Encoded> rest, FetchedRanges fetched) {
        /** Makes the next files. After the last ones the same core can use the ranges' buffer again for its next pass. */
        static Step of(int piece, Iterator<Lake.Encoded> steps, FetchedRanges fetched) {
            Lake.Encoded encoded = steps.next();
            if (steps.hasNext()) {
                return new Step(piece, encoded, steps, fetched);
            }
            fetched.release();
            return new Step(piece, encoded, Collections.emptyIterator(), FetchedRanges.of(List.of()));
        }
    }

    PassFiles(ShardContext context, PackReads reader, Tablet tablet, List<PassChunk> pieces) {
        this.context = context;
        this.reader = reader;
        this.tablet = tablet;
        this.pieces = new ArrayDeque<>(pieces);
        this.pieceCount = pieces.size();
    }

    /** Gives the files, in the order of their rows, once all are encoded. The last ones may not be {@link #stored} yet. */
    CompletableFuture<List<DataFile>> make(String keyPrefix, Workers.Worker worker) {
        return Futures.allOf(IntStream.range(0, Math.min(PIECES_AT_ONCE, pieceCount))
                        .mapToObj(_ -> nextPiece(keyPrefix, worker).whenComplete((_, _) -> pieces.clear()))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> {
                    List<DataFile> files =
                            filesByPiece.values().stream().flatMap(List::stream).toList();
                    worker.holds(unstoredBytes
                            + files.stream()
                                    .mapToLong(file -> DETAIL_COPIES * (long) file.details().length)
                                    .sum());
                    return files;
                });
    }

    CompletableFuture<Void> stored() {
        return Futures.allOf(uploads.toArray(CompletableFuture[]::new));
    }

    boolean hasCopied() {
        return hasCopied;
    }

    /** Whether the store has answered for every file so far. */
    boolean isUploaded() {
        return uploads.stream().allMatch(CompletableFuture::isDone);
    }

    private CompletableFuture<Void> nextPiece(String keyPrefix, Workers.Worker worker) {
        PassChunk piece = pieces.poll();
        if (piece == null) {
            return Futures.done();
        }
        TableDefinition table = tablet.definition();
        String prefix = piece.number() == 0 ? keyPrefix : keyPrefix + "p" + piece.number();
        DecodingMemory.Lease memory = worker.leaseDecodingMemory();
        CompletableFuture<Step> first = reader.fetchFor(
                piece.packed(), worker, fetched -> encode(table, piece, prefix, fetched, worker, memory));
        return store(first, Futures.done(), keyPrefix, worker, memory).whenComplete((_, _) -> memory.giveBack());
    }

    /** Makes a piece's first step. Runs in a slice of the worker. */
    private CompletableFuture<Step> encode(
            TableDefinition table,
            PassChunk piece,
            String prefix,
            FetchedRanges fetched,
            Workers.Worker worker,
            DecodingMemory.Lease memory) {
        Lake lake = context.env().lake();
        Lake.Effort effort = worker.effort();
        if (effort == Lake.Effort.COPY) {
            hasCopied = true;
        }
        List<Block> blocks = piece.blocks(fetched.ranges());
        Function<List<Block>, Step> join =
                rows -> Step.of(piece.number(), lake.join(table, rows, prefix, pieceCount, effort), fetched);
        long decodingBytes = UnmergedRows.decodingBytes(table, blocks, lake.blocks(), Lake.SORTING_BYTES);
        return decodingBytes == 0 && effort == Lake.Effort.COMPRESS && piece.loggedBytes() >= SIDE_BY_SIDE_BYTES
                ? encodeSideBySide(table, blocks, worker).thenApply(join)
                : memory.take(decodingBytes, () -> join.apply(blocks), worker);
    }

    /** Encodes the logged rows as a pack would, a run to a slice. The thread that ends last goes on with them all. */
    private CompletableFuture<List<Block>> encodeSideBySide(
            TableDefinition table, List<Block> blocks, Executor slices) {
        BlockCodec codec = context.env().lake().blocks();
        return Futures.all(Block.runs(blocks).stream()
                        .map(run -> run.getFirst().form() == Block.Form.BATCH
                                ? Futures.supplyAsync(() -> codec.encode(table, run), slices)
                                : Futures.completed(run))
                        .toList())
                .thenApply(runs -> runs.stream().flatMap(List::stream).toList());
    }

    /**
     * A piece's next step is made while this one goes up, once the one {@code before} is stored. The last is left to go up
     * beside the version's metadata.
     */
    private CompletableFuture<Void> store(
            CompletableFuture<Step> making,
            CompletableFuture<Void> before,
            String keyPrefix,
            Workers.Worker worker,
            DecodingMemory.Lease memory) {
        return context.resume(making).thenCompose(step -> {
            filesByPiece.computeIfAbsent(step.piece, _ -> new ArrayList<>()).addAll(step.encoded.files());
            CompletableFuture<Void> stored = context.upload(step.encoded.uploads(), worker.due());
            long bytes =
                    step.encoded.files().stream().mapToLong(DataFile::sizeBytes).sum();
            Iterator<Lake.Encoded> rest = step.rest;
            if (rest.hasNext()) {
                int piece = step.piece;
                FetchedRanges fetched = step.fetched;
                watch(before, worker, memory);
                return before.thenCompose(_ -> store(
                        Futures.supplyAsync(() -> Step.of(piece, rest, fetched), worker),
                        stored,
                        keyPrefix,
                        worker,
                        memory));
            }
            memory.giveBack();
            if (!pieces.isEmpty()) {
                return Futures.allOf(before, stored).thenCompose(_ -> nextPiece(keyPrefix, worker));
            }
            uploads.add(stored);
            unstoredBytes += bytes;
            return before;
        });
    }

    private void watch(CompletableFuture<Void> upload, Workers.Worker worker, DecodingMemory.Lease memory) {
        if (!upload.isDone() && memory.isHeld()) {
            context.chores().after(Workers.PATIENCE, () -> {
                if (!upload.isDone()) {
                    worker.isHeldUpWith(memory);
                    watch(upload, worker, memory);
                }
            });
        }
    }
}
