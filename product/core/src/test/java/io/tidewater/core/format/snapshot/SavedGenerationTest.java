package io.tidewater.core.format.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.Varint;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedGenerationTest {
    @Test
    void billionsOfRowsThatAreLeftOutAreAllCounted() {
        int each = 4_000_000;
        var batch = new byte[Varint.sizeOf(each)];
        Varint.write(each, batch, 0);
        var logged = Collections.nCopies(1200, new LoggedRows(7, 0, ByteBuffer.wrap(batch)));
        var generation = new Generation(1, 1200L * each, 0, 0, List.of(), logged);

        List<LoggedRows> leftOut =
                SavedGeneration.of(generation).withoutRows().restore().logged();

        assertThat(leftOut).allMatch(LoggedRows::leftOut);
        assertThat(leftOut.stream().mapToLong(LoggedRows::rowCount).sum()).isEqualTo(generation.rows());
    }
}
