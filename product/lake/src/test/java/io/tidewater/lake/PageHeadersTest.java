package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.parquet.ParquetReader;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A large file is read by ranges, and then no checksum covers a page's header. */
class PageHeadersTest {
    private static final int ROWS = 200;
    private static final int HEADER_BYTES = 28;

    @ParameterizedTest
    @CsvSource({"long, 1000000000", "long not null, 1000000000", "double, 1000000000", "long, 3", "double, 3"})
    void noChangeToOneOfItsBytesGivesOtherValues(String type, long distinct) {
        var table = new TestTable("v " + type);
        var random = new Random(1);
        RowBatch rows = Rows.of(table.schema(), ROWS, _ -> List.of(random.nextLong(distinct)));
        byte[] file = table.store.objects.get(table.encode(rows).getFirst().key());
        var reader = ParquetReader.ofDataFile("the file", ROWS, file);
        int header =
                (int) reader.rowGroups(table.schema()).next().metadata().columns.getFirst().meta_data.data_page_offset;
        byte[] expected = BatchCodec.encode(rows);

        for (int at = header; at < header + HEADER_BYTES; at++) {
            for (int change = 1; change < 256; change++) {
                byte[] damaged = file.clone();
                damaged[at] ^= (byte) change;
                try {
                    byte[] read = BatchCodec.encode(
                            reader.batches(table.schema(), damaged).next());
                    assertThat(Arrays.equals(read, expected))
                            .as("byte %d ^ %d", at - header, change)
                            .isTrue();
                } catch (TidewaterException e) {
                    assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
                }
            }
        }
    }
}
