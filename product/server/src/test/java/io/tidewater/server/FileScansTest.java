package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.Tidewater;
import io.tidewater.parquet.ParquetReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which way a scan's rows travel, and what a job does when that way fails. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FileScansTest {
    private static final int FILES = 4;
    private static final int ROWS_IN_A_FILE = 1500;
    private static final int ROWS = FILES * ROWS_IN_A_FILE;

    private TestCluster cluster;
    private StoreFront front;
    private NodeServer node;
    private Tidewater client;
    private Receipt first;
    private Receipt large;
    private RowBatch all;
    private Ways before;

    private record Ways(long decoded, long copied, long linked) {}

    @BeforeAll
    void start(@TempDir Path dir) throws IOException {
        cluster = new TestCluster(dir, Map.of());
        front = new StoreFront(cluster.endpoint());
        node = cluster.startNode(Map.of("endpoint", front.endpoint()));
        try (var writer = Tidewater.connect(node.address())) {
            Schema schema =
                    writer.createTable("files.large", "id long, padding binary").schema();
            var batches = new ArrayList<RowBatch>();
            for (int file = 0; file < FILES; file++) {
                batches.add(rows(schema, file * ROWS_IN_A_FILE, ROWS_IN_A_FILE));
                large = add(writer, "files.large", batches.getLast());
                first = file == 0 ? large : first;
            }
            all = RowBatch.concat(batches);
        }
    }

    @AfterAll
    void stop() throws IOException {
        cluster.close();
        front.close();
    }

    @BeforeEach
    void connect() {
        front.reset();
        client = Tidewater.connect(node.address());
        before = totals();
    }

    @AfterEach
    void disconnect() {
        client.close();
    }

    @Test
    void largeFilesComeFromTheStore() {
        assertThat(read(ScanRequest.all())).isEqualTo(all);
        assertThat(ways()).isEqualTo(new Ways(0, 0, ROWS));
    }

    @Test
    void onlyTheWantedColumnsTravel() {
        RowBatch ids = read(ScanRequest.all().withColumns(List.of("id")));

        assertThat(ids).isEqualTo(all.project(ids.schema()));
        assertThat(ways().decoded).isZero();
        assertThat(front.signedBytes).hasValueLessThan(16L * ROWS);
    }

    @Test
    void theNodeDecodesOnlyTheFileThatAFilterCutsThrough() {
        assertThat(read(ScanRequest.all().withWhere("id >= 2900"))).isEqualTo(all.slice(2900, ROWS));
        assertThat(ways()).isEqualTo(new Ways(100, 0, 2 * ROWS_IN_A_FILE));
    }

    @Test
    void newFilesAreNotDecoded() {
        assertThat(read(ScanRequest.all().withSince(first.position()))).isEqualTo(all.slice(ROWS_IN_A_FILE, ROWS));
        assertThat(ways()).isEqualTo(new Ways(0, 0, ROWS - ROWS_IN_A_FILE));
    }

    @Test
    void aSmallReceiptIsOneCall() {
        RowBatch rows = rows(
                client.createTable("files.small", "id long, padding binary").schema(), 0, 10);
        Receipt receipt = add(client, "files.small", rows);
        var replies = new CopyOnWriteArrayList<Reply>();

        try (var job = Tidewater.builder(node.address())
                .wrapTransport(wire ->
                        (address, calls) -> wire.send(address, calls).whenComplete((some, _) -> replies.addAll(some)))
                .build()) {
            assertThat(job.scan(receipt, ScanRequest.all()).readAll()).isEqualTo(rows);
        }

        assertThat(replies)
                .filteredOn(Reply.Scanned.class::isInstance)
                .singleElement()
                .matches(reply -> ((Reply.Scanned) reply).rows().length > 10_000);
        assertThat(ways()).isEqualTo(new Ways(0, 10, 0));
    }

    @Test
    void aVersionOfOneTableIsNotReadUnderAnothersName() {
        TableName other =
                client.createTable("files.other", "id long, padding binary").name();

        assertThatThrownBy(() ->
                        client.async().scans().read(other, PinnedName.idOf(large), ScanRequest.all(), client::await))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NO_SUCH_TABLE);
    }

    @Test
    void aLimitMayEndWithinAFile() {
        var rows = RowBatch.builder(client.createTable("files.long", "id int").schema());
        IntStream.range(0, 100_000).forEach(rows::addRow);
        RowBatch written = rows.build();
        Receipt receipt = add(client, "files.long", written);

        assertThat(client.scan(receipt, ScanRequest.all().withLimit(70_000L)).readAll())
                .isEqualTo(written.slice(0, 70_000));
        assertThat(ways().decoded).isZero();
    }

    @Test
    void smallFilesOfManyRowsAreNoSmallReply() {
        var rows = RowBatch.builder(
                client.createTable("files.dense", "id int, text string").schema());
        IntStream.range(0, 5000).forEach(id -> rows.addRow(id, "x".repeat(1000)));
        Receipt receipt = add(client, "files.dense", rows.build());

        assertThat(client.scan(receipt, ScanRequest.all().withWhere("id != 7")).count())
                .isEqualTo(4999);
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSED", "HUNG_UP"})
    void aJobThatCannotUseTheStoreGetsFilesFromTheNodeAndStopsTrying(StoreFront.Fault fault) {
        front.faults = _ -> fault;
        assertThat(read(ScanRequest.all())).isEqualTo(all);
        before = totals();

        assertThat(read(ScanRequest.all())).isEqualTo(all);
        assertThat(ways()).isEqualTo(new Ways(0, ROWS, 0));
    }

    @Test
    void aUrlThatFailsMidwayCostsNoRowAndDoublesNone() {
        front.faults = number -> number == FILES ? StoreFront.Fault.REFUSED : StoreFront.Fault.NONE;

        assertThat(read(ScanRequest.all())).isEqualTo(all);
        assertThat(ways().decoded).isZero();
    }

    @Test
    void bytesThatAreDamagedOnTheirWayAreReadByTheNode() {
        front.faults = number -> number == FILES ? StoreFront.Fault.DAMAGED : StoreFront.Fault.NONE;

        assertThat(read(ScanRequest.all())).isEqualTo(all);
        assertThat(ways().decoded).isPositive();
    }

    @Test
    void bytesThatAreDamagedInTheStoreFailTheScan() {
        front.damagedForAll = true;

        // The node has sound copies for the first few seconds.
        TestCluster.eventually("the node reads the store", () -> {
            try {
                assertThat(read(ScanRequest.all())).isEqualTo(all);
                return false;
            } catch (TidewaterException e) {
                assertThat(e)
                        .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT)
                        .hasMessageContaining(".parquet");
                return true;
            }
        });
    }

    @Test
    void aListOfFilesHoldsExactlyTheScansRows() throws IOException {
        var request = ScanRequest.all().withWhere("id >= 2900").withFormat(ScanRequest.Format.FILES);
        List<JsonNode> lines;
        try (var response = client.await(client.async().scans().open(large.table(), request))) {
            lines = Wire.JSON
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(response)
                    .readAll();
        }

        var batches = new ArrayList<RowBatch>();
        for (JsonNode line : lines.subList(1, lines.size() - 1)) {
            try (InputStream file = line.has("url")
                    ? URI.create(line.get("url").asText()).toURL().openStream()
                    : new ByteArrayInputStream(line.get("parquet").binaryValue())) {
                byte[] bytes = file.readAllBytes();
                ParquetReader.ofDataFile("line", line.get("rows").asLong(), bytes)
                        .batches(all.schema(), bytes)
                        .forEachRemaining(batches::add);
            }
        }
        assertThat(RowBatch.concat(batches)).isEqualTo(all.slice(2900, ROWS));
        assertThat(lines.getLast().get("count").asLong()).isEqualTo(ROWS - 2900);
        assertThat(ways()).isEqualTo(new Ways(100, 0, 2 * ROWS_IN_A_FILE));
    }

    private RowBatch read(ScanRequest request) {
        return client.scan(large, request).readAll();
    }

    private static Receipt add(Tidewater client, String table, RowBatch rows) {
        try (var stream = client.stream(table, "job")) {
            stream.append(rows);
        }
        return client.checkpoint(table);
    }

    private static RowBatch rows(Schema schema, int firstId, int count) {
        var rows = RowBatch.builder(schema);
        for (long id = firstId; id < firstId + count; id++) {
            byte[] padding = new byte[1000];
            new Random(id).nextBytes(padding);
            rows.addRow(id, padding);
        }
        return rows.build();
    }

    private Ways ways() {
        Ways now = totals();
        return new Ways(now.decoded - before.decoded, now.copied - before.copied, now.linked - before.linked);
    }

    private Ways totals() {
        var http = new Http(node.address());
        return new Ways(rowsThatWere("decoded", http), rowsThatWere("copied", http), rowsThatWere("linked", http));
    }

    static long rowsThatWere(String way, Http node) {
        String name = "tidewater_scan_rows_" + way + "_total ";
        return node.get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow();
    }
}
