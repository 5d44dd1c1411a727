package io.tidewater.formats.csv;

import io.tidewater.api.error.TidewaterException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a large CSV input on several threads, with the result that one thread would have.
 *
 * <p>The input is cut into pieces at line breaks, and each piece is parsed as if it began with a record. That is only a guess, since
 * the break may lie inside quotes. But then the piece before ends in an open quote, and fails. So the results are taken in order, and
 * from the first piece that fails for any reason, the caller reads {@link #rest} on one thread. That also gives every error its
 * usual message and line.
 */
final class ParallelCsv<T> {
    /** Larger pieces load more slowly, and smaller ones no faster. It is fixed, so that a file gives the same batches on every machine. */
    static final int PIECE_CHARACTERS = 512 << 10;

    /** Until the JVM has optimized the parser, its code counts its own calls, and threads that share those counters slow each other. */
    private static final int PIECES_ALONE = 8;

    /** A piece and its rows take up to about 16 MiB. Beyond eight, the thread that decodes the file is the limit. */
    private static final int MOST_UNDER_WAY = Math.clamp(
            Math.min(
                    Runtime.getRuntime().availableProcessors() + 1,
                    Runtime.getRuntime().maxMemory() >> 26),
            1,
            8);

    interface Work<T> {
        /** Reads a piece to its end, on any thread. It may give up by giving nothing. */
        Optional<T> on(CsvInput piece) throws IOException;
    }

    private record Done<T>(T result, List<Runnable> reports, DatabaseText databaseText) {}

    private record Task<T>(Piece piece, CompletableFuture<Optional<Done<T>>> done) {}

    private final CsvText source;
    private final IntFunction<List<String>> namesFor;
    private final Consumer<String> notes;
    private final Deque<Task<T>> underWay = new ArrayDeque<>();
    private final CsvInput head;

    /** Null if the head reads the whole input. */
    private final @Nullable Pieces pieces;

    /** The piece that has the header, until its work has begun. */
    private @Nullable Piece first;

    private int taken;
    private boolean stopped;

    /** @param pieceCharacters 0 to read on one thread */
    ParallelCsv(
            InputStream in,
            CsvOptions options,
            IntFunction<List<String>> namesFor,
            Consumer<String> notes,
            int pieceCharacters)
            throws IOException {
        this.source = CsvText.of(in, options);
        this.namesFor = namesFor;
        this.notes = notes;
        // A pipe's rows are sent as they come, and a line break after a backslash ends no record.
        if (pieceCharacters == 0 || options.origin().unendedLine() != null || options.hasEscapes()) {
            head = fromStart(source);
            pieces = null;
            return;
        }
        var cutter = new Pieces(source, pieceCharacters);
        first = cutter.fitInOne() ? null : cutter.next();
        CsvInput ofFirst = first == null ? null : headIn(first);
        pieces = ofFirst == null ? null : cutter;
        head = ofFirst != null ? ofFirst : fromStart(cutter.rest(source, first == null ? List.of() : List.of(first)));
    }

    private CsvInput fromStart(CsvText text) throws IOException {
        return new CsvInput(text, namesFor, notes, Runnable::run);
    }

    private @Nullable CsvInput headIn(Piece piece) throws IOException {
        try {
            return fromStart(textOf(piece));
        } catch (TidewaterException mayGoOnInTheNextPiece) {
            return null;
        }
    }

    /** An input that has read the header. Its rows are not to be read. */
    CsvInput head() {
        return head;
    }

    /**
     * The result of the next piece, or nothing once the caller must go on with {@link #rest}.
     *
     * @param work is asked on this thread, once for each piece
     */
    Optional<T> next(Supplier<Work<T>> work) {
        if (pieces == null || stopped) {
            return Optional.empty();
        }
        while (underWay.size() < (taken < PIECES_ALONE ? 1 : MOST_UNDER_WAY)) {
            Piece piece = first != null ? first : pieces.next();
            if (piece == null) {
                break;
            }
            boolean hasHeader = first != null;
            first = null;
            Work<T> its = work.get();
            underWay.add(new Task<>(piece, CompletableFuture.supplyAsync(() -> attempt(its, piece, hasHeader))));
        }
        Done<T> done =
                underWay.isEmpty() ? null : underWay.element().done.join().orElse(null);
        if (done == null || !head.databaseText().join(done.databaseText)) {
            stopped = true;
            return Optional.empty();
        }
        taken++;
        pieces.recycle(underWay.remove().piece);
        done.reports.forEach(Runnable::run);
        return Optional.of(done.result);
    }

    private Optional<Done<T>> attempt(Work<T> work, Piece piece, boolean hasHeader) {
        var reports = new ArrayList<Runnable>();
        try {
            CsvInput input = hasHeader
                    ? new CsvInput(textOf(piece), namesFor, notes, reports::add)
                    : head.later(textOf(piece), reports::add);
            return work.on(input).map(result -> new Done<>(result, reports, input.databaseText()));
        } catch (IOException | TidewaterException leftToOneThread) {
            return Optional.empty();
        }
    }

    /** The rows that {@link #next} has not given, which are usually none. To be called once. */
    CsvInput rest() throws IOException {
        if (pieces == null) {
            return head;
        }
        CsvText text = pieces.rest(source, underWay.stream().map(Task::piece).toList());
        CsvInput rest = taken > 0 ? head.later(text, Runnable::run) : fromStart(text);
        var _ = rest.databaseText().join(head.databaseText());
        return rest;
    }

    private CsvText textOf(Piece piece) {
        return source.stretch(piece.reader(), piece.linesBefore());
    }
}
