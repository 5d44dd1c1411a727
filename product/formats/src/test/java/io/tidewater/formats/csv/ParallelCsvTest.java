package io.tidewater.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.Reading;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** However a file is cut into pieces, it gives what one thread reads from it: the same rows, skipped lines, types and errors. */
class ParallelCsvTest {
    private static final Schema TABLE = Schema.parse("id long, note string");
    private static final List<String> ODD_ROWS = List.of(
            "1,\"two\nlines\"",
            "1,\"\n2,looks like a row\n\"",
            "1,12\" disc",
            "1,\"say \"\"hi\"\"\"",
            "1,a\r2,b",
            "1,a\r",
            ",",
            "",
            " ,",
            "NA,é🐀",
            "\\N,a",
            "1,a\\nb",
            "1.5,a",
            "x,a",
            "1,a,b",
            "1,\"unclosed",
            "1," + "long ".repeat(40));

    @Test
    void piecesOfAnySizeGiveWhatOneThreadDoes() throws IOException {
        for (int seed = 0; seed < 600; seed++) {
            var random = new Random(seed);
            var text = new StringBuilder(random.nextBoolean() ? "id,note" : "\n\"id\",\"note\n\"");
            List<String> odd =
                    random.ints(3, 0, ODD_ROWS.size()).mapToObj(ODD_ROWS::get).toList();
            for (int row = 0; row < 120; row++) {
                text.append('\n').append(random.nextInt(15) == 0 ? odd.get(random.nextInt(3)) : row + ",r" + row);
            }
            byte[] file =
                    text.append(random.nextBoolean() ? "\n" : "").toString().getBytes(UTF_8);
            int size = 8 + random.nextInt(120);

            assertThat(read(file, size)).as("seed %d", seed).isEqualTo(read(file, 0));
            assertThat(infer(file, size)).as("seed %d", seed).isEqualTo(infer(file, 0));
        }
    }

    @Test
    void anOrdinaryFileLeavesNoRowToOneThread() throws IOException {
        byte[] file = ("id,note\n" + "1,\"a\nb\"\n2,c\n".repeat(500)).getBytes(UTF_8);
        var pieces = new ParallelCsv<Integer>(
                new ByteArrayInputStream(file), CsvOptions.DEFAULTS, _ -> List.of(), _ -> {}, 100);
        ParallelCsv.Work<Integer> count = piece -> {
            int rows = 0;
            while (piece.nextRow()) {
                rows++;
            }
            return Optional.of(rows);
        };

        int rows = 0;
        for (Optional<Integer> some = pieces.next(() -> count); some.isPresent(); some = pieces.next(() -> count)) {
            rows += some.get();
        }

        assertThat(rows).isEqualTo(1000);
        assertThat(pieces.rest().nextRow()).isFalse();
    }

    @Test
    void bytesThatAreNoTextFailTheReadWhereverTheyAre() throws IOException {
        byte[] file = ("id,note\n" + "1,a\n".repeat(50_000)).getBytes(UTF_8);
        file[file.length - 2] = (byte) 0xff;

        assertThat(read(file, 1_000)).contains("is not UTF-8");
    }

    private static String read(byte[] file, int pieceCharacters) throws IOException {
        var skipped = new ArrayList<Long>();
        CsvOptions plain = CsvOptions.DEFAULTS;
        var options = new CsvOptions(
                UTF_8,
                0,
                null,
                null,
                plain.notation(),
                null,
                null,
                new CsvOptions.EmptyRows.Skipped(skipped::add, () -> {}),
                plain.origin());
        try {
            var reader =
                    new CsvFileReader(new ByteArrayInputStream(file), TABLE, options, Reading.PLAIN, pieceCharacters);
            var rows = new ArrayList<Object>();
            for (RowBatch batch = reader.next(); batch != null; batch = reader.next()) {
                rows.addAll(batch.rows());
            }
            return rows + " without the lines " + skipped;
        } catch (TidewaterException refusal) {
            return String.valueOf(refusal.getMessage());
        }
    }

    private static String infer(byte[] file, int pieceCharacters) throws IOException {
        try {
            return CsvInference.infer(new ByteArrayInputStream(file), CsvOptions.DEFAULTS, _ -> {}, pieceCharacters)
                    .toString();
        } catch (TidewaterException refusal) {
            return String.valueOf(refusal.getMessage());
        }
    }
}
