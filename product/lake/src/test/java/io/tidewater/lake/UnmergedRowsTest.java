package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.PackBuilder;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.record.TabletRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnmergedRowsTest {
    private static final Schema BEFORE = Schema.parse("id int, url string");
    private static final Schema AFTER = Schema.parse("id long, url string, note string");

    @Test
    void packedAndLoggedRowsOfEitherSchemaAreCopiedIntoOneFileOfTheCurrentOne() {
        var table = new TestTable(BEFORE);
        table.alter(AFTER);
        var first = List.of(logged(0, 1, "/a"), logged(1, 2L, "/b", "new"), logged(0, 3, null));
        byte[] pack = pack(table, first);
        var generation = new Generation(
                1,
                5,
                0,
                0,
                List.of(new PackRange("pack", 0, pack.length)),
                List.of(logged(0, 4, "/d"), logged(1, 5L, "/e", null)));
        var rows = rowsOf(table, generation, pack);

        table.appendBlocks(rows.blocks());
        var decoded = new ArrayList<RowBatch>();
        rows.batches().forEachRemaining(decoded::add);

        List<String> expected = Rows.asText(RowBatch.builder(AFTER)
                .addRow(1L, "/a", null)
                .addRow(2L, "/b", "new")
                .addRow(3L, null, null)
                .addRow(4L, "/d", null)
                .addRow(5L, "/e", null)
                .build());
        assertThat(table.stock().rows()).isEqualTo(expected);
        assertThat(Rows.asText(decoded)).isEqualTo(expected);
    }

    @Test
    void aPackWithFewerRowsThanTheManifestCountsIsNeitherCopiedNorDecoded() {
        var table = new TestTable(BEFORE);
        byte[] pack = pack(table, List.of(logged(0, 1, "/a")));
        var generation = new Generation(1, 2, 0, 0, List.of(new PackRange("short.pack", 0, pack.length)), List.of());
        var rows = rowsOf(table, generation, pack);

        assertThatThrownBy(() -> rows.join(table.lake, table.nextPrefix()))
                .hasMessageContaining("by 1 rows: [short.pack]");
        assertThatThrownBy(() -> rows.batches().forEachRemaining(_ -> {}))
                .hasMessageContaining("by 1 rows: [short.pack]");
    }

    private static UnmergedRows rowsOf(TestTable table, Generation generation, byte[] pack) {
        var range = new CheckedRange(generation.packed().getFirst().key(), pack);
        return new UnmergedRows(table.definition, List.of(generation), List.of(range), table.lake.blocks());
    }

    private static byte[] pack(TestTable table, List<LoggedRows> logged) {
        var source = new PackBuilder.Source(
                new TabletRef(table.definition.name(), table.definition.id(), 0),
                table.definition,
                new Generation(1, logged.size(), 0, 0, List.of(), logged));
        return PackBuilder.fromLog(List.of(source), table.lake.blocks()).bytes();
    }

    private static LoggedRows logged(int schemaId, Object... row) {
        return new LoggedRows(
                1,
                schemaId,
                ByteBuffer.wrap(BatchCodec.encode(RowBatch.builder(schemaId == 0 ? BEFORE : AFTER)
                        .addRow(row)
                        .build())));
    }
}
