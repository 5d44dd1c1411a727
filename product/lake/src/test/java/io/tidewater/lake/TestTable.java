package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Levels;
import io.tidewater.core.port.BaseCopier;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.core.port.Lake.Version;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.copy.IcebergCopier;
import io.tidewater.lake.history.History;
import io.tidewater.lake.history.ReaderLibrary;
import io.tidewater.lake.iceberg.FileDetails;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.parquet.FileSummary;
import io.tidewater.lake.scan.Allowance;
import io.tidewater.lake.scan.Handover;
import io.tidewater.lake.scan.Piece;
import io.tidewater.lake.scan.TableScan;
import io.tidewater.store.MissingObjectException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;

/** One table, with the core's part played in the simplest way: upload, move the pointer, delete what is obsolete. */
final class TestTable {
    Lake.Joining joining = Lake.Joining.SPARINGLY;

    final FakeStore store = new FakeStore();

    /** The segments that the catalog has found to be lost. */
    Set<String> lost = Set.of();

    IcebergLake lake;
    private Executor decoding = Runnable::run;
    TableDefinition definition;
    BaseTable base;
    long nowMillis = 1_800_000_000_000L;
    long rewrittenRows;
    long cacheBytes = IcebergLake.DEFAULT_CACHE_BYTES;
    Effort effort = Effort.COMPRESS;
    private Duration history = History.DEFAULT_KEEP;

    private final Map<Integer, Long> merged = new HashMap<>();
    private int prefixes;

    TestTable(String columns, String... partitionBy) {
        this(Schema.parse(columns), partitionBy);
    }

    TestTable(Schema schema, String... partitionBy) {
        this(definitionOf(schema, 4, List.of(partitionBy)));
    }

    static TestTable keyed(String columns, PrimaryKey.ByName key, List<String> partitionBy) {
        return new TestTable(definitionOf(Schema.parse(columns), 1, partitionBy).keyedBy(key));
    }

    private static TableDefinition definitionOf(Schema schema, int tablets, List<String> partitionBy) {
        return new TableDefinition(
                TableName.parse("web.clicks"),
                "5f0c2a52-7d1e-4c3b-9a57-0e6f1b8d4c21",
                tablets,
                List.of(schema),
                partitionBy);
    }

    private TestTable(TableDefinition first) {
        definition = first;
        changeOwner();
        publish(Futures.await(lake.create(definition, nextPrefix(), nowMillis)));
    }

    /** Forgets all that is cached. */
    void changeOwner() {
        lake = new IcebergLake(store, Runnable::run, Runnable::run, Runnable::run, decoding, cacheBytes, history);
        lake.followLevel(() -> Levels.NEWEST);
    }

    void keepHistoryFor(Duration time) {
        history = time;
        changeOwner();
    }

    void decodeOn(Executor threads) {
        decoding = threads;
        changeOwner();
    }

    Schema schema() {
        return definition.schema();
    }

    void advance(Duration time) {
        nowMillis += time.toMillis();
    }

    String nextPrefix() {
        return "objects/3/7/" + prefixes++ + "-";
    }

    List<DataFile> encode(RowBatch... batches) {
        return join(Arrays.stream(batches)
                .filter(batch -> batch.rowCount() > 0)
                .map(this::logged)
                .toList());
    }

    /** The rows as the log holds them. */
    Block logged(RowBatch batch) {
        return new Block(
                definition.schemas().lastIndexOf(batch.schema()),
                Block.Form.BATCH,
                ByteBuffer.wrap(BatchCodec.encode(batch)));
    }

    /** The rows as a pack holds them. */
    List<Block> packed(RowBatch... batches) {
        return Arrays.stream(batches)
                .flatMap(batch -> lake.blocks().encode(definition, List.of(logged(batch))).stream())
                .toList();
    }

    List<DataFile> join(List<Block> blocks) {
        var files = new ArrayList<DataFile>();
        lake.join(definition, blocks, nextPrefix(), 1, effort).forEachRemaining(encoded -> {
            upload(encoded.uploads());
            files.addAll(encoded.files());
        });
        return files;
    }

    /** A file of no partition, which a merge did not make. */
    DataFile store(FileSummary summary, byte[] bytes) {
        Upload file = CheckedKeys.name(nextPrefix() + "c0", ".parquet", bytes);
        upload(List.of(file));
        byte[] label = FileDetails.label(PartitionSpec.unpartitioned(), List.of());
        return new DataFile(
                file.key(), summary.rows(), bytes.length, FileDetails.encode(ByteBuffer.wrap(label), summary));
    }

    Merge merge(int tablet, int generations, RowBatch... batches) {
        long to = merged.merge(tablet, (long) generations, Long::sum);
        return new Merge(tablet, to - generations + 1, to, encode(batches));
    }

    void append(RowBatch... batches) {
        commit(merge(0, 1, batches));
    }

    void appendBlocks(List<Block> blocks) {
        commit(mergeOf(blocks));
    }

    Merge mergeOf(List<Block> blocks) {
        long generation = merged.merge(0, 1L, Long::sum);
        return new Merge(0, generation, generation, join(blocks));
    }

    void commit(Merge... merges) {
        publish(Futures.await(begin(new TableChange.Append(List.of(merges)))));
    }

    void alter(Schema schema) {
        redefine(definition.withSchema(definition.history().withUnusedIds(schema)));
    }

    void change(DefinitionChange change) {
        redefine(change.applyTo(definition, definition.schemaId()));
    }

    void redefine(TableDefinition next) {
        publish(Futures.await(begin(new TableChange.Alter(definition, next))));
        definition = next;
    }

