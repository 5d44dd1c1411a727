package io.tidewater.cli.rows;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.cli.terminal.ProgressBar;
import io.tidewater.cli.terminal.Terminal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Files whose rows make one sequence, checked to its end. A bad row found midway would leave a part of them stored, and
 * the mended file, being another file, could not resume.
 */
final class Load {
    private final List<Input> inputs;
    private final long[] rowCounts;
    private final String fingerprint;
    private long total;

    Load(List<Input> inputs, Schema table, Terminal terminal) throws IOException {
        this.inputs = inputs;
        this.rowCounts = new long[inputs.size()];
        var bar = new ProgressBar(terminal, "Checking", 0);
        var rows = new AtomicLong();
        var fingerprints = new ArrayList<String>();
        for (int i = 0; i < rowCounts.length; i++) {
            Input input = inputs.get(i);
            fingerprints.add(input.fingerprint());
            fingerprints.addAll(input.folders().usedBy(table));
            read(input, table, 0, batch -> bar.show(rows.addAndGet(batch.rowCount())));
            rowCounts[i] = rows.get() - total;
            total = rows.get();
        }
        byte[] all = String.join("\n", fingerprints).getBytes(StandardCharsets.UTF_8);
        this.fingerprint =
                fingerprints.size() == 1 ? fingerprints.getFirst() : Input.fingerprint(new ByteArrayInputStream(all));
    }

    long rowCount() {
        return total;
    }

    /** The same for two loads only if they give the same rows in the same order. */
    String fingerprint() {
        return fingerprint;
    }

    /** Passes on the rows after the first {@code skip}. */
    void read(Schema table, long skip, Consumer<RowBatch> sink) throws IOException {
        long left = skip;
        for (int i = 0; i < rowCounts.length; i++) {
            if (left < rowCounts[i]) {
                read(inputs.get(i), table, left, sink);
            }
            left = Math.max(0, left - rowCounts[i]);
        }
    }

    private void read(Input input, Schema table, long skip, Consumer<RowBatch> sink) throws IOException {
        try {
            input.read(table, skip, sink);
        } catch (TidewaterException e) {
            boolean named = inputs.size() == 1 || String.valueOf(e.getMessage()).contains(input.name());
            throw named ? e : new TidewaterException(e.code(), input.name() + ": " + e.getMessage(), e);
        }
    }
}
