package io.tidewater.formats;

import static io.tidewater.formats.RandomRows.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.SendableBatches;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RoundTripTest {
    @ParameterizedTest
    @EnumSource
    void everyValueSurvivesWritingAndReading(FileFormat format) throws IOException {
        for (int seed = 0; seed < 60; seed++) {
            RowBatch first = new RandomRows(seed).batch(seed);
            RowBatch second = new RandomRows(-seed).batch(3);

            RowBatch read = Inputs.read(format, Inputs.write(format, first, second), SCHEMA);

            assertThat(read).as("seed %d", seed).isEqualTo(RowBatch.concat(List.of(first, second)));
        }
    }

    @Test
    void anAppendGivesTheSameRowsInEveryFormat() throws IOException {
        RowBatch rows = new RandomRows(1).batch(100);
        byte[] arrow = Inputs.write(FileFormat.ARROW, rows.slice(0, 30), rows.slice(30, 100));

        assertThat(RowFormats.decode(RowFormat.NATIVE, BatchCodec.encode(rows), SCHEMA))
                .isEqualTo(rows);
        assertThat(RowFormats.decode(RowFormat.ARROW, arrow, SCHEMA)).isEqualTo(rows);
        assertThat(RowFormats.decode(RowFormat.JSONL, Inputs.write(FileFormat.JSONL, rows), SCHEMA))
                .isEqualTo(rows);
    }

    @Test
    void rowsEncodedOneByOneDecodeAsOneBatch() {
        RowBatch rows = new RandomRows(2).batch(200);
        List<ByteBuffer> encoded = IntStream.range(0, 200)
                .mapToObj(row -> ByteBuffer.wrap(BatchCodec.encode(rows.select(new int[] {row}))))
                .toList();

        assertThat(BatchCodec.decodeAll(SCHEMA, encoded)).isEqualTo(rows);
    }

    @ParameterizedTest
    @EnumSource
    void aLargeGzippedFileComesInBoundedBatchesAndResumesAtAnyRow(FileFormat format) throws IOException {
        RowBatch rows = new RandomRows(3).batch(30_000);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (OutputStream zipped = new GZIPOutputStream(file)) {
            zipped.write(Inputs.write(format, rows));
        }

        var rest = new SendableBatches(
                format.reader(Compression.plain(new ByteArrayInputStream(file.toByteArray())), SCHEMA), 12_345);
        List<RowBatch> batches = Inputs.drain(() -> {
            SendableBatches.Encoded batch = rest.next();
            return batch == null ? null : decode(batch);
        });

        assertThat(batches).hasSizeGreaterThan(1).allMatch(batch -> batch.sizeBytes() <= BatchReader.TARGET_BYTES);
        assertThat(RowBatch.concat(batches)).isEqualTo(rows.slice(12_345, 30_000));
    }

    private static RowBatch decode(SendableBatches.Encoded batch) {
        return batch.schema().equals(SCHEMA)
                ? batch.decode()
                : BatchCodec.decodeUnrounded(SCHEMA, batch.bytes(), SCHEMA, Integer.MAX_VALUE);
    }

    @Test
    void resumingPastTheEndIsAnError() {
        BatchReader reader = new ArrayDeque<>(List.of(new RandomRows(4).batch(3)))::poll;

        assertThatThrownBy(new SendableBatches(reader, 5)::next).hasMessageContaining("ends 2 rows before");
    }

    @Test
    void aFileNameGivesItsFormat() {
        assertThat(FileFormat.ofFileName("clicks.CSV.gz")).contains(FileFormat.CSV);
        assertThat(FileFormat.ofFileName("clicks.csv.bak")).isEmpty();
    }
}
