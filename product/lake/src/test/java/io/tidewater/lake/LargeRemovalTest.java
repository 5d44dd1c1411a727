package io.tidewater.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.object.CheckedKeys;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;

/** Removals whose keys would make a longer string than JSON parsers take. Long keys stand in for a quarter of a million files. */
class LargeRemovalTest {
    private static final int FILES = 2_100;
    private static final String STEM = "objects/3/7/" + "k".repeat(10_000);

    private final TestTable table = new TestTable("id int");

    @Test
    void aReplacementOfTooManyFilesIsRefusedAndTheTableCarriesOn() {
        commitManyFiles();

        assertThatThrownBy(this::replaceAll).extracting("code").isEqualTo(ErrorCode.LIMIT_EXCEEDED);

        table.changeOwner();
        assertThat(table.rows()).hasSize(FILES);
    }

    @Test
    void aDeleteTakesTheFilesOfOneManifestInSeveralRounds() {
        commitManyFiles();

        assertThat(table.delete("id >= 0")).isEqualTo(FILES);

        assertThat(TableMetadataParser.fromJson(metadata()).currentSnapshot().summary())
                .containsEntry("total-records", "0");
        appendOneRow();
        table.maintain();
        assertThat(metadata().length()).isLessThan(1 << 20);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void aTableThatAnEarlierReleaseLeftWithSuchAStringWorksAgainAndStillDeletesThoseFiles() {
        appendOneRow();
        replaceAll();
        List<String> keys = IntStream.range(0, FILES).mapToObj(i -> STEM + i).toList();
        keys.forEach(key -> table.store.objects.put(key, new byte[0]));
        String broken = metadata().replaceFirst("\"tidewater.replaced\":\"", "$0" + String.join(",", keys) + ",");
        var stored = CheckedKeys.name(table.nextPrefix() + "v-3", ".metadata.json", broken.getBytes(UTF_8));
        table.store.objects.put(stored.key(), stored.bytes());
        table.base = new BaseTable(stored.key(), table.base.manifestListKey(), table.base.snapshotId(), false);
        assertThat(table.stock().rows()).isEmpty();

        appendOneRow();
        table.maintain();

        assertThat(TableMetadataParser.fromJson(metadata()).currentSnapshot().summary())
                .containsEntry("total-records", "1");
        table.nowMillis = table.base.purgeAtMillis();
        table.finish(table.startRewrite());
        assertThat(keys.stream().filter(table.store.objects::containsKey).count())
                .isZero();
    }

    private void appendOneRow() {
        table.append(Rows.of(table.schema(), 1, List::of));
    }

    private void commitManyFiles() {
        DataFile file =
                table.merge(0, 1, Rows.of(table.schema(), 1, List::of)).files().getFirst();
        byte[] bytes = table.store.objects.remove(file.key());
        String name = file.key().substring(file.key().lastIndexOf('/') + 1);
        List<DataFile> copies = IntStream.range(0, FILES)
                .mapToObj(i -> new DataFile(STEM + i + "/" + name, 1, file.sizeBytes(), file.details()))
                .toList();
        copies.forEach(copy -> table.store.objects.put(copy.key(), bytes));
        table.commit(new Merge(0, 1, 1, copies));
    }

    private void replaceAll() {
        var removal = Removal.of(Filter.parse("id >= 0", table.schema()));
        table.change(new TableChange.Commit(List.of(), new TableChange.Replacement("id >= 0", 0, removal)));
    }

    private String metadata() {
        return new String(table.store.objects.get(table.base.metadataKey()), UTF_8);
    }
}
