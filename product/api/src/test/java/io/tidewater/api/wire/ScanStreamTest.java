package io.tidewater.api.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ScanStreamTest {
    private static final RowBatch ROWS =
            RowBatch.builder(Schema.parse("id long")).addRow(1).addRow(2).build();

    private final ByteArrayOutputStream out = new ByteArrayOutputStream();

    private ScanStream.Reader read(int bytes) {
        return new ScanStream.Reader(new ByteArrayInputStream(out.toByteArray(), 0, bytes));
    }

    @Test
    void onlyTheWholeStreamIsASuccess() throws IOException {
        var writer = new ScanStream.Writer(out, ROWS.schema());
        writer.write(ROWS);
        writer.finish();

        var whole = read(out.size());
        assertThat(whole.next()).isEqualTo(ROWS);
        assertThat(whole.next()).isNull();
        for (int length = 0; length < out.size(); length++) {
            int cut = length;
            assertThatThrownBy(() -> read(cut).count()).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void aFailureMidwayReachesTheReaderWithItsCode() throws IOException {
        var writer = new ScanStream.Writer(out, ROWS.schema());
        writer.write(ROWS);
        writer.fail(new TidewaterException(ErrorCode.CORRUPT, "a pack is missing"));

        assertThatThrownBy(read(out.size())::count)
                .hasMessage("a pack is missing")
                .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT);
    }

    @Test
    void aCountNeedsNoRows() throws IOException {
        new ScanStream.Writer(out, ROWS.schema()).finishWithCount(5_000_000_000L);

        assertThat(read(out.size()).count()).isEqualTo(5_000_000_000L);
    }
}
