package io.tidewater.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.Merge;
import io.tidewater.lake.audit.Audit;
import io.tidewater.lake.object.CheckedKeys;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AuditTest {
    private final TestTable table = new TestTable("id long");
    private Merge last;

    @BeforeEach
    void commitTwice() {
        table.commit(table.merge(0, 2, Rows.of(table.schema(), 3, List::of)));
        last = table.merge(0, 1, Rows.of(table.schema(), 4, List::of));
        table.commit(last, table.merge(3, 5));
    }

    @Test
    void aSoundTableGivesItsTotals() {
        Audit audit = table.lake.audit(table.base.metadataKey());

        assertThat(audit.problems()).isEmpty();
        assertThat(audit.rows()).isEqualTo(7);
        assertThat(audit.files()).isEqualTo(2);
        assertThat(audit.generationsByTablet()).isEqualTo(Map.of(0, 3L, 3, 5L));
    }

    @Test
    void aGenerationMergedTwiceIsFound() {
        assertThat(problemsAfterEditing("0:3-3", "0:2-3"))
                .anyMatch(problem -> problem.contains("generations 2 to 3 of tablet 0, which was merged through 2"));
    }

    @Test
    void aWrongRowTotalIsFound() {
        assertThat(problemsAfterEditing("\"total-records\":\"7\"", "\"total-records\":\"8\""))
                .anyMatch(problem -> problem.contains("but its files make"));
    }

    @Test
    void aFileListedTwiceIsFound() {
        table.commit(new Merge(0, 4, 4, last.files()));

        assertThat(table.lake.audit(table.base.metadataKey()).problems())
                .singleElement()
                .asString()
                .endsWith(last.files().getFirst().key() + " is listed twice");
    }

    private List<String> problemsAfterEditing(String from, String to) {
        String json =
                new String(table.lake.metadataJson(table.base.metadataKey()).join(), UTF_8);
        var edited = CheckedKeys.name(
                "edited", ".metadata.json", json.replace(from, to).getBytes(UTF_8));
        table.store.objects.put(edited.key(), edited.bytes());
        return table.lake.audit(edited.key()).problems();
    }
}
