package io.tidewater.cli.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.Column;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadTest {
    private static final int ROWS_PER_FILE = 6_000;
    private static final Terminal QUIET = new Terminal(
            InputStream.nullInputStream(),
            OutputStream.nullOutputStream(),
            OutputStream.nullOutputStream(),
            Map.of(),
            Clock.systemUTC(),
            new Terminal.Watched(false, false));

    /** Each file is 5.8 MiB, in batches of half a MiB. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "5, 1, 5999", "6, 6000, 6000", "11, 6001, 11999", "99, 12000, 12000"})
    void everyRowIsSentOnceHoweverManyWereKept(long roomMib, long leastKept, long mostKept, @TempDir Path dir)
            throws IOException {
        List<Input> inputs = new ArrayList<>();
        for (long first : new long[] {0, ROWS_PER_FILE}) {
            String rows = LongStream.range(first, first + ROWS_PER_FILE)
                    .mapToObj(id -> id + "," + "x".repeat(1_000))
                    .collect(Collectors.joining("\n", "id,text\n", "\n"));
            Path file = Files.writeString(dir.resolve(first + ".csv"), rows);
            inputs.add(new Input(file.toString(), true, new InputFlags(), QUIET, new Notes(QUIET)));
        }

        try (var kept = new KeptBatches(roomMib << 20)) {
            var table = new TableDefinition(
                    TableName.parse("a.b"), "id", 1, List.of(Schema.parse("id long, text string")), List.of());
            var load = new Load(inputs, List.of(), table, kept, QUIET);

            assertThat(kept.rowCount()).isBetween(leastKept, mostKept);
            for (long stored : new long[] {0, 17, 5_999, 6_000, 11_000, 12_000}) {
                LongStream.Builder ids = LongStream.builder();
                load.read(
                        stored,
                        batch -> LongStream.of(((Column.Longs) batch.decode().column(0)).values())
                                .forEach(ids));
                assertThat(ids.build().toArray())
                        .isEqualTo(LongStream.range(stored, 2 * ROWS_PER_FILE).toArray());
            }
        }
    }
}
