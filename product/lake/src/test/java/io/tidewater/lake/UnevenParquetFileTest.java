package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.parquet.LocalParquetFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files whose average row says nothing of their largest batch, and one that shrinks as it is read. */
class UnevenParquetFileTest {
    private static final int ROWS = 50_000;
    private static final String LARGE = "x".repeat(50_000);

    @TempDir
    Path dir;

    /** Version 2 writes text as the prefix that it shares with the value before it. */
    @ParameterizedTest
    @CsvSource({"PARQUET_1_0, optional", "PARQUET_1_0, repeated", "PARQUET_2_0, optional", "PARQUET_2_0, repeated"})
    void largeValuesThatLieTogetherComeInSmallBatches(WriterVersion version, String repetition) throws IOException {
        IntFunction<@Nullable String> documents = row -> row < ROWS - 600 ? null : LARGE + row;
        Path path = write(version, repetition, documents);

        int row = 0;
        try (var file = LocalParquetFile.open(path)) {
            for (Iterator<RowBatch> batches = file.batches(); batches.hasNext(); ) {
                RowBatch batch = batches.next();
                assertThat(batch.sizeBytes()).isLessThan(8 << 20);
                for (int i = 0; i < batch.rowCount(); i++, row++) {
                    Object value = batch.get(i, "document");
                    Object document = value instanceof List<?> list ? (list.isEmpty() ? null : list.getFirst()) : value;
                    assertThat(batch.get(i, "id")).isEqualTo(row);
                    assertThat(document).isEqualTo(documents.apply(row));
                }
            }
        }
        assertThat(row).isEqualTo(ROWS);
    }

    @Test
    void aFileThatIsCutShortAsItIsReadFailsByName() throws IOException {
        Path path = write(WriterVersion.PARQUET_1_0, "optional", row -> "row ".repeat(100) + row);

        try (var file = LocalParquetFile.open(path)) {
            Iterator<RowBatch> batches = file.batches();
            batches.next();
            Files.write(path, new byte[0]);

            assertThatThrownBy(() -> batches.forEachRemaining(_ -> {}))
                    .isInstanceOf(TidewaterException.class)
                    .hasMessageContaining(path.toString());
        }
    }

    private Path write(WriterVersion version, String repetition, IntFunction<@Nullable String> documents)
            throws IOException {
        Path path = dir.resolve("rows.parquet");
        var type = MessageTypeParser.parseMessageType(
                "message m {required int32 id; " + repetition + " binary document (STRING);}");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withType(type)
                .withWriterVersion(version)
                .withDictionaryEncoding(false)
                .withMaxRowCountForPageSizeCheck(100)
                .build()) {
            for (int row = 0; row < ROWS; row++) {
                var group = new SimpleGroup(type);
                group.add("id", row);
                String document = documents.apply(row);
                if (document != null) {
                    group.add("document", document);
                }
                writer.write(group);
            }
        }
        return path;
    }
}