    CompletableFuture<Version> begin(TableChange change) {
        return lake.commit(definition, base, change, nextPrefix(), nowMillis, this::upload);
    }

    Rewrite startRewrite() {
        return Futures.await(lake.rewrite(definition, base, joining, nextPrefix(), nowMillis, nowMillis, this::upload));
    }

    void finish(Rewrite rewrite) {
        upload(rewrite.uploads());
        publish(Futures.await(begin(new TableChange.Replace(rewrite))));
        rewrittenRows += Long.parseLong(summary().getOrDefault("deleted-records", "0"));
    }

    Lake.Sifted startSifting(Removal removal, boolean drops) {
        return Futures.await(lake.sift(definition, base, removal, drops, nextPrefix(), nowMillis, this::upload));
    }

    /** Gives the number of rows that it removed. */
    long change(TableChange change) {
        Version version = Futures.await(begin(change));
        publish(version);
        return version.removedRows();
    }

    /** Runs rounds until one finds nothing to do. */
    long sift(Removal removal, boolean drops) {
        long rows = 0;
        for (Lake.Sifted round = startSifting(removal, drops);
                round.changesFiles() || round.more();
                round = startSifting(removal, drops)) {
            rows += round.changesFiles() ? change(new TableChange.Remove(round, null)) : 0;
        }
        return rows;
    }

    long delete(String where) {
        return sift(Removal.of(Filter.parse(where, schema())), true);
    }

    Metadata metadata() {
        return Metadata.parse(base.metadataKey(), store.objects.get(base.metadataKey()));
    }

    Map<String, String> summary() {
        return Summary.of(metadata().currentSnapshot()).entries();
    }

    /** Moves the current version to other keys, as a restore does, and deletes all that was stored before. Returns the rows that it did without. */
    long restore() {
        var source = new HashMap<>(store.objects);
        store.objects.clear();
        String prefix = nextPrefix();
        var lostRows = new AtomicLong();
        BaseCopier.Origin origin = key -> source.containsKey(key)
                ? Futures.completed(source.get(key))
                : Futures.failed(new MissingObjectException(key, key));
        base = Futures.await(new IcebergCopier(Runnable::run)
                .relocate(base, origin, definition, new BaseCopier.Target() {
                    @Override
                    public String keyFor(String originalKey) {
                        return prefix + originalKey.substring(originalKey.lastIndexOf('/') + 1);
                    }

                    @Override
                    public String locationOf(String key) {
                        return store.locationOf(key);
                    }

                    @Override
                    public CompletableFuture<Void> store(String key, byte[] bytes) {
                        return upload(List.of(new Upload(key, bytes)));
                    }

                    @Override
                    public CompletableFuture<Boolean> copy(BaseCopier.File file) {
                        return store(keyFor(file.key()), source.get(file.key())).thenApply(_ -> true);
                    }

                    @Override
                    public void doWithout(long rows, Throwable failure) {
                        lostRows.addAndGet(rows);
                    }
                }));
        changeOwner();
        return lostRows.get();
    }

    void maintain() {
        while (base.wantsMaintenance()) {
            finish(startRewrite());
        }
    }

    void publish(Version version) {
        upload(version.uploads());
        base = version.base();
        version.obsolete()
                .forEach(key -> assertThat(store.objects.remove(key)).as(key).isNotNull());
    }

    private CompletableFuture<Void> upload(List<Upload> uploads) {
        uploads.forEach(upload ->
                assertThat(store.objects.put(upload.key(), upload.bytes())).isNull());
        return Futures.done();
    }

    List<RowBatch> scan(Schema projection, String where) {
        Filter filter = where == null ? null : Filter.parse(where, schema());
        return read(lake.scan(definition, base, List.of(), projection, filter), 0);
    }

    long count(List<DataFile> extra, Filter filter) {
        return read(lake.scan(definition, base, extra, new Schema(List.of()), filter), 0).stream()
                .mapToLong(RowBatch::rowCount)
                .sum();
    }

    static Allowance plenty() {
        return new Allowance() {
            @Override
            public void take(long bytes) {}

            @Override
            public boolean tryTake(long bytes) {
                return true;
            }

            @Override
            public void give(long bytes) {}

            @Override
            public <T> T await(CompletableFuture<T> read) {
                return Futures.await(read);
            }
        };
    }

    static List<RowBatch> read(TableScan scan, long position) {
        var batches = new ArrayList<RowBatch>();
        scan.from(position, plenty(), Handover.NONE)
                .forEachRemaining(
                        group -> ((Piece.Decoded) group).rows().forEachRemaining(rows -> batches.add(rows.batch())));
        batches.removeIf(batch -> batch.rowCount() == 0);
        return batches;
    }

    List<String> rows(String where) {
        return Rows.asText(scan(schema(), where));
    }

    List<String> rows() {
        return rows(null);
    }

    StockReader stock() {
        ManifestReaders.assertAgreeOn(this);
        return new StockReader(store, base.metadataKey(), served());
    }

    /** The current version as the catalog gives it. */
    byte[] served() {
        return served(false, Long.MAX_VALUE);
    }

    byte[] served(boolean onlyCurrent, long mostBytes) {
        var json = new ByteArrayOutputStream();
        Futures.await(lake.withHistory(
                        base.metadataKey(),
                        store.objects.get(base.metadataKey()),
                        onlyCurrent,
                        ReaderLibrary.OTHER,
                        lost,
                        mostBytes))
                .forEach(json::writeBytes);
        return json.toByteArray();
    }

    /** The stored keys that a stock reader can be led to. */
    Set<String> icebergKeys() {
        return store.objects.keySet().stream()
                .filter(key -> !key.endsWith(".history.json"))
                .collect(Collectors.toSet());
    }
}
