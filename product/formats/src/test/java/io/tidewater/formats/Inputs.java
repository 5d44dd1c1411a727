package io.tidewater.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.formats.batch.Defaults;
import io.tidewater.formats.batch.FrameIndex;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Whole inputs and outputs in memory. */
final class Inputs {
    private Inputs() {}

    static byte[] write(FileFormat format, RowBatch... batches) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        BatchWriter writer = format.writer(out, batches[0].schema());
        for (RowBatch batch : batches) {
            writer.write(batch);
        }
        writer.finish();
        return out.toByteArray();
    }

    static RowBatch read(FileFormat format, String text, Schema schema) throws IOException {
        return read(format, text.getBytes(UTF_8), schema);
    }

    static RowBatch read(FileFormat format, byte[] bytes, Schema schema) throws IOException {
        List<RowBatch> batches = drain(format.reader(Compression.plain(new ByteArrayInputStream(bytes)), schema));
        return batches.isEmpty() ? RowBatch.empty(schema) : RowBatch.concat(batches);
    }

    static List<RowBatch> drain(BatchReader reader) throws IOException {
        List<RowBatch> batches = new ArrayList<>();
        for (RowBatch batch = reader.next(); batch != null; batch = reader.next()) {
            BatchCodec.checkValues(batch);
            batches.add(batch);
        }
        return batches;
    }

    static Schema infer(FileFormat format, String text) throws IOException {
        return format.inferSchema(new ByteArrayInputStream(text.getBytes(UTF_8)), CsvOptions.DEFAULTS, Reading.PLAIN);
    }

    /** For CSV whose first line is said to be a header, and JSON whose index is to be left out. */
    static Schema inferAsTold(FileFormat format, String text) throws IOException {
        var reading = new Reading(Defaults.NONE, null, null, new FrameIndex.Dropped(), Rounding.USUAL, _ -> {});
        return format.inferSchema(
                new ByteArrayInputStream(text.getBytes(UTF_8)), CsvOptions.DEFAULTS.assumingHeader(), reading);
    }

    static byte[] arrowFixture(String name) throws IOException {
        try (InputStream in = Inputs.class.getResourceAsStream("/arrow/" + name)) {
            return in.readAllBytes();
        }
    }
}
