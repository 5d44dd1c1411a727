package io.tidewater.repair.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.Timeline;
import io.tidewater.core.format.backup.CursorAhead;
import io.tidewater.core.format.snapshot.SavedTransaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CursorsTest {
    private static final TableDefinition INPUT = table("a.input");
    private static final long COMMITS = 7;

    /** Formats 1 and 2 kept no sequence beside a version, which leaves it at 0. */
    @ParameterizedTest
    @ValueSource(longs = {0, COMMITS})
    void aJobThatIsAheadIsToldThePositionOfItsRestoredInput(long sequence) {
        var backedUp = new BaseTable("version", "list", 1L, false, Timeline.FIRST.at(sequence));
        String later =
                backedUp.numbered(COMMITS).at(COMMITS + 1).position(INPUT).toString();
        Timeline restored = backedUp.on(backedUp.timeline().restoredFrom(INPUT)).numbered(COMMITS);
        var cursors = new Cursors();

        cursors.add(new TableImage(INPUT, backedUp.on(restored), List.of()));
        cursors.add(outputAt(later));

        assertThat(cursors.ahead())
                .extracting(CursorAhead::inputPosition)
                .containsExactly(backedUp.position(INPUT).toString());
    }

    private static TableImage outputAt(String cursor) {
        var job = new SavedTransaction("job", 0, 1, 0, cursor, List.of(), 1, false);
        var home = new TabletImage(
                0, List.of(), 0, List.of(), List.of(job), List.of(), List.of(), 0, List.of(), List.of(), 0, List.of());
        return new TableImage(table("a.output"), new BaseTable("empty", null, null, false), List.of(home));
    }

    private static TableDefinition table(String name) {
        return new TableDefinition(TableName.parse(name), name, 1, List.of(Schema.parse("id long")), List.of());
    }
}
