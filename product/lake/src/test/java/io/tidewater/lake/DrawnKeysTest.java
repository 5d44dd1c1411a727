package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.time.Futures;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.KeyedModel.Standing;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.keys.KeyHistory;
import io.tidewater.lake.maintenance.PreparedRewrite;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws everything that can happen to a table with a primary key, in any order, and holds the table against a plain map after each step.
 * The readers are Tidewater's scan, Iceberg's own library, a follower of the changes, and the audit.
 */
class DrawnKeysTest {

    private static final int STEPS = 70;
    private static final int KEYS = 400;
    private static final Duration KEEP_DELETES = Duration.ofHours(3);
    private static final List<List<String>> KEY_SHAPES =
            List.of(List.of("n"), List.of("name"), List.of("amount", "u", "n"));

    /** A follower's copy, and how many standing rows had been forgotten when it was taken. */
    private record Copy(long stamp, Map<List<String>, Map<Integer, String>> rows, int forgotten) {}

    private Random random;
    private TestTable table;
    private KeyedModel model;
    private Rewrite round;
    private int added;
    private final List<Copy> copies = new ArrayList<>();
    private final List<Map<Integer, String>> forgotten = new ArrayList<>();

    /** Set {@code keys.seeds} for a longer search. */
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("keys.seeds", 9));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReaderAgreesWithAPlainMap(int seed) {
        random = new Random(seed);
        var key = new PrimaryKey.ByName(KEY_SHAPES.get(seed / 3 % 3), seed % 3 == 1 ? "version" : null, seed % 3 == 2);
        table = TestTable.keyed(
                "n int, name string, amount decimal(9,2), u uuid, version int, part int, text string",
                key,
                seed % 2 == 0 ? List.of() : List.of("part"));
        table.keepHistoryFor(Duration.ofHours(1));
        if (!key.keepFirst()) {
            table.change(new DefinitionChange.KeepDeletes(KEEP_DELETES.toMillis()));
        }
        model = new KeyedModel(table.definition.primaryKey());
        // A scan since the first commit then shows every marker.
        append(List.of(draw(50, false)), false);

        for (int step = 0; step < STEPS; step++) {
            table.advance(Duration.ofMinutes(random.nextInt(30)));
            act(step, seed % 4 == 1 ? 20 : -1);
            assertThat(model.byKey(KeyedModel.rowsOf(table.scan(table.schema(), null))))
                    .as("step %d", step)
                    .isEqualTo(model.visible());
            follow();
            if (step % 10 == 9) {
                assertOtherReadersAgree();
            }
        }

        finishRound();
        round = table.startRewrite();
        finishRound();
        table.maintain();
        learnOfExpiredMarkers();
        assertOtherReadersAgree();
        assertThat(Futures.await(table.lake.keysOf(table.base)))
                .as("the objects that are not deleted")
                .hasSameElementsAs(table.store.objects.keySet());
        Summary summary = new Summary(table.summary());
        assertThat(3 * summary.hidden().superseded())
                .isLessThan(Math.max(1, summary.total().rows()));
    }

    private void act(int step, int largeFileAt) {
        switch (step == largeFileAt ? -1 : random.nextInt(20)) {
            case -1 -> appendLargeFile();
            case 0, 1, 2 -> {
                finishRound();
                round = table.startRewrite();
            }
            case 3, 4 -> finishRound();
            case 5 -> removeByFilter();
            case 6 -> changeColumns();
            case 7 ->
                table.change(
                        random.nextBoolean()
                                ? new DefinitionChange.SortBy(
                                        pick(List.of(List.of(), List.of("text desc"), List.of("part", "version"))))
                                : new DefinitionChange.PartitionBy(
                                        pick(List.of(List.of(), List.of("part"), List.of("bucket(3, version)")))));
            case 8 -> {
                round = abandoned(round);
                table.changeOwner();
                if (random.nextBoolean()) {
                    // So little that a commit takes several sweeps.
                    table.lake.primaryKeys().leaseFrom(MemoryPool.of(1 << 10));
                }
            }
            case 9 -> {
                round = abandoned(round);
                table.restore();
            }
            default -> appendSome();
        }
    }

    private Rewrite abandoned(Rewrite unfinished) {
        if (unfinished instanceof PreparedRewrite prepared) {
            Stream.concat(prepared.stored().stream(), prepared.wasted().stream())
                    .forEach(table.store.objects::remove);
        }
        return null;
    }

    private void appendSome() {
        append(
                Stream.generate(() -> draw(1 + random.nextInt(pick(List.of(5, 100, 400))), true))
                        .limit(1 + random.nextInt(3))
                        .toList(),
                random.nextInt(4) == 0);
    }

    /** Only a file of 16 MiB gets partitions. */
    private void appendLargeFile() {
        if (table.definition.partitionBy().isEmpty()) {
            return;
        }
        Map<String, Object> columns = new HashMap<>();
        var builder = RowBatch.builder(table.schema());
        for (int n = 0; n < 40; n++) {
            byte[] noise = new byte[450_000];
            random.nextBytes(noise);
            columns.putAll(rowFor(KEYS + n));
            columns.put("text", Base64.getEncoder().encodeToString(noise));
            builder.addRow(columns);
        }
        finishRound();
        append(List.of(builder.build()), false);
        for (int rounds = 0; rounds < 4; rounds++) {
            round = table.startRewrite();
            append(
                    List.of(RowBatch.builder(table.schema())
                            .addRow(rowFor(KEYS + rounds))
                            .build()),
                    false);
            finishRound();
        }
        assertThat(table.stock().files()).anyMatch(file -> file.partition().size() > 0);
        // Their size would slow every later step.
        assertOtherReadersAgree();
        remove("n >= " + KEYS, row -> row.containsKey(1) && Integer.parseInt(row.get(1)) >= KEYS, false);
    }

    private void append(List<RowBatch> batches, boolean staged) {
        if (staged) {
            table.change(new TableChange.Commit(batches.stream()
                    .map(table::encode)
                    .<Supplier<CompletableFuture<List<DataFile>>>>map(files -> () -> Futures.completed(files))
                    .toList()));
        } else if (random.nextBoolean()) {
            table.appendBlocks(batches.stream()
                    .flatMap(batch ->
                            (random.nextBoolean() ? table.packed(batch) : List.of(table.logged(batch))).stream())
                    .toList());
        } else {
            table.commit(batches.stream().map(batch -> table.merge(0, 1, batch)).toArray(Merge[]::new));
        }
        batches.forEach(batch -> model.apply(batch.project(table.schema()), stamp(), table.nowMillis));
    }

    private RowBatch draw(int rows, boolean withDeletes) {
        // Some writers have not heard of the latest columns.
        var builder = RowBatch.builder(table.definition
                .schemas()
                .get(
                        random.nextInt(4) == 0
                                ? random.nextInt(table.definition.schemaId() + 1)
                                : table.definition.schemaId()));
        int span = pick(List.of(10, KEYS));
        int first = random.nextInt(KEYS - span + 1);
        for (int i = 0; i < rows; i++) {
            Map<String, Object> row = rowFor(first + random.nextInt(span));
            if (withDeletes && table.definition.primaryKey().deleteFieldId() != null && random.nextInt(5) == 0) {
                row.put("_delete", random.nextInt(5) > 0);
                row.keySet().removeAll(List.of("part", "text"));
            }
            builder.schema().names().stream()
                    .filter(name -> name.startsWith("added"))
                    .forEach(name -> row.put(name, random.nextInt(9)));
            builder.addRow(row);
        }
        return builder.build();
    }

    private Map<String, Object> rowFor(int n) {
        var row = new HashMap<String, Object>();
        row.put("n", n);
        row.put("name", "a long beginning, as of a URL, é" + n);
        row.put("amount", BigDecimal.valueOf(n % 7 - 3, 2));
        row.put("u", new UUID(n / 7, 0));
        row.put("version", random.nextInt(6));
        row.put("part", random.nextInt(6) == 0 ? null : random.nextInt(4));
        row.put("text", "t" + random.nextInt(1_000_000));
        return row;
    }

    private void changeColumns() {
        Schema schema = table.schema();
        Optional<String> droppable =
                schema.names().stream().filter(name -> name.startsWith("added")).findFirst();
        switch (random.nextInt(3)) {
            case 0 -> table.alter(schema.addColumn("added" + added++, Type.INT));
            case 1 ->
                droppable.ifPresent(name -> {
                    int id = schema.field(name).id();
                    table.change(new DefinitionChange.DropColumn(name));
                    model.standing.values().forEach(row -> row.row().remove(id));
                });
            default -> {
                String name = pick(List.of("n", "version", "part", "amount"));
                Type wider = name.equals("amount") ? Type.decimal(30, 2) : Type.LONG;
                if (!schema.field(name).type().equals(wider)) {
                    table.alter(schema.widen(name, wider));
                    // Stock readers wait for the rewrite that follows a widening.
                    finishRound();
                    table.maintain();
                    learnOfExpiredMarkers();
                }
            }
        }
    }

    private void finishRound() {
        if (round != null) {
            table.finish(round);
            round = null;
            learnOfExpiredMarkers();
        }
    }

    /** When a marker goes is the table's choice, but it must not go early. */
    private void learnOfExpiredMarkers() {
        Set<List<String>> kept = changesSince(1).keySet();
        model.standing.entrySet().removeIf(entry -> {
            Standing row = entry.getValue();
            boolean gone = row.isMarker() && !kept.contains(entry.getKey());
            if (gone) {
                assertThat(table.nowMillis - row.atMillis()).isGreaterThanOrEqualTo(KEEP_DELETES.toMillis());
                forgotten.add(row.row());
            }
            return gone;
        });
    }

    private void removeByFilter() {
        int value = random.nextInt(4);
        if (random.nextBoolean()) {
            remove("part = " + value, row -> Integer.toString(value).equals(row.get(6)), true);
        } else {
            remove("version <= " + value, row -> Integer.parseInt(row.get(5)) <= value, true);
        }
    }

    private void remove(String where, Predicate<Map<Integer, String>> matches, boolean whileAppending) {
        finishRound();
        long through = stamp();
        Filter filter = Filter.parse(where, table.schema());
        Removal removal = Removal.of(filter, filter, through);
        Lake.Sifted first = table.startSifting(removal, true);
        if (whileAppending) {
            appendSome();
        }
        long removed = (first.changesFiles() ? table.change(new TableChange.Remove(first, null)) : 0)
                + table.sift(removal, true);

        List<Standing> doomed = model.standing.values().stream()
                .filter(row -> row.stamp() <= through && matches.test(row.row()))
                .toList();
        doomed.forEach(row ->
                forgotten.add(model.standing.remove(model.keyOf(row.row())).row()));
        assertThat(removed)
                .isEqualTo(doomed.stream().filter(row -> !row.isMarker()).count());
        // Superseded copies are erased too.
        assertThat(table.startSifting(Removal.of(filter, filter, through), true).changesFiles())
                .isFalse();
    }

    /** A copy that applies the changes equals the table, but for rows that a filter removed. The scan may fail only if something was forgotten. */
    private void follow() {
        copies.add(new Copy(stamp(), model.visible(), forgotten.size()));
        Copy copy = copies.get(Math.max(0, copies.size() - 1 - random.nextInt(pick(List.of(4, 40)))));
        if (copy.stamp < KeyHistory.in(table.metadata().properties()).horizon()) {
            assertThat(table.definition.primaryKey().keepFirst()).isFalse();
            assertThat(forgotten).hasSizeGreaterThan(copy.forgotten);
            return;
        }
        var changes = changesSince(copy.stamp);
        assertThat(changes)
                .containsOnlyKeys(model.standing.entrySet().stream()
                        .filter(entry -> entry.getValue().stamp() > copy.stamp)
                        .map(Map.Entry::getKey)
                        .toList());
        var rows = new HashMap<>(copy.rows);
        changes.forEach((id, row) -> rows.compute(id, (_, _) -> model.isMarker(row) ? null : row));
        rows.entrySet()
                .removeIf(entry -> !model.standing.containsKey(entry.getKey()) && forgotten.contains(entry.getValue()));
        assertThat(rows).isEqualTo(model.visible());
    }

    private Map<List<String>, Map<Integer, String>> changesSince(long stamp) {
        return model.byKey(KeyedModel.rowsOf(TestTable.read(
                table.lake.scan(table.definition, table.base, List.of(), table.schema(), null, stamp), 0)));
    }

    private void assertOtherReadersAgree() {
        var expected = model.visible();
        StockReader stock = table.stock();
        assertThat(model.byKey(stock.recordsAt(table.base.snapshotId()).stream()
                        .map(record -> KeyedModel.rowOf(table.schema(), record::get))
                        .toList()))
                .isEqualTo(expected);
        long inPart =
                expected.values().stream().filter(row -> "2".equals(row.get(6))).count();
        assertThat(stock.rows(Expressions.equal("part", 2))).hasSize((int) inPart);
        assertThat(table.rows("part = 2")).hasSize((int) inPart);
        assertThat(Futures.await(table.lake.totalsOf(table.base)).rows()).isEqualTo(expected.size());
        assertThat(table.lake
                        .scan(table.definition, table.base, List.of(), table.schema(), null)
                        .visibleRows())
                .isEqualTo(expected.size());
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    private long stamp() {
        return table.base.timeline().sequence();
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
