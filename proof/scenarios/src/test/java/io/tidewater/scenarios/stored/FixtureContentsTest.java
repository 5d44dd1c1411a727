package io.tidewater.scenarios.stored;

import static io.tidewater.api.time.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.api.wire.Wire;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.repair.loss.StoredCluster;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real node writes the fixture, at its own pace, so this checks that it was caught in every state that was meant. */
class FixtureContentsTest {
    /** The last release's. */
    private static final Path LATEST = FixtureTest.FIXTURES.resolve("format-3");

    private final ThreadScheduler timers = new ThreadScheduler("store", Throwable::printStackTrace);
    private final ObjectStore store = new RetryingStore(new MemoryBucket(Sample.STORE), timers);
    private final List<ShardState> manifests = new ArrayList<>();

    /** What opening the bucket reads: each shard's newest snapshot, and the records after it. */
    private final List<JsonNode> snapshots = new ArrayList<>();

    private final List<JsonNode> records = new ArrayList<>();

    @BeforeEach
    void read() throws IOException {
        FixtureTest.upload(LATEST, store);
        new StoredCluster(store).forEachState(manifests::add);
        for (String key : await(store.list(Keys.SHARDS))) {
            String shard = key.substring(0, key.indexOf('/', Keys.SHARDS.length()));
            String newest = await(store.list(shard + "/snapshots/")).getLast();
            if (key.equals(newest)) {
                snapshots.add(Envelope.SNAPSHOT.read(key, await(store.get(key)), JsonNode.class));
            } else if (key.contains("/log/") && Keys.numberIn(key) > Keys.numberIn(newest)) {
                Envelope.LOG
                        .read(key, await(store.get(key)), JsonNode.class)
                        .get("records")
                        .forEach(records::add);
            }
        }
    }

    @AfterEach
    void stop() {
        timers.close();
    }

    /** The other kinds come from features that the sample does not use. The specimens have those too. */
    @Test
    void itsLogsHoldEveryRecordOfTablesStreamsAndMerges() {
        String kinds = "claim split creating create install installed drop remove open delete append uploaded"
                + " seal merged published retired packed filed swept released";
        assertThat(records).map(record -> record.get(0).asText()).contains(kinds.split(" "));
        assertEachIsFilled(records, "obsolete", "schema", "details");
    }

    @Test
    void aStoredReinstallMakesATabletBesideATombstoneWithItsId() throws IOException {
        ShardId shard = ShardId.root(0, 1);
        var state = new ShardState(Snapshot.empty(shard));

        state.apply(
                LogObject.decode(Keys.log(shard, 1), Files.readAllBytes(LATEST.resolveSibling("records/reinstall"))));

        assertThat(state.hasTombstone("id")).isTrue();
        assertThat(state.tablets()).singleElement().hasToString("web.clicks tablet 1");
    }

    @Test
    void itsSnapshotsHoldStreamsSplitsAndRowsAtEachStage() {
        assertEachIsFilled(
                snapshots,
                "claim",
                "streams",
                "cursor",
                "logged",
                "packed",
                "merges",
                "details",
                "manifest_list_key",
                "estates",
                "tombstones",
                "ended_at_millis");
    }

    @Test
    void aChildReadsItsAncestorsPackAndAnotherHasNoSnapshot() {
        assertThat(manifests)
                .anyMatch(child ->
                        !await(store.list(Keys.snapshotsOf(child.shard()))).isEmpty()
                                && child.packReferences().packs().stream()
                                        .anyMatch(pack -> !pack.key().startsWith(Keys.uploadsOf(child.shard()))))
                .anyMatch(child ->
                        await(store.list(Keys.snapshotsOf(child.shard()))).isEmpty()
                                && child.packReferences().unmergedBytes() > 0);
    }

    @Test
    void itsBaseTablesHaveHistory() throws IOException {
        var operations = new ArrayList<String>();
        for (var table : new StoredCluster(store).tables()) {
            operations.addAll(Wire.JSON
                    .readTree(await(store.get(table.base().metadataKey())))
                    .findValuesAsText("operation"));
        }
        assertThat(operations).contains("append", "replace").hasSizeGreaterThan(Sample.TABLES.size());
    }

    private static void assertEachIsFilled(List<JsonNode> trees, String... fields) {
        for (String field : fields) {
            assertThat(trees)
                    .as(field)
                    .flatMap(tree -> tree.findValues(field))
                    .anyMatch(value -> value.isValueNode() || !value.isEmpty());
        }
    }
}
