package io.tidewater.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.StampSet;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.audit.Audit;
import io.tidewater.lake.history.Replacements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes and replacements on real files, as Tidewater's scan and unmodified Iceberg see them. */
class RemovalTest {
    private static final String COLUMNS = "id long not null, part int, amount int";
    private static final Schema IDS = Schema.parse(COLUMNS).select(List.of("id"));
    private static final Duration HISTORY = Duration.ofHours(8);

    private TestTable table = new TestTable(COLUMNS);
    private final TreeSet<Long> model = new TreeSet<>();
    private long nextId;

    private record Condition(String where, LongPredicate matches) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void drawnChangesLeaveExactlyTheModelsRows(int seed) {
        var random = new Random(seed);
        table = seed % 2 == 0 ? table : new TestTable(COLUMNS, "part");
        table.keepHistoryFor(HISTORY);
        table.append(rows(10));
        var firstIdAfter = new TreeMap<Long, Long>();
        for (int step = 0; step < 120; step++) {
            firstIdAfter.put(table.base.timeline().sequence(), nextId);
            table.advance(Duration.ofMinutes(random.nextInt(seed * 15)));
            switch (random.nextInt(8)) {
                case 0 -> deleteAmidOtherChanges(random);
                case 1 -> replace(random);
                default -> otherChange(random);
            }
            long since = new ArrayList<>(firstIdAfter.keySet()).get(random.nextInt(firstIdAfter.size()));
            assertThat(idsSince(0)).containsExactlyElementsOf(model);
            assertThat(idsSince(since)).containsExactlyElementsOf(model.tailSet(firstIdAfter.get(since)));
            if (step % 20 == 19) {
                assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(table.rows());
                assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
                Audit audit = table.lake.audit(table.base.metadataKey());
                assertThat(audit.problems()).isEmpty();
                assertThat(audit.rows() + audit.removedRows()).isEqualTo(nextId);
            }
        }
    }

    private void otherChange(Random random) {
        switch (random.nextInt(12)) {
            case 0 -> alter();
            case 1 -> table.changeOwner();
            case 2, 3 -> table.finish(table.startRewrite());
            default -> table.append(rows(1 + random.nextInt(30)));
        }
    }

    /** Every other change widens a column, which lists all files again. */
    private void alter() {
        var last = table.schema().fields().getLast();
        table.alter(
                last.name().startsWith("added") && last.type().equals(Type.INT)
                        ? table.schema().widen(last.name(), Type.LONG)
                        : table.schema().addColumn("added" + table.definition.schemaId(), Type.INT));
    }

    private void deleteAmidOtherChanges(Random random) {
        Condition doomed = draw(random);
        Filter filter = Filter.parse(doomed.where, table.schema());
        var removal = Removal.of(filter, filter, table.base.timeline().sequence());
        long before = model.size();
        model.removeIf(doomed.matches::test);
        long expected = before - model.size();

        otherChange(random);
        otherChange(random);
        Lake.Sifted overtaken = table.startSifting(removal, true);
        table.append(rows(5));
        if (random.nextInt(3) == 0) {
            alter();
        }
        long rows = overtaken.changesFiles() ? table.change(new TableChange.Remove(overtaken, null)) : 0;
        otherChange(random);

        assertThat(rows + table.sift(removal, true)).as(doomed.where).isEqualTo(expected);
    }

    private void replace(Random random) {
        Condition doomed = draw(random);
        var removal = Removal.of(Filter.parse(doomed.where, table.schema()));
        if (random.nextBoolean()) {
            assertThat(table.sift(removal, false)).isZero();
            assertThat(idsSince(0)).containsExactlyElementsOf(model);
        }
        otherChange(random);
        model.removeIf(doomed.matches::test);
        replace(doomed.where, removal, random.nextInt(3) * 4);
    }

    private void replace(String where, Removal removal, int rows) {
        List<DataFile> files = rows == 0 ? List.of() : table.encode(rows(rows));
        table.change(new TableChange.Commit(
                rows == 0 ? List.of() : List.of(() -> Futures.completed(files)),
                new TableChange.Replacement(where, 0, removal)));
    }

    private Condition draw(Random random) {
        int value = random.nextInt(3);
        long id = random.nextLong(nextId);
        return List.of(
                        new Condition("part = " + value, row -> row % 4 == value),
                        new Condition("part != " + value, row -> row % 4 != value && row % 4 != 3),
                        new Condition("part is null", row -> row % 4 == 3),
                        new Condition("amount = " + value, row -> row % 7 == value),
                        new Condition("id = " + id, row -> row == id),
                        new Condition("id >= " + id, row -> row >= id),
                        new Condition("id >= 0", _ -> true))
                .get(random.nextInt(7));
    }

