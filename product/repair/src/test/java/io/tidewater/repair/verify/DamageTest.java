package io.tidewater.repair.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.table.Generation;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.api.wire.Wire;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.TrashList;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.repair.loss.StoredCluster;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damages a bucket that a real node wrote. */
class DamageTest {
    private static final Path FIXTURE = Path.of("../../proof/fixtures/format-1");
    private static final String TYPES = "sample.types";
    private static final String SPREAD = "sample.spread";

    private final MemoryBucket bucket = new MemoryBucket("s3://tidewater/sample");
    private final ThreadScheduler timers = new ThreadScheduler("store", Throwable::printStackTrace);
    private final ObjectStore store = new RetryingStore(bucket, timers);
    private final List<ShardState> manifests = new ArrayList<>();

    @BeforeEach
    void load() throws IOException {
        try (Stream<Path> files = Files.walk(FIXTURE)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                bucket.put(FIXTURE.relativize(file).toString(), Files.readAllBytes(file));
            }
        }
        new StoredCluster(store).forEachState(manifests::add);
    }

    @AfterEach
    void stop() {
        timers.close();
    }

    @Test
    void theUndamagedBucketIsSoundAndIsLeftAsItWas() {
        var before = new TreeMap<>(bucket.objects());

        Findings findings = verify();

        assertThat(findings.faults()).isEmpty();
        assertThat(findings.changed()).isFalse();
        assertThat(findings.tables()).isEqualTo(6);
        assertThat(findings.baseRows()).isEqualTo(32);
        assertThat(findings.unpublishedRows()).isEqualTo(31);
        assertThat(findings.trash()).isNotEmpty();
        assertThat(findings.orphans()).isNotEmpty();
        assertThat(findings.strays()).isEmpty();
        assertThat(bucket.objects()).isEqualTo(before);
    }

    @Test
    void aFlippedBitInAnyObjectInUseIsNamed() {
        assertEachIsNamed(inUse(_ -> true), bytes -> {
            bytes[bytes.length / 2] ^= 4;
            return bytes;
        });
    }

    @Test
    void anObjectThatIsCutShortIsNamed() {
        assertEachIsNamed(oneOfEachKind(), bytes -> Arrays.copyOf(bytes, bytes.length - 1));
        assertEachIsNamed(oneOfEachKind(), _ -> new byte[0]);
    }

    @Test
    void anyMissingUploadIsNamed() {
        List<String> uploads = inUse(key -> key.startsWith(Keys.UPLOADS));
        assertThat(uploads).map(DamageTest::kindOf).contains("pack", "parquet", "avro", "json");
        assertEachIsNamed(uploads, _ -> null);
    }

    @Test
    void aHoleInALogAndAMissingClaimAreNamed() {
        ShardState shard = shardOf(TYPES, 0);
        List<String> claims = shard.snapshot().fences().stream()
                .map(position -> Keys.log(shard.shard(), position))
                .toList();
        assertEachIsNamed(List.of(Keys.log(shard.shard(), shard.position() - 1)), _ -> null);
        assertEachIsNamed(claims, _ -> null);
    }

    @Test
    void theLossOfASnapshotIsAFaultUnlessTheLogsGiveTheSameState() {
        var whole = new StoredCluster(store).tables();
        Findings before = verify();
        int faulty = 0;
        for (String key : inUse(name -> name.contains("/snapshots/"))) {
            byte[] bytes = bucket.objects().get(key);
            bucket.delete(List.of(key));
            Findings after = verify();
            if (after.sound()) {
                assertThat(after)
                        .usingRecursiveComparison()
                        .ignoringFields("objects")
                        .isEqualTo(before);
                assertThat(new StoredCluster(store).tables()).isEqualTo(whole);
            } else {
                faulty++;
            }
            bucket.put(key, bytes);
        }
        assertThat(faulty).isPositive();
    }

    @Test
    void aLogThatLostItsEndIsBetrayedByAHeartbeatAndByUploads() {
        ShardState shard = shardOf(TYPES, 0);
        String lastClaim = Keys.log(shard.shard(), shard.snapshot().fences().getLast());
        bucket.delete(inUse(key -> key.startsWith(Keys.logOf(shard.shard())) && key.compareTo(lastClaim) >= 0));

        assertFault("the log of shard " + shard.shard(), "a heartbeat shows");
        assertFault("the log of shard " + shard.shard(), "a later one has uploads");
    }

    @Test
    void anObjectUnderAnotherOnesNameIsNamed() {
        ShardState shard = shardOf(TYPES, 0);
        byte[] earlier = bucket.objects().get(Keys.log(shard.shard(), shard.position() - 1));
        assertEachIsNamed(List.of(Keys.log(shard.shard(), shard.position())), _ -> earlier);
    }

    @Test
    void aNewerFormatVersionIsNamed() {
        String key = inUse(name -> name.contains("/log/")).getLast();
        byte[] bytes = bucket.objects().get(key).clone();
        bytes[3] = Levels.NEWEST + 1;
        bucket.put(key, bytes);

        assertFault(key, "upgrade Tidewater");
    }

    @Test
    void aForeignObjectIsAFaultAmongTheLogsAndAStrayAmongTheUploads() {
        bucket.put("objects/000/notes.txt", new byte[1]);
        assertThat(verify().sound()).isTrue();
        assertThat(verify().strays()).containsExactly("objects/000/notes.txt");

        bucket.put("shards/000/log/notes.txt", new byte[1]);
        assertFault("shards/000/log/notes.txt", "not one that Tidewater writes");
    }

    @Test
    void positionZeroMayHoldOnlyATrial() {
        String key = "shards/000/log/000000000000";
        bucket.put(key, new byte[100]);
        assertThat(verify().sound()).isTrue();

        bucket.put(key, new byte[] {0, 1});
        assertFault(key, "not one that Tidewater writes");
    }

    @Test
    void nothingCanBeCheckedWithoutTheClusterObject() {
        bucket.put(Keys.CLUSTER, new byte[1]);
        assertThatThrownBy(this::verify).hasMessageContaining("object cluster");
        bucket.delete(List.of(Keys.CLUSTER));
        assertThatThrownBy(this::verify).hasMessageContaining("no Tidewater cluster");
    }

    @Test
    void oneFaultHidesNoOther() {
        List<String> lost =
                List.of(packOf(TYPES), tablet(SPREAD, 0).home().base().manifestListKey());
        bucket.delete(lost);

        lost.forEach(key -> assertFault(key));
    }

    @Test
    void trashThatListsAKeyInUseIsAFault() {
        String key = packOf(TYPES);
        bucket.put(Keys.trash(shardOf(TYPES, 0).shard(), 1, 1, 0), Envelope.TRASH.write(new TrashList(List.of(key))));

        assertFault(key, "due to be deleted");
    }

    @Test
    void trashThatIsEmptiedMeanwhileShowsThatANodeIsRunning() {
        String list = Keys.trash(shardOf(TYPES, 0).shard(), 1, 1, 0);
        bucket.put(list, Envelope.TRASH.write(new TrashList(List.of("spent"))));

        Findings findings = Verifier.verify(store, stage -> {
            if (stage.equals("replaying logs")) {
                bucket.delete(List.of(list));
            }
        });

        assertThat(findings.changed()).isTrue();
    }

    // What follows has good checksums, as the work of a faulty node would.

    @Test
    void aGenerationWithOtherRowsThanItCounts() {
        forge(TYPES, 0, tablet -> tablet.withObject("/generations/0").put("rows", 10));

        assertFault("of " + TYPES, "has 9 rows, but is listed with 10");
    }

    @Test
    void acknowledgedRowsThatAreNowhere() {
        forge(TYPES, 0, tablet -> tablet.putArray("generations"));

        assertFault(TYPES + " holds 6 rows", "acknowledged 15");
    }

    /** The table has 15 rows, and its offsets count 15. Say that 4 were restored, under offsets that then counted 6 or 3. */
    @Test
    void aRestoredTableMustHoldTheRestoredRowsAndAllThatItsOffsetsHaveCountedSince() {
        forgeRestore(4, 6);
        assertThat(verify().faults()).isEmpty();

        forgeRestore(4, 3);
        assertFault(TYPES + " holds 15 rows", "acknowledged 16");
    }

    private void forgeRestore(long rows, long counted) {
        var restore = new SavedTransaction(
                "restore-" + new UUID(1, 2),
                0,
                1,
                rows,
                RestoringTransaction.cursorOf(new Provenance(null, List.of(), 1, 0L), counted),
                List.of(),
                1,
                false);
        forge(TYPES, 0, tablet -> tablet.putArray("transactions").add(Wire.CBOR.<JsonNode>valueToTree(restore)));
    }

    @Test
    void aGenerationThatIsMergedTwice() {
        forge(
                SPREAD,
                1,
                tablet -> tablet.withArray("merges").add(tablet.at("/merges/0").<JsonNode>deepCopy()));

        assertFault(SPREAD + " tablet 1 merges generations 3 to 3 after merging through 3");
    }

    @Test
    void aTabletThatForgotAMergeBeforeItWasPublished() {
        forge(SPREAD, 1, tablet -> tablet.put("retired_through", 3).putArray("merges"));

        assertFault(SPREAD + " tablet 1 is published through generation 2", "retired 3");
    }

    @Test
    void aHomeThatCountsMoreThanItsBaseTableHolds() {
        forge(SPREAD, 0, tablet -> tablet.withArray("/home/published").set(1, 3));

        assertFault("holds tablet 1 through generation 2, but its home says 3");
    }

    @Test
    void aMissingTablet() {
        forge(SPREAD, 1, tablet -> tablet.put("table_id", "another"));

        assertFault("tablet 1 of " + SPREAD + " is missing");
        assertFault("tablet 0 of " + SPREAD + " is missing");
    }

    @Test
    void aGenerationThatIsPublishedTwice() throws IOException {
        forgeLastSummary(Map.of("tidewater.generations", "0:1-2"));

        assertFault(TYPES, "adds generations 1 to 2 of tablet 0, which was merged through 1");
    }

    @Test
    void totalsThatTheFilesDoNotMake() throws IOException {
        forgeLastSummary(Map.of("total-records", "7", "added-records", "4"));

        assertFault(TYPES, "but its files make");
    }

    private Findings verify() {
        return Verifier.verify(store, _ -> {});
    }

    private void assertFault(String... parts) {
        Findings findings = verify();
        assertThat(findings.sound()).isFalse();
        assertThat(findings.faults()).anySatisfy(fault -> assertThat(fault).contains(parts));
    }

    /** Damages one object at a time. A damage that gives null deletes it. */
    private void assertEachIsNamed(List<String> keys, UnaryOperator<byte[]> damage) {
        assertThat(keys).isNotEmpty();
        for (String key : keys) {
            byte[] sound = bucket.objects().get(key);
            byte[] damaged = damage.apply(sound.clone());
            bucket.delete(List.of(key));
            if (damaged != null) {
                bucket.put(key, damaged);
            }
            assertThat(verify().faults()).as(key).anyMatch(fault -> fault.contains(key));
            bucket.put(key, sound);
        }
    }

    private List<String> inUse(Predicate<String> wanted) {
        Findings findings = verify();
        return bucket.objects().keySet().stream()
                .filter(key -> key.contains("/"))
                .filter(key ->
                        !findings.trash().contains(key) && !findings.orphans().contains(key))
                .filter(wanted)
                .toList();
    }

    private List<String> oneOfEachKind() {
        var byKind = new TreeMap<String, String>();
        inUse(_ -> true).forEach(key -> byKind.put(kindOf(key), key));
        return List.copyOf(byKind.values());
    }

    private static String kindOf(String key) {
        String[] parts = key.split("[/.]", -1);
        return key.startsWith(Keys.UPLOADS)
                ? parts[parts.length - 1]
                : key.startsWith(Keys.SHARDS) ? parts[2] : parts[0];
    }

    private ShardState shardOf(String table, int index) {
        Tablet tablet = tablet(table, index);
        return manifests.stream()
                .filter(state -> state.tablets().contains(tablet))
                .findFirst()
                .orElseThrow();
    }

    private Tablet tablet(String table, int index) {
        return manifests.stream()
                .flatMap(state -> state.tablets().stream())
                .filter(tablet -> tablet.ref().table().toString().equals(table) && tablet.index() == index)
                .findFirst()
                .orElseThrow();
    }

    private String packOf(String table) {
        Generation generation = tablet(table, 0).generations().unmerged().getFirst();
        return generation.packed().getFirst().key();
    }

    /** Stores a snapshot at the end of the tablet's log, in which the tablet is changed. */
    private void forge(String table, int index, Consumer<ObjectNode> change) {
        var snapshot = shardOf(table, index).snapshot();
        JsonNode tree = Wire.CBOR.valueToTree(snapshot);
        for (JsonNode tablet : tree.get("tablets")) {
            if (tablet.get("table").asText().equals(table)
                    && tablet.get("index").asInt() == index) {
                change.accept((ObjectNode) tablet);
            }
        }
        bucket.put(snapshot.key(), Envelope.SNAPSHOT.write(tree));
    }

    private void forgeLastSummary(Map<String, String> entries) throws IOException {
        JsonNode metadata = Wire.JSON.readTree(
                bucket.objects().get(tablet(TYPES, 0).home().base().metadataKey()));
        var snapshots = (ArrayNode) metadata.get("snapshots");
        entries.forEach(snapshots.get(snapshots.size() - 1).withObject("/summary")::put);
        Upload forged = CheckedKeys.name(
                "objects/000/0/0-v", ".metadata.json", metadata.toString().getBytes(UTF_8));
        bucket.put(forged.key(), forged.bytes());
        forge(TYPES, 0, tablet -> tablet.withObject("/home/base").put("metadata_key", forged.key()));
    }
}
