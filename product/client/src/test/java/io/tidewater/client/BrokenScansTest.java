package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.ScanStream;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.scan.Scan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan gives each row of the table that it began on once, or fails. */
@Timeout(60)
class BrokenScansTest {
    private static final String TABLE = "web.clicks";
    private static final Schema IDS = Schema.parse("id int");
    private static final RowBatch BASE_FOLLOWS = RowBatch.empty(IDS);
    private static final int END_FRAME_BYTES = 13;

    private record Response(int status, String tableId, byte[] body, int missingBytes) {
        Response cut() {
            return new Response(status, tableId, body, END_FRAME_BYTES);
        }
    }

    private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
    private final List<String> queries = new CopyOnWriteArrayList<>();
    private volatile String tableIdNow = "t1";
    private HttpServer server;
    private Tidewater client;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::respond);
        server.start();
        String url = "http://localhost:" + server.getAddress().getPort();
        client = Tidewater.builder(url)
                .wrapTransport(wire -> (address, calls) -> CompletableFuture.completedFuture(
                        calls.stream().map(call -> replyTo(call, url)).toList()))
                .build();
    }

    @AfterEach
    void stop() {
        client.close();
        server.stop(0);
    }

    private Reply replyTo(Call<?> call, String url) {
        if (call instanceof Call.DescribeTable) {
            TableName name = TableName.parse(TABLE);
            return new Reply.Table(
                    new TableDefinition(name, tableIdNow, 1, List.of(IDS), List.of()),
                    new BaseTable("m", null, null, false),
                    new Receipt(name, tableIdNow, "s3://lake/m", null, 1, List.of(0L), "0-5f0c2a527d1e"));
        }
        return new Reply.Routes(
                List.of(new Route("all", 0, HashSpace.SIZE, url)), List.of(url), List.of("run"), "ours");
    }

    /** A body that is shorter than it was said to be breaks the connection. */
    private void respond(HttpExchange exchange) throws IOException {
        Response response = responses.remove();
        queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
        exchange.getRequestBody().readAllBytes();
        exchange.getResponseHeaders().set("Tidewater-Resume", "T");
        exchange.getResponseHeaders().set("Tidewater-Table-Id", response.tableId);
        exchange.sendResponseHeaders(response.status, response.body.length);
        try (var out = exchange.getResponseBody()) {
            out.write(Arrays.copyOf(response.body, response.body.length - response.missingBytes));
            out.flush();
        }
    }

    private static Response rows(String tableId, RowBatch... batches) throws IOException {
        var body = new ByteArrayOutputStream();
        var writer = new ScanStream.Writer(body, batches[0].schema());
        for (RowBatch batch : batches) {
            writer.write(batch);
        }
        writer.finish();
        return new Response(200, tableId, body.toByteArray(), 0);
    }

    private static Response versionIsGone() throws IOException {
        return new Response(404, "", Wire.JSON.writeValueAsBytes(Reply.Failure.of(ErrorCode.NO_SUCH_TABLE, "gone")), 0);
    }

    private static RowBatch row(Schema schema, int id) {
        return RowBatch.builder(schema).addRow(Map.of("id", id)).build();
    }

    @Test
    void peekingTakesNoBatch() throws IOException {
        responses.add(rows("t1", BASE_FOLLOWS, row(IDS, 1), row(IDS, 2)));
        Scan scan = client.scan(TABLE);

        assertThat(scan.iterator().hasNext()).isTrue();
        assertThat(scan.iterator().hasNext()).isTrue();

        assertThat(scan.readAll().rows()).isEqualTo(List.of(Map.of("id", 1), Map.of("id", 2)));
    }

    @Test
    void readingAScanAgainDoesNotPassForAnEmptyTable() throws IOException {
        responses.add(rows("t1", BASE_FOLLOWS, row(IDS, 1)));
        Scan scan = client.scan(TABLE);

        assertThat(scan.count()).isEqualTo(1);

        assertThatThrownBy(scan::readAll).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aScanDoesNotMoveToAnotherTableOfTheSameNameHoweverOftenItIsAsked() throws IOException {
        responses.addAll(List.of(rows("t1", row(IDS, 1)).cut(), rows("t2", row(IDS, 2), BASE_FOLLOWS)));
        var batches = client.scan(TABLE).iterator();

        assertThatThrownBy(batches::hasNext).hasFieldOrPropertyWithValue("code", ErrorCode.NO_SUCH_TABLE);
        assertThatThrownBy(batches::hasNext).hasFieldOrPropertyWithValue("code", ErrorCode.NO_SUCH_TABLE);
    }

    @Test
    void aScanThatOutlivesItsVersionIsToldToRunAgain() throws IOException {
        responses.addAll(List.of(rows("t1", BASE_FOLLOWS, row(IDS, 1)).cut(), versionIsGone()));

        assertThatThrownBy(client.scan(TABLE)::readAll).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void unlessItsTableWasReplaced() throws IOException {
        responses.addAll(List.of(rows("t1", BASE_FOLLOWS, row(IDS, 1)).cut(), versionIsGone()));
        tableIdNow = "t2";

        assertThatThrownBy(client.scan(TABLE)::readAll).hasFieldOrPropertyWithValue("code", ErrorCode.NO_SUCH_TABLE);
    }

    @Test
    void aScanCarriesOnInItsOwnColumnsWhenOneIsAdded() throws IOException {
        Schema more = IDS.addColumn("late", Type.INT);
        responses.addAll(List.of(rows("t1", row(IDS, 1)).cut(), rows("t1", row(more, 1), RowBatch.empty(more))));

        assertThat(client.scan(TABLE).readAll().rows()).isEqualTo(List.of(Map.of("id", 1)));
    }

    @Test
    void andWhenOneIsWidened() throws IOException {
        responses.addAll(List.of(rows("t1", row(IDS, 1)).cut(), rows("t1", row(Schema.parse("id long"), 1))));

        assertThat(client.scan(TABLE).readAll()).isEqualTo(row(IDS, 1));
    }

    @Test
    void andWhenAStructHasGainedAFieldAsWell() throws IOException {
        Map<String, ?> values = Map.of("id", 1, "box", Map.of("a", 2));
        RowBatch first = RowBatch.builder(Schema.parse("id int, box struct<a int>"))
                .addRow(values)
                .build();
        RowBatch later = RowBatch.builder(Schema.parse("id long, box struct<a long, b string>"))
                .addRow(values)
                .build();
        responses.addAll(List.of(rows("t1", first).cut(), rows("t1", later)));

        assertThat(client.scan(TABLE).readAll()).isEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource({"int, long, 5000000000", "float, double, 0.1"})
    void butFailsIfANewValueNeedsTheWiderType(String narrow, String wide, String value) throws IOException {
        RowBatch later = RowBatch.builder(Schema.parse("id " + wide))
                .addRow(Map.of("id", value))
                .build();
        responses.addAll(List.of(
                rows("t1", row(Schema.parse("id " + narrow), 1)).cut(), rows("t1", later)));

        assertThatThrownBy(client.scan(TABLE)::readAll).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "box", "box.a"})
    void orIsANullThatWasAllowedMeanwhile(String path) throws IOException {
        Schema strict = Schema.parse("id int not null, box struct<a int not null> not null");
        Schema lenient = strict.allowNull(strict.fieldAt(path).id());
        RowBatch full = RowBatch.builder(strict).addRow(1, List.of(2)).build();
        RowBatch withNull = RowBatch.builder(lenient)
                .addRow(
                        path.equals("id") ? null : 1,
                        path.equals("box") ? null : Collections.singletonList(path.equals("box.a") ? null : 2))
                .build();
        responses.addAll(List.of(rows("t1", full).cut(), rows("t1", full.project(lenient))));
        assertThat(client.scan(TABLE).readAll()).isEqualTo(full);

        responses.addAll(List.of(rows("t1", full).cut(), rows("t1", withNull)));
        assertThatThrownBy(client.scan(TABLE)::readAll).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void aScanCarriesOnAmongMoreUnmergedRowsThanItKeepsInMemory() throws IOException {
        Schema padded = Schema.parse("id int, padding binary");
        RowBatch[] batches = IntStream.range(0, 70)
                .mapToObj(id -> RowBatch.builder(padded)
                        .addRow(Map.of("id", id, "padding", new byte[1 << 20]))
                        .build())
                .toArray(RowBatch[]::new);
        Response whole = rows("t1", batches);
        responses.addAll(List.of(whole.cut(), whole));

        int id = 0;
        for (RowBatch batch : client.scan(TABLE)) {
            assertThat(batch.get(0, "id")).isEqualTo(id++);
        }
        assertThat(id).isEqualTo(batches.length);
    }

    @Test
    void aScanOutlastsSixBrokenConnections() throws IOException {
        for (int i = 0; i < 6; i++) {
            responses.add(rows("t1", row(IDS, 1)).cut());
        }
        responses.add(rows("t1", row(IDS, 1), BASE_FOLLOWS));

        assertThat(client.scan(TABLE).readAll().rows()).isEqualTo(List.of(Map.of("id", 1)));
    }

    @Test
    void aCountThatIsCutIsAskedForAgainAsItWas() throws IOException {
        var body = new ByteArrayOutputStream();
        new ScanStream.Writer(body, IDS).finishWithCount(7);
        var whole = new Response(200, "t1", body.toByteArray(), 0);
        responses.addAll(List.of(whole.cut(), whole));

        assertThat(client.count(TABLE, ScanRequest.all())).isEqualTo(7);
        assertThat(queries).containsExactly("null", "null");
    }

    @Test
    void aNameIsLookedUpWhileTheCommonPoolIsBusy() throws IOException {
        responses.add(rows("t1", BASE_FOLLOWS, row(IDS, 1)));
        int threads = ForkJoinPool.getCommonPoolParallelism();
        var busy = new Semaphore(0);
        var released = new Semaphore(0);
        for (int i = 0; i < threads; i++) {
            ForkJoinPool.commonPool().execute(() -> {
                busy.release();
                released.acquireUninterruptibly();
            });
        }
        try {
            busy.acquireUninterruptibly(threads);

            assertThat(client.scan(TABLE).count()).isEqualTo(1);
        } finally {
            released.release(threads);
        }
    }
}