    /** Each value has a file of its own, which statistics alone may doom. No version is published, so each delete meets every row. */
    @Test
    void aDeleteTakesWhatItsFilterPassesAtTheEdgesOfEveryType() {
        for (Field field : Rows.PRIMITIVES.fields()) {
            table = new TestTable(new Schema(List.of(field)));
            var values = new ArrayList<Object>(Rows.edgesOf(field.type()));
            values.add(null);
            RowBatch rows = Rows.of(table.schema(), values.size(), i -> values.subList(i, i + 1));
            table.commit(IntStream.rangeClosed(0, values.size())
                    .mapToObj(i -> table.merge(0, 1, i == values.size() ? rows : rows.slice(i, i + 1)))
                    .toArray(Merge[]::new));
            for (Filter filter : Filters.of(field)) {
                var removal = new TableChange.Remove(table.startSifting(Removal.of(filter), true), null);
                assertThat(Futures.await(table.begin(removal)).removedRows())
                        .as("%s", filter)
                        .isEqualTo(2L * filter.matchingRows(rows).length);
            }
        }
    }

    @Test
    void wholePartitionsGoUnreadAndNoSnapshotIsAnOverwrite() {
        table = new TestTable(COLUMNS, "part");
        table.append(rows(40));
        long first = table.base.snapshotId();
        table.store.reads.clear();

        replace("part = 1", Removal.of(Filter.parse("part = 1", table.schema())), 4);

        assertThat(table.store.reads).noneMatch(read -> read.toString().contains(".parquet"));
        assertThat(table.stock().table.snapshots())
                .map(Snapshot::operation)
                .containsExactly("append", "replace", "delete", "replace", "append");
        assertThat(table.stock().table.snapshots())
                .map(Snapshot::timestampMillis)
                .doesNotHaveDuplicates();
        assertThat(table.stock().appendedAfter(first)).hasSize(4);
    }

    @Test
    void onlyRowsWithTheGivenStampsLeaveAFileOfSeveralRowGroups() {
        IntStream.of(70_000, 10, 20, 70_000, 30).forEach(count -> table.append(rows(count)));
        table.finish(table.startRewrite());
        assertThat(table.stock().files()).hasSize(1);

        table.sift(Removal.of(Filter.parse("amount = 3", table.schema())).with(new StampSet(1, List.of(3L))), true);

        model.removeIf(id -> id % 7 == 3 && (id < 70_000 || (id >= 70_010 && id < 70_030)));
        assertThat(idsSince(0)).isEqualTo(List.copyOf(model));
        assertThat(idsSince(2)).isEqualTo(List.copyOf(model.tailSet(70_010L)));
    }

    @Test
    void moreFilesThanARoundTakesAreReadOnce() {
        table = new TestTable("id long not null, part int", "part");
        table.append(Rows.of(table.schema(), 3 * 1100, i -> List.of(i % 3 * 5000L + i / 3, i / 3)));
        var removal = Removal.of(Filter.parse("id = 5000 or id = 6099", table.schema()));
        table.store.reads.clear();

        assertThat(table.startSifting(removal, true).more()).isTrue();
        assertThat(table.sift(removal, true)).isEqualTo(2);

        assertThat(table.store.reads).hasSizeBetween(1100, 1120);
    }

    @Test
    void aDamagedFileFailsADelete() {
        table.append(rows(20));
        String key = table.store.objects.keySet().stream()
                .filter(each -> each.endsWith(".parquet"))
                .findAny()
                .orElseThrow();
        table.store.objects.get(key)[10] ^= 1;

        assertThatThrownBy(() -> table.delete("id = 3"))
                .hasMessageContaining(key)
                .extracting("code")
                .isEqualTo(ErrorCode.CORRUPT);
    }

    @ParameterizedTest
    @CsvSource({"n, n != 1, 1", "s, s.x != 1, 1", "s, s is not null, 1", "n, n is null, 2"})
    void aDeleteJudgesNullsThatWereAllowedAfterItBegan(String path, String where, int left) {
        table = new TestTable("n int not null, s struct<x int not null> not null");
        var removal = Removal.of(Filter.parse(where, table.schema()));
        table.change(new DefinitionChange.AllowNull(path));
        List<?> withNull = path.equals("n") ? Arrays.asList(null, List.of(2)) : Arrays.asList(2, null);
        table.append(Rows.of(table.schema(), 3, row -> row == 0 ? withNull : List.of(2, List.of(2))));

        table.sift(removal, true);

        assertThat(table.rows()).hasSize(left);
    }

