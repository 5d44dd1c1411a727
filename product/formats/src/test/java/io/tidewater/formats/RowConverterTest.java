package io.tidewater.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.rows.Times;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Reply.Converted.Rejected;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowConverterTest {
    private static final Schema IDS = Schema.parse("id long not null");

    static Reply.Converted convert(Schema schema, boolean tagged, boolean setAside, byte[] rows) {
        return RowConverter.convert(new Call.ConvertRows(
                TableName.parse("a.b"), schema, tagged, setAside, false, rows, false, false, false, null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneReplyHasEveryBadRowOrOnlyTheFirst(boolean tagged) throws IOException {
        RowBatchBuilder texts = RowBatch.builder(Schema.parse("id string"));
        RowBatch first = texts.addRow("1").addRow("two").build();
        RowBatch second = texts.addRow((Object) null).addRow("4").build();
        byte[] rows = tagged
                ? "[{\"id\": \"1\"}, {\"id\": \"two\"}, {}, {\"id\": [\"decimal\", \"4\"]}]".getBytes(UTF_8)
                : Inputs.write(FileFormat.ARROW, first, second);

        Reply.Converted all = convert(IDS, tagged, true, rows);

        assertThat(all.rejected()).extracting(Rejected::row).containsExactly(1L, 2L);
        assertThat(all.rejected().get(1).message()).isEqualTo("column \"id\": a value is required");
        assertThat(Inputs.read(FileFormat.ARROW, all.rows(), IDS).rows()).hasToString("[{id=1}, {id=4}]");
        assertThat(convert(IDS, tagged, false, rows).rejected())
                .containsExactly(all.rejected().get(0));
    }

    @Test
    void aRowWithNanosecondsIsRejected() throws IOException {
        try (var in = Objects.requireNonNull(getClass().getResourceAsStream("/arrow/nanos.arrows"))) {
            assertThat(convert(Schema.parse("at timestamp"), false, true, in.readAllBytes())
                            .rejected())
                    .containsExactly(new Rejected(
                            1, "column \"at\": " + Times.tooFine("a timestamp").reason()));
        }
    }

    @Test
    void aSmallRowThatStandsForAHugeOneIsRefusedBeforeItIsBuilt() {
        String fields =
                IntStream.range(0, 5_000).mapToObj(i -> "f" + i + " long").collect(Collectors.joining(", "));
        Schema wide = Schema.parse("items list<struct<" + fields + ">>");
        byte[] row = ("[{\"items\": [\"list\"" + ",{}".repeat(100_000) + "]}]").getBytes(UTF_8);

        assertThatThrownBy(() -> convert(wide, true, true, row))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }
}
