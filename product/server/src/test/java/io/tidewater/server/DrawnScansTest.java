package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.client.Tidewater;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Draws tables, changes and queries. A client that decodes files must give what the rows themselves, and a node, say. */
@ExtendWith(SharedCluster.Resolver.class)
class DrawnScansTest {
    private static final Map<String, List<String>> VALUES = new TreeMap<>(Map.ofEntries(
            Map.entry("boolean", List.of("false", "true")),
            Map.entry("int", List.of("-2147483648", "0", "7")),
            Map.entry("long", List.of("-9223372036854775808", "7", "5000000000")),
            Map.entry("float", List.of("-Infinity", "-0.0", "0.0", "0.1", "NaN")),
            Map.entry("double", List.of("-2.5", "-0.0", "0.0", "0.1", "Infinity", "NaN")),
            Map.entry("decimal(4,2)", List.of("-99.99", "0", "1.28")),
            Map.entry("decimal(18,2)", List.of("-9999999999999999.99", "1.28", "5")),
            Map.entry("decimal(30,2)", List.of("-9999999999999999999999.99", "-1.28", "5")),
            Map.entry("date", List.of("0001-01-01", "1970-01-01", "9999-12-31")),
            Map.entry("timestamp", List.of("0001-01-01T00:00:00", "1969-12-31T23:59:59.999999")),
            Map.entry("timestamptz", List.of("1970-01-01T00:00:00Z", "9999-12-31T23:59:59.999999Z")),
            Map.entry("string", List.of("", "a", "é".repeat(40), "é".repeat(41))),
            Map.entry("binary", List.of("", "AA==", "/w==")),
            Map.entry("uuid", List.of(new UUID(0, 1).toString(), new UUID(-1, 5).toString()))));
    private static final Map<String, String> WIDER =
            Map.of("int", "long", "float", "double", "decimal(4,2)", "decimal(18,2)", "decimal(18,2)", "decimal(30,2)");

    private final SharedCluster cluster;
    private Random random;
    private int names;