    @ParameterizedTest
    @CsvSource({"s is not null, 1", "s is null, 2", "s is not null and s.x is null, 2"})
    void aDeleteJudgesAStructWhoseFieldWasAllowedNullsAfterItBegan(String where, int left) {
        table = new TestTable("s struct<x int not null>");
        var removal = Removal.of(Filter.parse(where, table.schema()));
        table.change(new DefinitionChange.AllowNull("s.x"));
        List<@Nullable List<?>> structs = Arrays.asList(null, Collections.singletonList(null), List.of(2));
        table.append(Rows.of(table.schema(), 3, row -> Collections.singletonList(structs.get(row))));

        table.sift(removal, true);

        assertThat(table.rows()).hasSize(left);
    }

    @Test
    void aChangedColumnFailsADelete() {
        table.append(rows(20));
        var removal = Removal.of(Filter.parse("amount = 1", table.schema()));
        table.alter(table.schema().widen("amount", Type.LONG));

        assertThatThrownBy(() -> table.sift(removal, true)).extracting("code").isEqualTo(ErrorCode.SCHEMA_CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aPurgeTakesEverySnapshotFromBeforeTheDeleteAndNoLaterOne(int laterCommits) {
        table = new TestTable(COLUMNS, "part");
        table.keepHistoryFor(HISTORY);
        commitEachMinute(50);
        table.delete("part = 1");
        long deletedAt = table.nowMillis;
        long clean = table.stock().table.currentSnapshot().sequenceNumber();
        commitEachMinute(laterCommits);
        long purgeAt = table.base.purgeAtMillis();
        assertThat(Duration.ofMillis(purgeAt - deletedAt)).isBetween(HISTORY, table.lake.purgeDelay());

        table.nowMillis = deletedAt + HISTORY.toMillis() - 1;
        table.finish(table.startRewrite());
        assertThat(table.stock().table.snapshots()).anyMatch(snapshot -> snapshot.sequenceNumber() < clean);
        table.nowMillis = purgeAt;
        table.finish(table.startRewrite());

        assertThat(table.base.purgeAtMillis()).isNull();
        assertThat(table.stock().table.snapshots())
                .hasSizeGreaterThan(1)
                .first()
                .extracting(Snapshot::sequenceNumber)
                .isEqualTo(clean);
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
    }

    @Test
    void noEntryOfAFileThatHeldTheRowsOutlastsTheDelete() {
        table = new TestTable(COLUMNS, "part");
        commitEachMinute(5);
        table.finish(table.startRewrite());
        table.finish(table.startRewrite());
        assertThat(table.stock().entries()).anyMatch(entry -> entry.status().equals("deleted"));

        table.delete("id = 1");

        assertThat(table.stock().entries()).noneMatch(entry -> entry.status().equals("deleted"));
    }

    @Test
    void aFollowerIsToldOfReplacementsThatAreNoLongerListed() {
        var replacements = Replacements.in(Map.of());
        for (int sequence = 1; sequence <= 100; sequence++) {
            replacements = Replacements.in(
                    replacements.with(sequence, "id = " + sequence, 0).listedIn(Map.of()));
        }
        Replacements all = replacements;

        assertThatThrownBy(() -> all.requireNoneAfter(1, table.definition))
                .hasMessageContainingAll("`id = 100`", "no longer kept")
                .hasMessageEndingWith("read the table afresh");
        assertThatThrownBy(() -> all.requireNoneAfter(98, table.definition))
                .hasMessageContaining("where `id = 99`, and where `id = 100`. ");
        all.requireNoneAfter(100, table.definition);
    }

    @Test
    void aFilterThatWasCutShortFollowsARenameToo() {
        var replacements = Replacements.in(Map.of()).with(2, "id in (" + "1, ".repeat(3_000) + "2)", 0);
        table.change(new DefinitionChange.RenameColumn("id", "the key"));

        assertThatThrownBy(() -> replacements.requireNoneAfter(1, table.definition))
                .hasMessageContainingAll("`\"the key\" in (1, 1", "...`");
    }

    @Test
    void aFollowerIsToldThatAFilterWasCutShort() {
        var replacements = Replacements.in(Map.of()).with(2, "id in (" + "1, ".repeat(3_000) + "2)", 0);

        assertThatThrownBy(() -> replacements.requireNoneAfter(1, table.definition))
                .hasMessageContaining("no longer kept");
    }

    @Test
    void aLongFilterCanBeStoppedInsideARowGroup() {
        table.append(rows(60_000));
        String keys = IntStream.range(0, 2_000)
                .mapToObj(id -> "(id = " + id + " and amount = " + (id + 1) % 7 + ")")
                .collect(Collectors.joining(" or "));
        var impatient = new Lake.Sink() {
            private int steps;

            @Override
            public CompletableFuture<Void> store(List<Lake.Upload> objects) {
                return Futures.done();
            }

            @Override
            public CompletableFuture<Void> giveWay() {
                return ++steps < 8 ? Futures.done() : Futures.failed(new IllegalStateException("given up"));
            }
        };
        var removal = Removal.of(Filter.parse(keys, table.schema()));

        assertThatThrownBy(() -> Futures.await(table.lake.sift(
                        table.definition, table.base, removal, true, table.nextPrefix(), table.nowMillis, impatient)))
                .hasMessageContaining("given up");
    }

    @ParameterizedTest
    @CsvSource({"amount = 987654321, 4", "amount = 987654321, 0", "amount = 3, 4", "amount = 3, 0"})
    void aReplacementsFilterDoesNotOutliveItsHistory(String where, int rows) {
        table.append(rows(10));
        replace(where, Removal.of(Filter.parse(where, table.schema())), rows);

        for (int round = 0; round < 3; round++) {
            table.advance(Duration.ofDays(10));
            commitEachMinute(1);
        }

        assertThat(new String(table.store.objects.get(table.base.metadataKey()), UTF_8))
                .doesNotContain(where);
        assertThatThrownBy(
                        () -> Replacements.in(table.stock().table.properties()).requireNoneAfter(1, table.definition))
                .hasMessageContaining("no longer kept");
    }

    @Test
    void theFilterOfATablesFirstCommitGoesToo() {
        replace("amount = 987654321", Removal.of(Filter.parse("amount = 987654321", table.schema())), 4);

        table.advance(Duration.ofDays(1));
        table.finish(table.startRewrite());

        assertThat(new String(table.store.objects.get(table.base.metadataKey()), UTF_8))
                .doesNotContain("987654321");
    }

    @Test
    void aFilterDoesNotGoWithAnEarlierDeletesPurge() {
        table.append(rows(10));
        assertThat(table.delete("amount = 3")).isPositive();
        table.advance(Duration.ofHours(6));
        replace("amount = 987654321", Removal.of(Filter.parse("amount = 987654321", table.schema())), 4);

        table.advance(Duration.ofHours(3));
        table.finish(table.startRewrite());

        assertThat(Replacements.in(table.stock().table.properties()).newest())
                .extracting(Replacements.Entry::where)
                .containsExactly("amount = 987654321");
    }

    @Test
    void aFilterOfDatesAndTimesOutlivesAPurge() {
        String day = "day2 = '2027-01-09' or at between '2027-01-09' and '2027-01-09 06:00'";
        var replacements = Replacements.in(Map.of())
                .with(1, day, 0)
                .with(2, day + " and name = 'Ada'", 0)
                .with(3, "id=7", 0)
                .with(4, "name = '2027-01-09 Ada'", 0)
                .with(5, "id = 8", 0);

        assertThat(replacements.purgedThrough(4).newest())
                .containsExactly(
                        new Replacements.Entry(1, day, 0),
                        new Replacements.Entry(4, "...", 0),
                        new Replacements.Entry(5, "id = 8", 0));
    }

    @Test
    void aDroppedColumnLeavesWithADamagedFileThatIsGivenUp() {
        table.append(rows(20));
        var before = table.stock().files().getFirst().location();
        table.append(rows(5));
        Supplier<Removal> givingUp =
                () -> Removal.of(Filter.parse("id < 0", table.schema())).givingUp(before);
        assertThatThrownBy(() -> table.sift(givingUp.get(), true)).hasMessageContaining("is not damaged");
        table.store.objects.forEach((key, bytes) -> {
            if (before.endsWith(key)) {
                bytes[10] ^= 1;
            }
        });
        table.change(new DefinitionChange.DropColumn("amount"));
        assertThatThrownBy(table::maintain).hasMessageContaining("is damaged");

        assertThat(table.sift(givingUp.get(), true)).isEqualTo(20);

        assertThat(table.stock().files()).noneMatch(file -> file.location().equals(before));
        assertThat(idsSince(0)).containsExactly(20L, 21L, 22L, 23L, 24L);
        table.maintain();
    }

    private void commitEachMinute(int commits) {
        for (int commit = 0; commit < commits; commit++) {
            table.advance(Duration.ofMinutes(1));
            table.append(rows(4));
            table.maintain();
        }
    }

    private RowBatch rows(int count) {
        return Rows.of(Schema.parse(COLUMNS), count, _ -> {
                    long id = nextId++;
                    model.add(id);
                    return Arrays.asList(id, id % 4 == 3 ? null : (int) (id % 4), (int) (id % 7));
                })
                .project(table.schema());
    }

    private List<Long> idsSince(long sequence) {
        return TestTable.read(table.lake.scan(table.definition, table.base, List.of(), IDS, null, sequence), 0).stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(row -> (Long) batch.get(row, 0)))
                .sorted()
                .toList();
    }
}
