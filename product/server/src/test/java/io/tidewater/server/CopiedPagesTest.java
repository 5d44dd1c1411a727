package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static io.tidewater.server.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Iceberg's reader must find the same in files that are copied together from packs as in those made from the log. */
class CopiedPagesTest {
    private static final String COLUMNS = "id int not null, b boolean, l long, f float, d double, small decimal(9,2),"
            + " large decimal(38,10), day date, ts timestamp, tz timestamptz, s string, bin binary, u uuid,"
            + " tags list<string>, scores map<string, double>, place struct<name string, x float>";

    private static final String OLD_ROWS = """
            {'id': 1}
            {'id': 2, 'b': true, 'l': -9223372036854775808, 'f': 1.5, 'd': 'NaN', 'small': -9999999.99, \
            'large': -0.0000000001, 'day': '1969-12-31', 'ts': '2030-06-15T12:30:00.000001', \
            'tz': '1900-01-01T00:00:00Z', 's': '', 'bin': 'AP8=', 'u': 'ffffffff-0000-0000-0000-000000000001', \
            'tags': ['a', null], 'scores': {'k': null}, 'place': {'name': 'here'}}
            """;

    private static final String NEW_ROWS = """
            {'id': 1099511627776, 'b': false, 'd': -0.5, 'small': 100000000000000000000.25, 'large': 7, \
            's': 'longer than the sixteen that a bound keeps', 'tags': [], 'scores': {}, 'note': 'new'}
            """;

    @TempDir
    Path dir;

    @Test
    @Timeout(600)
    void packedRowsGiveTheRowsAndStatisticsOfLoggedOnes() throws IOException {
        assertThat(contents("packed", "50ms")).isEqualTo(contents("logged", "100000h"));
    }

    private List<Object> contents(String kind, String packInterval) throws IOException {
        try (var cluster = new TestCluster(dir.resolve(kind), Map.of("shards", "1", "pack-interval", packInterval))) {
            var http = new Http(cluster.startNode().address());
            TestCluster.awaitSettled(http, 1);
            fill(http, "all.types");
            if (kind.equals("packed")) {
                String read = "{'op': 'read_tablet', 'table': 'all.types', 'tablet': 0, 'with_rows': true}";
                eventually(
                        "every row is packed",
                        () -> http.calls(read)
                                .getFirst()
                                .at("/generations/0/logged")
                                .isEmpty());
            }
            try (Tidewater client = Tidewater.connect(http.address())) {
                Table table = open(cluster, client.checkpoint("all.types"));
                assertThat(rowsOf(table)).extracting(row -> row.getField("id")).containsExactly(1L, 2L, 1L << 40);
                return List.of(rowsOf(table), statisticsOf(table));
            }
        }
    }

    /** Leaves rows of two schemas. */
    private static void fill(Http http, String table) {
        String path = "/v1/tables/" + table;
        http.post("/v1/tables", quoted("{'table': '%s', 'columns': '%s'}".formatted(table, COLUMNS)))
                .ok();
        http.append(table, "old", quoted(OLD_ROWS));
        for (String change : List.of(
                "{'widen_column': 'id', 'type': 'long'}",
                "{'widen_column': 'f', 'type': 'double'}",
                "{'widen_column': 'small', 'type': 'decimal(30,2)'}",
                "{'add_column': 'note', 'type': 'string'}")) {
            http.send("PATCH", path, quoted(change)).ok();
        }
        http.append(table, "new", quoted(NEW_ROWS));
    }

    private static Table open(TestCluster cluster, Receipt receipt) {
        var store = new Http(cluster.endpoint());
        var files = new InMemoryFileIO() {
            @Override
            public InputFile newInputFile(String location) {
                var object =
                        store.send("GET", location.substring("s3:/".length()), new byte[0], BodyHandlers.ofByteArray());
                return new InMemoryInputFile(location, object.body());
            }
        };
        return new BaseTable(
                new StaticTableOperations(receipt.metadataLocation().replace(Receipt.WITHHELD, ""), files), "read");
    }

    private static List<Record> rowsOf(Table table) throws IOException {
        var rows = new ArrayList<Record>();
        try (var read = IcebergGenerics.read(table).build()) {
            read.forEach(rows::add);
        }
        return rows;
    }

    private static List<Object> statisticsOf(Table table) throws IOException {
        var statistics = new ArrayList<Object>();
        try (var tasks = table.newScan().includeColumnStats().planFiles()) {
            for (var task : tasks) {
                DataFile file = task.file();
                statistics.add(List.of(
                        file.recordCount(),
                        Map.copyOf(file.valueCounts()),
                        Map.copyOf(file.nullValueCounts()),
                        Map.copyOf(file.nanValueCounts()),
                        Map.copyOf(file.lowerBounds()),
                        Map.copyOf(file.upperBounds())));
            }
        }
        return statistics;
    }
}
