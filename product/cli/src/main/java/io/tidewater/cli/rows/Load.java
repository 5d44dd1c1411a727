package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.text.Words;
import io.tidewater.cli.terminal.ProgressBar;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.stream.StreamWriter;
import io.tidewater.formats.batch.SendableBatches.Encoded;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Files whose rows make one sequence, checked to its end. A bad row found midway would leave a part of them stored, and
 * the repaired file, being another file, could not resume.
 */
final class Load {
    private final List<Input> inputs;
    private final long[] rowCounts;
    private final TableDefinition table;
    private final KeptBatches kept;
    private final String fingerprint;
    private final String fingerprintOfBytes;
    private long total;
    private long batches;

    /** @param flags those that change which rows a file stands for */
    Load(List<Input> inputs, List<String> flags, TableDefinition table, KeptBatches kept, Terminal terminal)
            throws IOException {
        this.inputs = inputs;
        this.table = table;
        this.kept = kept;
        this.rowCounts = new long[inputs.size()];
        var bar = new ProgressBar(terminal, "Checking", 0);
        var ofBytes = new ArrayList<String>();
        var withFolders = new ArrayList<String>();
        for (int i = 0; i < rowCounts.length; i++) {
            Input input = inputs.get(i);
            input.pin().fingerprintInBackground();
            long before = total;
            read(input, 0, batch -> {
                kept.offer(batch);
                batches++;
                total += batch.rowCount();
                bar.show(total);
            });
            input.refuseUnendedLine();
            ofBytes.add(input.pin().fingerprint());
            withFolders.add(ofBytes.getLast());
            withFolders.addAll(input.folders().usedBy(table.schema()));
            rowCounts[i] = total - before;
            input.noteSkippedRows();
            if (input.hasRowsOfSpaces()) {
                // An older command skips such rows, so neither may resume from an offset that the other has counted.
                List.of(ofBytes, withFolders).forEach(parts -> parts.add("rows of spaces"));
            }
        }
        // A file that has changed is probably still being written, and finding that out now costs no row.
        for (Input input : inputs) {
            input.pin().checkContents();
        }
        this.fingerprint = Fingerprint.of(withFolders, flags);
        this.fingerprintOfBytes = Fingerprint.of(ofBytes, flags);
    }

    long rowCount() {
        return total;
    }

    /** Whether it can be stored in part. */
    boolean hasSeveralBatches() {
        return batches > 1;
    }

    /** The same for two loads only if they give the same rows in the same order. */
    String fingerprint() {
        return fingerprint;
    }

    /** How many of these rows a stream has stored. It holds one load, so its offset counts that load's rows. */
    long rowsStoredBy(StreamWriter writer) {
        String cursor = writer.cursor();
        boolean unused = cursor == null && writer.nextOffset() == 0;
        boolean sameBytes = fingerprintOfBytes.equals(cursor);
        if (unused
                || fingerprint.equals(cursor)
                || (sameBytes
                        && inputs.stream()
                                .allMatch(input -> input.folders().given().isEmpty()))) {
            return writer.nextOffset();
        }
        String what = sameBytes
                ? " of the same contents, but without the values that folders give them now, so nothing was appended. To finish that load as it began, copy the contents out of those folders. Otherwise give this one"
                : " of a different file or list of files, or of this one under other flags, so nothing was appended. Give this load";
        throw new TidewaterException(
                ErrorCode.BAD_REQUEST,
                "stream \"" + writer.name() + "\" holds " + Words.counted(writer.nextOffset(), "row") + what
                        + " a --stream name of its own.");
    }

    /** Passes on the rows after the first {@code skip}. */
    void read(long skip, Consumer<Encoded> sink) throws IOException {
        kept.read(skip, sink);
        long left = Math.max(skip, kept.rowCount());
        for (int i = 0; i < rowCounts.length; i++) {
            if (left < rowCounts[i]) {
                read(inputs.get(i), left, sink);
            }
            left = Math.max(0, left - rowCounts[i]);
        }
    }

    private void read(Input input, long skip, Consumer<Encoded> sink) throws IOException {
        read(input, inputs.size() == 1, table, skip, sink);
    }

    /** A failure names the input, unless it is the only one. */
    static void read(Input input, boolean alone, TableDefinition table, long skip, Consumer<Encoded> sink)
            throws IOException {
        try {
            input.read(table, skip, sink);
        } catch (TidewaterException e) {
            boolean named = alone || String.valueOf(e.getMessage()).contains(input.name());
            throw named ? e : new TidewaterException(e.code(), input.name() + ": " + e.getMessage(), e);
        }
    }
}
