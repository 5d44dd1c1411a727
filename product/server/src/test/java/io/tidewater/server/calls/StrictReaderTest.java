package io.tidewater.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.api.Limits;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrictReaderTest {
    private static final TableName TABLE = new TableName("shop", "orders");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyRowsMayFillALargeBody(boolean cbor) throws IOException {
        ObjectMapper wire = cbor ? Wire.CBOR : Wire.JSON;
        StrictReader reader = cbor ? StrictReader.CBOR : StrictReader.JSON;
        int tooMany = Limits.MAX_BYTES_BESIDE_ROWS + 1;
        var rows = new Call.ConvertRows(
                TABLE, Schema.parse("id long"), false, false, false, new byte[tooMany], false, false, false, null);
        var text = new Call.DropTable(TABLE, "x".repeat(tooMany));

        assertThat(reader.readCall(wire.writeValueAsBytes(rows))).isInstanceOf(Call.ConvertRows.class);
        assertThat(reader.readCalls(wire.writeValueAsBytes(new Wire.Request(List.of(rows, rows)))))
                .hasSize(2)
                .hasOnlyElementsOfType(StrictReader.Parsed.Valid.class);
        assertThatThrownBy(() -> reader.readCall(wire.writeValueAsBytes(text)))
                .hasMessageContaining("besides its rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"columns", "rows"})
    void aRouteThatTakesNoRowsLimitsItsWholeBody(String field) {
        String start = "{\"" + field + "\": \"";
        String largest = start + "x".repeat(Limits.MAX_BYTES_BESIDE_ROWS - start.length() - 2) + "\"}";

        assertThat(StrictReader.JSON.read(largest.getBytes(UTF_8), Object.class))
                .isInstanceOf(Map.class);
        assertThatThrownBy(() -> StrictReader.JSON.read((largest + " ").getBytes(UTF_8), Object.class))
                .hasMessageContaining("besides its rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'op': 'convert_rows', %s}", "{%s, 'op': 'convert_rows'}"})
    void aLargeJsonBodyGivesTheSameRowsAndBadBase64SpoilsOnlyItsOwnCall(String shape) throws IOException {
        byte[] rows = new byte[Limits.MAX_BYTES_BESIDE_ROWS];
        new Random(1).nextBytes(rows);
        String schema = Wire.JSON.writeValueAsString(Schema.parse("id long"));
        String escaped = Base64.getEncoder().encodeToString(rows).replace("/", "\\/");
        String calls = Stream.of("AAAAA", escaped, "AA*A", "", "AQ==")
                .map(text -> shape.formatted("'rows' : '" + text + "', 'table': 'shop.orders', 'schema': " + schema))
                .collect(Collectors.joining(", ", "\uFEFF{'calls': [", "]}"));

        assertThat(StrictReader.JSON.readCalls(calls.replace('\'', '"').getBytes(UTF_8)))
                .map(parsed -> parsed instanceof StrictReader.Parsed.Valid(Call.ConvertRows call) ? call.rows() : null)
                .containsExactly(null, rows, null, new byte[0], new byte[] {1});
    }
}