    DrawnScansTest(SharedCluster cluster) {
        this.cluster = cluster;
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aScanGivesWhatItsRowsSay(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        String table = "drawn.t" + seed;
        try (var client = Tidewater.connect(cluster.first.address());
                var ofRows = Tidewater.builder(cluster.first.address())
                        .files(FileSource.OFF)
                        .build()) {
            client.createTable(
                    table,
                    "id long not null, "
                            + Stream.concat(
                                            VALUES.keySet().stream(),
                                            Stream.generate(() -> type(3)).limit(4))
                                    .map(type -> field(type, true))
                                    .collect(Collectors.joining(", ")));
            var receipts = new ArrayList<Receipt>();
            var batches = new ArrayList<RowBatch>();
            for (int step = 0; step < 8; step++) {
                try (var stream = client.stream(table, "job")) {
                    batches.add(rows(stream.schema(), step * 100L));
                    stream.append(batches.getLast());
                }
                receipts.add(client.checkpoint(table));
                Schema schema = batches.getLast().schema();
                for (int query = 0; query < 12; query++) {
                    int from = random.nextBoolean() ? 0 : random.nextInt(step + 1);
                    ScanRequest request = request(schema)
                            .withSince(from == 0 ? null : receipts.get(from - 1).position());

                    long decoded = request.where() == null && from == 0 ? decodedByNodes() : -1;

                    RowBatch found = client.scan(receipts.getLast(), request).readAll();

                    // A client that cannot decode a file turns to the node, which would hide its fault.
                    assertThat(decoded < 0 || decodedByNodes() == decoded)
                            .as("the client decoded %s", request)
                            .isTrue();
                    assertThat(found)
                            .as("%s", request)
                            .isEqualTo(ofRows.scan(receipts.getLast(), request).readAll());
                    assertThat(byId(found))
                            .as("%s", request)
                            .isEqualTo(expected(batches.subList(from, step + 1), schema, request));
                }
                IntStream.range(0, 3).forEach(_ -> change(client, table));
            }
        }
    }

    private long decodedByNodes() {
        return FileScansTest.rowsThatWere("decoded", cluster.first)
                + FileScansTest.rowsThatWere("decoded", cluster.second);
    }

    private static RowBatch expected(List<RowBatch> batches, Schema schema, ScanRequest request) {
        RowBatch all = RowBatch.concat(
                batches.stream().map(batch -> batch.project(schema)).toList());
        RowBatch passing = request.where() == null
                ? all
                : Filter.parse(request.where(), schema).apply(all);
        return request.columns() == null ? passing : passing.project(schema.select(request.columns()));
    }

    private static RowBatch byId(RowBatch rows) {
        return rows.select(IntStream.range(0, rows.rowCount())
                .boxed()
                .sorted(Comparator.comparing(row -> (Long) rows.get(row, "id")))
                .mapToInt(row -> row)
                .toArray());
    }

    private <T> T any(Collection<T> choices) {
        return List.copyOf(choices).get(random.nextInt(choices.size()));
    }

    private String field(String type, boolean mayBeRequired) {
        return "c" + names++ + " " + type + (mayBeRequired && random.nextInt(4) == 0 ? " not null" : "");
    }

    private String type(int depth) {
        return switch (depth == 0 ? 0 : random.nextInt(4)) {
            case 1 -> "list<" + type(depth - 1) + ">";
            case 2 -> "map<string, " + type(depth - 1) + ">";
            case 3 -> "struct<" + field(type(depth - 1), true) + ", " + field(type(depth - 1), true) + ">";
            default -> any(VALUES.keySet());
        };
    }

    private void change(Tidewater client, String table) {
        var paths = new TreeMap<String, Type>();
        addPaths("", client.describeTable(table).schema().fields(), paths);
        if (random.nextBoolean()) {
            paths.values().removeIf(type -> !WIDER.containsKey(nameOf(type)));
            if (!paths.isEmpty()) {
                String path = any(paths.keySet());
                client.widenColumn(table, path, Type.parse(WIDER.get(nameOf(paths.get(path)))));
            }
        } else {
            paths.values().removeIf(type -> !(type instanceof Type.Struct));
            String parent = paths.isEmpty() || random.nextBoolean() ? "" : any(paths.keySet()) + ".";
            client.addColumn(table, parent + "c" + names++, Type.parse(type(2)));
        }
    }

    private static void addPaths(String parent, List<Field> fields, Map<String, Type> paths) {
        for (Field field : fields) {
            paths.put(parent + field.name(), field.type());
            addPaths(parent + field.name() + ".", field.type().children(), paths);
        }
    }

    private static String nameOf(Type type) {
        return type.toString().replace(" ", "");
    }

    /** Files of a row or two are those that a filter passes whole. */
    private RowBatch rows(Schema schema, long firstId) {
        var rows = RowBatch.builder(schema);
        for (int row = 0, count = any(List.of(1, 2, 3, 40)); row < count; row++) {
            Map<String, Object> values = values(schema.fields());
            values.put("id", firstId + row);
            rows.addRow(values);
        }
        return rows.build();
    }

    private Map<String, Object> values(List<Field> fields) {
        var values = new LinkedHashMap<String, Object>();
        fields.forEach(field -> values.put(field.name(), value(field)));
        return values;
    }

    private Object value(Field field) {
        if (!field.required() && random.nextInt(5) == 0) {
            return null;
        }
        return switch (field.type()) {
            case Type.Struct struct -> values(struct.fields());
            case Type.ListOf list ->
                Stream.generate(() -> value(list.element()))
                        .limit(random.nextInt(3))
                        .toList();
            case Type.MapOf map ->
                values(IntStream.range(0, random.nextInt(3))
                        .mapToObj(key -> map.value().withName("k" + key))
                        .toList());
            case Type.Primitive type -> any(VALUES.get(nameOf(type)));
        };
    }

    private ScanRequest request(Schema schema) {
        var columns = new ArrayList<>(schema.fields().stream()
                .map(Field::name)
                .filter(name -> name.equals("id") || random.nextBoolean())
                .toList());
        Collections.shuffle(columns, random);
        return ScanRequest.all()
                .withColumns(random.nextBoolean() ? null : columns)
                .withWhere(random.nextInt(4) == 0 ? null : filter(schema, 2));
    }

    private String filter(Schema schema, int depth) {
        Field field = any(schema.fields());
        if (depth > 0 && random.nextBoolean()) {
            return any(List.of("(", "not (")) + filter(schema, depth - 1) + any(List.of(" and ", " or "))
                    + filter(schema, depth - 1) + ")";
        }
        if (field.type().isNested() || random.nextInt(6) == 0) {
            return field.name() + any(List.of(" is null", " is not null"));
        }
        String literal = "'" + any(VALUES.get(nameOf(field.type()))) + "'";
        return field.name()
                + any(List.of(" = %s", " != %s", " < %s", " <= %s", " > %s", " >= %s", " in (%s)"))
                        .formatted(literal);
    }
}
