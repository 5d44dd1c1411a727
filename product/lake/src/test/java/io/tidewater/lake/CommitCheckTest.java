package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Levels;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.commit.VersionCache;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.iceberg.Summary.Amount;
import io.tidewater.lake.maintenance.PreparedRemoval;
import io.tidewater.lake.maintenance.PreparedRewrite;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.LakeStore;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whichever writer of manifests errs, a version whose rows or files do not add up is never made. */
class CommitCheckTest {
    /** What each of the table's two manifests lists. */
    private static final Amount ONE_MANIFEST = new Amount(2, 6, 0);

    private final TestTable table = new TestTable("id int, part int", "part");
    private final LakeStore store = new LakeStore(table.store);

    @BeforeEach
    void appendTwice() {
        append();
        append();
    }

    @Test
    void aRoundOfMaintenanceThatLeavesFilesOut() {
        PreparedRewrite round = lackingAManifest((PreparedRewrite) table.startRewrite());

        assertRefused(() -> table.change(new TableChange.Replace(round)));
    }

    @Test
    void aDeleteThatLeavesOutTheFilesWhichStay() {
        PreparedRemoval round = sifted("id = 1");
        var faulty = new PreparedRemoval(lackingAManifest(round.split()), round.doomed());

        assertRefused(() -> table.change(new TableChange.Remove(faulty, null)));
    }

    @Test
    void aDeleteThatDropsMoreFilesThanItNames() {
        PreparedRemoval round = sifted("part = 1");
        PreparedRemoval.Doomed all = round.doomed().getFirst();
        var fewer = new PreparedRemoval.Doomed(
                all.manifest(), all.spec(), all.entries().subList(0, 1));

        assertRefused(
                () -> table.change(new TableChange.Remove(new PreparedRemoval(round.split(), List.of(fewer)), null)));
    }

    @Test
    void anAppendThatDoesNotListItsFiles() {
        assertRefusedToBuild(commit -> commit.addSnapshot(
                1, commit.manifests(), List.of(), commit.parentSummary().afterCommit(1, ONE_MANIFEST, false)));
    }

    @Test
    void aRewriteThatAdmitsToLosingRows() {
        assertRefusedToBuild(commit -> commit.addSnapshot(
                1,
                commit.manifests().subList(0, 1),
                List.of(),
                commit.parentSummary().afterRewrite(Amount.NONE, ONE_MANIFEST, List.of())));
    }

    @Test
    void oneManifestTwiceInPlaceOfAnother() {
        assertRefusedToBuild(commit -> {
            Manifest first = commit.manifests().getFirst();
            commit.addSnapshot(1, List.of(first, first), List.of(), replacing(commit));
        });
    }

    @Test
    void aManifestThatIsKeptAndAlsoLeftToExpire() {
        assertRefusedToBuild(commit -> commit.addSnapshot(
                1,
                commit.manifests(),
                List.of(),
                replacing(commit, store.keyOf(commit.manifests().getFirst().path()))));
    }

    @Test
    void metadataThatAParserWouldRefuse() {
        String huge = "x".repeat(20_000_001);

        assertRefusedToBuild(commit -> commit.addSnapshot(1, commit.manifests(), List.of(), replacing(commit, huge)));
        assertRefusedToBuild(commit -> commit.changeProperties(_ -> Map.of("name", huge)));
        assertRefusedToBuild(commit -> commit.changeProperties(_ -> Map.of("n".repeat(100_000), "value")));
    }

    @Test
    void butATableWhoseTotalsAreAlreadyWrongGoesOnAndStillFailsItsAudit() {
        String json = new String(table.store.objects.get(table.base.metadataKey()), StandardCharsets.UTF_8)
                .replace("\"total-records\":\"12\"", "\"total-records\":\"20\"");
        var stored =
                CheckedKeys.name(table.nextPrefix() + "v-3", ".metadata.json", json.getBytes(StandardCharsets.UTF_8));
        table.store.objects.put(stored.key(), stored.bytes());
        table.base = new BaseTable(stored.key(), table.base.manifestListKey(), table.base.snapshotId(), false);

        append();

        assertThat(table.delete("id = 1")).isEqualTo(3);
        assertThat(table.lake.audit(table.base.metadataKey()).problems())
                .anyMatch(problem -> problem.contains("but its files make"));
    }

    private void append() {
        table.append(Rows.of(table.schema(), 6, id -> List.of(id, id % 2)));
    }

    private PreparedRemoval sifted(String where) {
        return (PreparedRemoval) table.startSifting(Removal.of(Filter.parse(where, table.schema())), true);
    }

    private static Summary replacing(Commit commit, String... keys) {
        return commit.parentSummary().afterRewrite(Amount.NONE, Amount.NONE, List.of(keys));
    }

    private static PreparedRewrite lackingAManifest(PreparedRewrite round) {
        return new PreparedRewrite(
                round.schemaId(),
                round.snapshotId(),
                round.stored(),
                round.wasted(),
                round.uploads(),
                round.oldManifests(),
                round.newManifests().subList(1, round.newManifests().size()),
                round.removed(),
                round.added(),
                round.replacedKeys(),
                round.history(),
                round.moves(),
                round.more());
    }

    private void assertRefusedToBuild(Consumer<Commit> build) {
        var commits = new Commit.Factory(
                store,
                new VersionCache(store, Runnable::run, 1 << 20),
                new PartitionSpecs(),
                Runnable::run,
                () -> Levels.LOWEST);
        assertRefused(() -> Futures.await(
                commits.after(table.base, table.definition, table.nextPrefix(), table.nowMillis, commit -> {
                    build.accept(commit);
                    return commit.finish(false);
                })));
    }

    private static void assertRefused(ThrowingCallable change) {
        assertThatThrownBy(change).hasMessageContaining("was not published");
    }
}
