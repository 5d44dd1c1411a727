package io.tidewater.formats.csv;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.Reading;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file of any size as batches of a table, on several threads if it is large. */
public final class CsvFileReader implements BatchReader {
    /** Short rows of a wide table grow so much that the pieces under way would not fit in memory. */
    private static final int MOST_BATCHES_OF_A_PIECE = 3;

    private final Schema target;
    private final Reading reading;
    private final ParallelCsv<List<RowBatch>> pieces;
    private final Deque<RowBatch> ready = new ArrayDeque<>();
    private @Nullable BatchReader rest;

    public CsvFileReader(InputStream in, Schema target, CsvOptions options, Reading reading) throws IOException {
        this(in, target, options, reading, ParallelCsv.PIECE_CHARACTERS);
    }

    CsvFileReader(InputStream in, Schema target, CsvOptions options, Reading reading, int pieceCharacters)
            throws IOException {
        this.target = target;
        this.reading = reading;
        // Whether a column is hexadecimal is judged over all of its values so far.
        boolean needsOrder = reading.binary() == null
                && target.allFields().anyMatch(field -> field.type().equals(Type.BINARY));
        pieces = new ParallelCsv<>(
                in,
                options,
                width -> CsvBatchReader.namesInOrder(target, width, reading),
                reading.notes(),
                needsOrder ? 0 : pieceCharacters);
        // This refuses a header that does not fit the table, before any row is asked for.
        var _ = readerOf(pieces.head());
    }

    @Override
    public @Nullable RowBatch next() throws IOException {
        while (ready.isEmpty() && rest == null) {
            Optional<List<RowBatch>> batches = pieces.next(() -> this::batchesOf);
            if (batches.isPresent()) {
                ready.addAll(batches.get());
            } else {
                rest = readerOf(pieces.rest());
            }
        }
        return rest == null ? ready.remove() : rest.next();
    }

    private Optional<List<RowBatch>> batchesOf(CsvInput piece) throws IOException {
        BatchReader reader = readerOf(piece);
        var batches = new ArrayList<RowBatch>();
        for (RowBatch batch = reader.next(); batch != null; batch = reader.next()) {
            if (batches.size() == MOST_BATCHES_OF_A_PIECE) {
                return Optional.empty();
            }
            batches.add(batch);
        }
        return Optional.of(batches);
    }

    private BatchReader readerOf(CsvInput input) {
        return new CsvBatchReader(input, target, reading, new Budget());
    }
}
