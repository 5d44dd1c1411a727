package io.tidewater.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What a builder's typed methods took unchecked is judged row by row before it is sent. */
class TypedValuesTest {
    private final List<Long> rejected = new ArrayList<>();

    private RowBatch sent(RowBatch batch) {
        var table = new TableDefinition(TableName.parse("a.b"), "t1", 1, List.of(batch.schema()), List.of());
        EncodedBatch encoded = EncodedBatch.of(table, batch, (row, cause) -> rejected.add(cause.row()));
        return BatchCodec.decode(batch.schema(), encoded.bytes());
    }

    @Test
    void uuidsWhoseWrongLengthsAddUpAreRejected() {
        var rows = RowBatch.builder(Schema.parse("id uuid"));
        for (int length : new int[] {15, 16, 17}) {
            byte[] bytes = new byte[length];
            Arrays.fill(bytes, (byte) length);
            rows.column(0).appendBytes(bytes);
        }

        assertThat(sent(rows.build()).rows())
                .isEqualTo(List.of(Map.of("id", UUID.fromString("10101010-1010-1010-1010-101010101010"))));
        assertThat(rejected).containsExactly(0L, 2L);
    }

    @Test
    void aNullInARequiredElementIsRejectedWithItsRow() {
        var rows = RowBatch.builder(Schema.parse("parts list<long not null>")).addRow(List.of(1L, 2L));
        rows.column(0).child(0).appendNull();
        rows.column(0).endValue();

        assertThat(sent(rows.build()).rows()).isEqualTo(List.of(Map.of("parts", List.of(1L, 2L))));
        assertThat(rejected).containsExactly(1L);
    }
}
