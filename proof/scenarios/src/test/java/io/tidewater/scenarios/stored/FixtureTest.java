package io.tidewater.scenarios.stored;

import static io.tidewater.api.time.Futures.await;
import static io.tidewater.scenarios.rig.Patience.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.core.format.Keys;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.copy.IcebergCopier;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.repair.loss.StoredCluster;
import io.tidewater.repair.restore.Destination;
import io.tidewater.repair.restore.Restore;
import io.tidewater.repair.restore.Sources;
import io.tidewater.repair.verify.Findings;
import io.tidewater.repair.verify.Verifier;
import io.tidewater.scenarios.rig.Rig;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every release must open, whole, a bucket that each earlier format version wrote. */
class FixtureTest {
    static final Path FIXTURES = Path.of("../fixtures");

    private static final int COMMITS_FOR_A_ROUND = 16;

    static List<Path> fixtures() throws IOException {
        try (Stream<Path> entries = Files.list(FIXTURES)) {
            return entries.filter(entry -> entry.getFileName().toString().startsWith("format-"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("fixtures")
    void opensWhole(Path fixture, @TempDir Path dir) throws IOException {
        try (Rig rig = rigOn(Sample.STORE, dir)) {
            upload(fixture, rig.store());
            assertOpensWhole(rig, fixture);
        }
    }

    /** As the manual once told people to keep it: a copy under another name. */
    @ParameterizedTest
    @MethodSource("fixtures")
    void isRestoredWholeFromACopy(Path fixture, @TempDir Path dir) throws IOException {
        try (Rig rig = rigOn("s3://tidewater/restored", dir);
                var loop = new ThreadScheduler("restore", Throwable::printStackTrace)) {
            var copy = new MemoryBucket("s3://vault/monday");
            upload(fixture, new RetryingStore(copy, loop));
            ObjectStore store = rig.store();
            var shop = new Workshop(loop, loop, IcebergLake.forOneReading(store), new IcebergCopier(loop), 1L << 30);
            Source source = Sources.any(List.of(copy), MemoryBucket::new, shop);
            assertThat(source.provenance().buckets()).contains(Sample.STORE + "/");

            var to = new Destination(store, List.of(store));
            assertThat(await(Restore.run(source, copy.locationOf(""), to, false, shop))
                            .finished())
                    .isTrue();
            assertOpensWhole(rig, fixture);
        }
    }

    @ParameterizedTest
    @MethodSource("fixtures")
    void keepsItsRowsThroughChangesInADrawnOrder(Path fixture, @TempDir Path dir) throws IOException {
        try (Rig rig = rigOn(Sample.STORE, dir)) {
            upload(fixture, rig.store());
            rig.cluster().startNodes();
            Tidewater client = rig.client();
            var random = new Random(fixture.getFileName().toString().hashCode());
            for (Sample.Table table : Sample.TABLES) {
                String name = table.name();
                var ids = new ArrayList<>(
                        LongStream.range(0, table.rows()).boxed().toList());
                Long doomed = random.nextLong(table.rows() + 1);
                var changes = new ArrayList<Runnable>(List.of(
                        () -> client.checkpoint(name),
                        () -> client.sortBy(name, List.of("id desc")),
                        () -> client.partitionBy(name, List.of("bucket(3, id)")),
                        () -> {
                            client.addColumn(name, "drawn", Type.parse("decimal(4,0)"));
                            client.widenColumn(name, "drawn", Type.parse("decimal(20,0)"));
                        },
                        () -> {
                            client.delete(name, "id = " + doomed);
                            ids.remove(doomed);
                        }));
                Collections.shuffle(changes, random);
                for (Runnable change : changes) {
                    change.run();
                    assertThat(client.scan(name, ScanRequest.all()).readAll().rows())
                            .as(name)
                            .map(row -> ((Number) row.get("id")).longValue())
                            .containsExactlyInAnyOrderElementsOf(ids);
                }
            }
            rig.killAndVerify();
        }
    }

    private static Rig rigOn(String store, Path dir) {
        var rig = new Rig(Rig.brief(dir).withNodes(1).withNodeSettings(Map.of("store", store, "merge-age", "10000d")));
        rig.cluster().startStore();
        return rig;
    }

    private static void assertOpensWhole(Rig rig, Path fixture) throws IOException {
        ObjectStore store = rig.store();

        // Before a node runs, since one would finish the sealed generations and empty the trash.
        Findings stored = Verifier.verify(store, _ -> {});
        assertThat(stored.faults()).isEmpty();
        assertThat(stored.strays()).isEmpty();
        assertThat(stored.baseRows() + stored.unpublishedRows())
                .isEqualTo(Sample.TABLES.stream().mapToLong(Sample.Table::rows).sum());
        List<Reply.Table> bases = new StoredCluster(store).tables();
        assertThat(bases).hasSameSizeAs(Sample.TABLES);
        for (int i = 0; i < bases.size(); i++) {
            Sample.Table table = Sample.TABLES.get(i);
            Table base = openWithIceberg(store, bases.get(i).receipt().metadataLocation());
            assertRows(rowsOf(IcebergGenerics.read(base)), table, table.baseRows());
            assertEverySnapshotReads(base);
        }

        // Maintenance would replace the stored data files before a scan had read them.
        rig.gated().gate().hold(request -> request.puts(".parquet"));
        rig.cluster().startNodes();
        Tidewater client = rig.client();
        assertThat(client.listTables())
                .map(TableName::toString)
                .isEqualTo(Sample.TABLES.stream().map(Sample.Table::name).toList());
        Sample.TABLES.forEach(table -> assertScans(client, table));
        rig.gate().open();

        until(
                "the files that stock readers misread are written again, with no commit to start it",
                () -> hasOnlyNewFiles(rig));
        for (Sample.Table table : Sample.TABLES) {
            assertScans(client, table);
            assertRows(
                    rowsOf(IcebergGenerics.read(openWithIceberg(
                            store, client.checkpoint(table.name()).metadataLocation()))),
                    table,
                    table.rows());
            assertStreamsResume(client, table, !fixture.getFileName().toString().matches("format-[12](-late)?"));
        }
        assertMaintenanceGoesOn(rig);
        for (int i = 0; i < bases.size(); i++) {
            assertGivesTheRowsSince(
                    client, Sample.TABLES.get(i), bases.get(i).receipt().position());
        }
        for (Sample.Table table : Sample.TABLES) {
            long rows = client.count(table.name(), ScanRequest.all());
            long deleted = client.delete(table.name(), "id = 0").rows();
            assertThat(deleted).isEqualTo(Math.min(1, table.rows()));
            assertThat(client.count(table.name(), ScanRequest.all())).isEqualTo(rows - deleted);
        }
        rig.killAndVerify();
    }

    /** The position is that of the base table as it was stored. */
    private static void assertGivesTheRowsSince(Tidewater client, Sample.Table table, String position) {
        List<Map<String, Object>> rows = client.scan(
                        client.checkpoint(table.name()), ScanRequest.all().withSince(position))
                .readAll()
                .rows();
        long later = client.count(table.name(), ScanRequest.all().withWhere("id = -1"));
        assertThat(rows)
                .map(row -> ((Number) row.get("id")).longValue())
                .hasSize((int) (table.rows() - table.baseRows() + later))
                .allMatch(id -> id == -1 || id >= table.baseRows());
    }

    private static void assertScans(Tidewater client, Sample.Table table) {
        assertRows(client.scan(table.name(), ScanRequest.all()).readAll().rows(), table, table.rows());
    }

    private static boolean hasOnlyNewFiles(Rig rig) {
        Table base = baseOf(rig, Sample.TYPES);
        return StreamSupport.stream(base.newScan().planFiles().spliterator(), false)
                .allMatch(task -> task.file().location().matches(".*-s\\d+-.*"));
    }

    private static Table baseOf(Rig rig, String table) {
        Tidewater client = rig.client();
        Reply.Table described =
                client.await(client.async().router().call(new Call.DescribeTable(TableName.parse(table))));
        return openWithIceberg(rig.store(), described.receipt().metadataLocation());
    }

    private static void assertEverySnapshotReads(Table base) throws IOException {
        for (Snapshot snapshot : base.snapshots()) {
            long rows = Long.parseLong(snapshot.summary().get("total-records"));
            assertThat(rowsOf(IcebergGenerics.read(base).useSnapshot(snapshot.snapshotId())))
                    .map(row -> row.getField("id"))
                    .doesNotHaveDuplicates()
                    .hasSize((int) rows);
        }
    }

    /** A round folds the stored manifests and compacts the stored files, and commits expire the stored snapshots. */
    private static void assertMaintenanceGoesOn(Rig rig) {
        Tidewater client = rig.client();
        long rows = client.count(Sample.COMPACTED, ScanRequest.all());
        long before = baseOf(rig, Sample.COMPACTED).currentSnapshot().sequenceNumber();
        try (TableWriter writer = client.stream(Sample.COMPACTED, "later")) {
            for (int commit = 0; commit < COMMITS_FOR_A_ROUND; commit++) {
                writer.append(List.of(Map.of("id", -1))).join();
                client.checkpoint(Sample.COMPACTED);
            }
        }
        until(
                "maintenance has run",
                () -> baseOf(rig, Sample.COMPACTED).currentSnapshot().sequenceNumber() > before + COMMITS_FOR_A_ROUND);
        assertThat(client.scan(Sample.COMPACTED, ScanRequest.all()).readAll().rows())
                .hasSize((int) rows + COMMITS_FOR_A_ROUND);
    }

    /** A writer that never noticed the outage goes on under its old token, and a new one finds the cursor. */
    private static void assertStreamsResume(Tidewater client, Sample.Table table, boolean hasDigests) {
        TableDefinition definition = client.describeTable(table.name());
        List<StreamState> streams = client.listStreams(table.name());
        assertThat(streams.stream().mapToLong(StreamState::nextOffset).sum()).isEqualTo(table.rows());
        for (StreamState stream : streams) {
            LongConsumer appendAt = offset -> client.await(client.async()
                    .router()
                    .call(new Call.Append(
                            definition.name(),
                            definition.id(),
                            HashSpace.tabletOf(stream.name(), definition.tablets()),
                            stream.name(),
                            stream.token(),
                            offset,
                            offset == stream.nextOffset() ? 2 : 1,
                            definition.schemaId(),
                            null,
                            RowFormat.JSONL,
                            "{\"id\": -1}".getBytes(UTF_8))));
            if (hasDigests) {
                // The stored digest shows that this is no repeat of the last batch.
                assertThatThrownBy(() -> appendAt.accept(stream.nextOffset() - 1))
                        .hasMessageContaining("already has other rows");
            } else {
                appendAt.accept(stream.nextOffset() - 1);
            }
            appendAt.accept(stream.nextOffset());
            try (TableWriter writer = client.stream(table.name(), stream.name())) {
                assertThat(writer.cursor()).isEqualTo(Sample.cursor(stream.name(), stream.nextOffset()));
                assertThat(writer.nextOffset()).isEqualTo(stream.nextOffset() + 1);
            }
        }
        assertThat(client.count(table.name(), ScanRequest.all())).isEqualTo(table.rows() + streams.size());
    }

    private static void assertRows(List<?> actual, Sample.Table table, int count) {
        assertThat(actual.stream().map(FixtureTest::comparable).toList())
                .as(table.name())
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, count)
                        .mapToObj(id -> comparable(Sample.row(table.name(), id)))
                        .toList());
    }

    /** One form for the values of both readers, in which equal rows are equal. */
    private static Object comparable(Object value) {
        var fields = new HashMap<Object, Object>();
        switch (value) {
            case Record record ->
                record.struct().fields().forEach(f -> fields.put(f.name(), record.getField(f.name())));
            case Map<?, ?> map -> fields.putAll(map);
            case byte[] bytes -> {
                return ByteBuffer.wrap(bytes);
            }
            case OffsetDateTime time -> {
                return time.toInstant();
            }
            default -> {
                return value;
            }
        }
        fields.values().removeIf(field -> field == null);
        fields.replaceAll((_, field) -> comparable(field));
        return fields;
    }

    private static Table openWithIceberg(ObjectStore store, String metadataLocation) {
        var io = new InMemoryFileIO();
        for (String key : await(store.list(Keys.UPLOADS))) {
            await(store.find(key)).ifPresent(bytes -> io.addFile(store.locationOf(key), bytes));
        }
        return new BaseTable(
                new StaticTableOperations(metadataLocation.replace(Receipt.WITHHELD, ""), io), "sample", _ -> {});
    }

    private static List<Record> rowsOf(IcebergGenerics.ScanBuilder scan) throws IOException {
        var rows = new ArrayList<Record>();
        try (var reader = scan.build()) {
            reader.forEach(rows::add);
        }
        return rows;
    }

    static void upload(Path fixture, ObjectStore store) throws IOException {
        try (Stream<Path> files = Files.walk(fixture)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                await(store.upload(fixture.relativize(file).toString(), Files.readAllBytes(file)));
            }
        }
    }
}
