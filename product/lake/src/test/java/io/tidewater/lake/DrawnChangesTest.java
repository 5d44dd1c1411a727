package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.FieldPath;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Position;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.Removal;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.parquet.ParquetReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The model is the batches as they were written, which are read by field id. */
class DrawnChangesTest {
    private static final String COLUMNS =
            "id long not null, part int, a string, s struct<x int, y string not null>, items list<struct<p int, q string>>, m map<string, struct<v int>>";
    private static final String REQUIRED =
            "id long not null, part int not null, a string not null, s struct<x int not null, y string not null> not null,"
                    + " items list<struct<p int not null, q string> not null> not null, m map<string, struct<v int not null> not null>";
    private static final List<String> NAMES = List.of("a", "b", "x", "p", "v");
    private static final List<String> PLACES = List.of("", "s.", "items.", "m.");
    private static final List<String> TRANSFORMS = List.of("%s", "bucket(2, %s)", "bucket(3, %s)", "truncate(10, %s)");
    private static final List<String> TYPES = List.of("int", "string", "list<int>", "struct<x int>");

    private TestTable table = new TestTable(COLUMNS);
    private final List<RowBatch> written = new ArrayList<>();
    private final Map<String, Integer> positions = new LinkedHashMap<>(Map.of(Position.START, 0));
    private final List<RowBatch> waiting = new ArrayList<>();
    private final List<Block> packed = new ArrayList<>();
    private Rewrite round;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9})
    void everyReaderAndEveryPositionAgreesWithTheModel(int seed) {
        var random = new Random(seed);
        boolean allowsNulls = seed > 6;
        String columns = allowsNulls ? REQUIRED : COLUMNS;
        table = seed % 2 == 0 ? new TestTable(columns) : new TestTable(columns, "bucket(2, part)");
        table.keepHistoryFor(Duration.ofHours(1));

        for (int step = 0; step < 120; step++) {
            table.advance(Duration.ofMinutes(random.nextInt(30)));
            act(random);
            if (allowsNulls && random.nextInt(5) == 0) {
                change(new DefinitionChange.AllowNull(anyPath(random)));
            }
            positions.put(table.base.position(table.definition).toString(), written.size());
            String earlier = pick(List.copyOf(positions.keySet()), random);
            assertThat(since(earlier)).as("step %d", step).isEqualTo(modelFrom(positions.get(earlier)));
            if (step % 30 == 29) {
                assertReadersAgree(random);
            }
        }

        if (round != null) {
            table.finish(round);
        }
        table.maintain();
        assertReadersAgree(random);
        assertThat(table.definition.history().dropsBetween(0, table.definition.schemaId()))
                .isTrue();
        assertThat(storedIds())
                .isSubsetOf(table.schema().allFields().map(Field::id).toList());
    }

    @Test
    void aStructKeepsItsNullsWhenEveryFieldThatItWasStoredWithIsGone() {
        table = new TestTable("s struct<x int>, items list<struct<p int>>");
        table.append(Rows.edges(table.schema(), 50, new Random(1)));
        table.alter(table.schema().addColumn("s.y", Type.parse("list<int>")).addColumn("items.q", Type.INT));
        table.change(new DefinitionChange.DropColumn("s.x"));
        table.change(new DefinitionChange.DropColumn("items.p"));
        List<String> before = table.rows();

        table.maintain();

        assertThat(table.rewrittenRows).isEqualTo(50);
        assertThat(table.rows()).isEqualTo(before).isEqualTo(table.stock().rows());
    }

    @Test
    void droppedValuesLeaveAnIdleTable() {
        table = new TestTable("id int, secret string");
        table.append(Rows.of(table.schema(), 1, row -> List.of(row, "hunter2")));
        Predicate<byte[]> tells = bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains("hunter2");
        table.change(new DefinitionChange.DropColumn("secret"));
        table.maintain();
        assertThat(table.store.objects.values()).anyMatch(tells);

        table.nowMillis = table.base.purgeAtMillis();
        table.finish(table.startRewrite());

        assertThat(table.store.objects.values()).noneMatch(tells);
        assertThat(table.stock().rows()).hasSize(1);
    }

    @Test
    void aWriterThatBringsOneColumnAfterEachRoundHasNoRowRewritten() {
        table.append(Rows.edges(table.schema(), 50, new Random(1)));
        table.change(new DefinitionChange.GainColumns(true));

        for (int column = 0; column < 100; column++) {
            table.redefine(table.definition.withSchema(table.schema().addColumn("gained" + column, Type.INT)));
            table.maintain();
        }

        assertThat(table.rewrittenRows).isZero();
        assertThat(table.stock().rows()).hasSize(50).isEqualTo(table.rows());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "part | partitioned by it",
                "m.v | only field of its struct",
                "items.element | cannot be renamed or dropped",
                "s.z | the columns are x, y"
            })
    void someDropsAreRefused(String column, String why) {
        table = new TestTable(COLUMNS, "part");

        assertThatThrownBy(() -> table.change(new DefinitionChange.DropColumn(column)))
                .hasMessageContaining(why);
    }

    private void act(Random random) {
        String path = pick(PLACES, random) + pick(NAMES, random);
        switch (random.nextInt(19)) {
            case 0, 1 ->
                unlessRefused(() -> table.alter(table.schema().addColumn(path, Type.parse(pick(TYPES, random)))));
            case 2 -> unlessRefused(() -> table.alter(table.schema().widen(anyPath(random), Type.LONG)));
            case 3, 4 -> change(new DefinitionChange.RenameColumn(anyPath(random), pick(NAMES, random)));
            case 5 -> change(new DefinitionChange.DropColumn(anyPath(random)));

            case 13 ->
                change(new DefinitionChange.SortBy(random.ints(random.nextInt(3))
                        .mapToObj(n -> pick(table.schema().names(), random) + (n < 0 ? " desc" : ""))
                        .toList()));
            case 12 ->
                change(new DefinitionChange.PartitionBy(random.ints(random.nextInt(3))
                        .mapToObj(_ -> pick(TRANSFORMS, random)
                                .formatted(pick(table.schema().names(), random)))
                        .toList()));
            case 6 -> {
                table.changeOwner();
                deleteNulls(random);
            }
            case 7, 8, 9 -> {
                if (round != null) {
                    table.finish(round);
                }
                round = round == null && !written.isEmpty() ? table.startRewrite() : null;
            }
            case 10, 11 -> {
                waiting.add(anyRows(random));
                packed.addAll(table.packed(waiting.getLast()));
            }
            default -> {
                waiting.add(anyRows(random));
                packed.add(table.logged(waiting.getLast()));
                table.appendBlocks(packed);
                written.addAll(waiting);
                waiting.clear();
                packed.clear();
            }
        }
    }

    private void assertReadersAgree(Random random) {
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
        assertThat(table.rows().stream().sorted().toList()).isEqualTo(modelFrom(0));
        if (!table.base.wantsMaintenance()) {
            assertThat(table.stock().rows().stream().sorted().toList()).isEqualTo(modelFrom(0));
        }
        assertThat(table.stock().table.spec().fields()).hasSameSizeAs(table.definition.partitionBy());
        for (int column = 0; column < table.schema().size() && !written.isEmpty(); column++) {
            Field field = table.schema().field(column);
            RowBatch any = pick(written, random).project(table.schema());
            if (any.rowCount() > 0 && any.get(0, column) instanceof Number value) {
                String where = field.name() + " = " + value;
                Filter filter = Filter.parse(where, table.schema());
                int rows = written.stream()
                        .mapToInt(batch ->
                                filter.apply(batch.project(table.schema())).rowCount())
                        .sum();
                assertThat(table.rows(where)).as(where).hasSize(rows);
            }
        }
    }

    /** A table has one round at a time. */
    private void deleteNulls(Random random) {
        if (round == null) {
            var doomed = new Filter.IsNull(pickPath(random));
            table.sift(Removal.of(doomed), true);
            written.replaceAll(rows -> rows.select(new Filter.Not(doomed).matchingRows(rows.project(table.schema()))));
        }
    }

    private FieldPath pickPath(Random random) {
        var steps = new ArrayList<>(List.of(pick(table.schema().fields(), random)));
        while (steps.getLast().type() instanceof Type.Struct struct && random.nextInt(4) > 0) {
            steps.add(pick(struct.children(), random));
        }
        return new FieldPath(steps);
    }

    private void change(DefinitionChange change) {
        unlessRefused(() -> table.change(change));
    }

    private static void unlessRefused(Runnable change) {
        try {
            change.run();
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.BAD_REQUEST) {
                throw e;
            }
        }
    }

    /** From a writer that was opened at any time. */
    private RowBatch anyRows(Random random) {
        Schema schema = random.nextBoolean() ? table.schema() : pick(table.definition.schemas(), random);
        return Rows.edges(schema, 1 + random.nextInt(8), random);
    }

    private String anyPath(Random random) {
        return String.join(
                ".",
                table.schema()
                        .pathTo(pick(table.schema().allFields().toList(), random)
                                .id()));
    }

    private List<String> modelFrom(int batch) {
        return Rows.asText(written.stream()
                        .skip(batch)
                        .map(rows -> rows.project(table.schema()))
                        .toList())
                .stream()
                .sorted()
                .toList();
    }

    private List<String> since(String position) {
        long sequence = table.base.sequenceOf(table.definition, position, table.base.position(table.definition));
        var scan = table.lake.scan(table.definition, table.base, List.of(), table.schema(), null, sequence);
        return Rows.asText(TestTable.read(scan, 0)).stream().sorted().toList();
    }

    private List<Integer> storedIds() {
        return table.stock().files().stream()
                .flatMap(file -> {
                    String key = new LakeStore(table.store).keyOf(file.location());
                    return ParquetReader.ofDataFile(key, file.recordCount(), table.store.objects.get(key))
                            .storedSchema()
                            .allFields();
                })
                .map(Field::id)
                .distinct()
                .toList();
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
