package io.tidewater.bench.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.scan.ScanStream;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/** A node that says yes to everything and stores nothing, for a {@link Rehearsal}. */
final class StandIn implements AutoCloseable {
    private final HttpServer server;
    private final Map<TableName, TableDefinition> tables = new ConcurrentHashMap<>();

    StandIn() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/v1/calls", exchange -> {
            List<Call<?>> calls = Wire.CBOR
                    .readValue(exchange.getRequestBody().readAllBytes(), Wire.Request.class)
                    .calls();
            var response = new Wire.Response(calls.stream().map(this::answer).toList());
            respond(exchange, "application/cbor", Wire.CBOR.writeValueAsBytes(response));
        });
        server.createContext("/v1/tables/", exchange -> {
            var noRows = new ByteArrayOutputStream();
            new ScanStream.Writer(noRows, Schema.parse("row_id long not null")).finish();
            respond(exchange, ScanStream.CONTENT_TYPE, noRows.toByteArray());
        });
        server.start();
    }

    String url() {
        return "http://" + server.getAddress().getAddress().getHostAddress() + ":"
                + server.getAddress().getPort();
    }

    private static void respond(HttpExchange exchange, String type, byte[] body) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", type);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Reply answer(Call<?> call) {
        return switch (call) {
            case Call.GetRoutes _ ->
                new Reply.Routes(List.of(new Route("0", 0, HashSpace.SIZE, url())), List.of(url()));
            case Call.CreateTable create -> create(create);
            case Call.OpenStream open -> new Reply.Opened(new StreamState(open.stream(), 1, 0, null, 0));
            case Call.Append append ->
                new Reply.Appended(
                        append.offset() + BatchCodec.validate(tableOf(append).schema(), append.rows()));
            case Call.Seal seal ->
                new Reply.Sealed(tableOf(seal).id(), tableOf(seal).tablets(), 1, receipt(tableOf(seal), 0));
            case Call.Watch watch -> new Reply.Progress(Reply.Progress.State.DONE, 0, null, receipt(tableOf(watch), 1));
            default -> Reply.Failure.of(ErrorCode.BAD_REQUEST, "a rehearsal makes no such call");
        };
    }

    private Reply create(Call.CreateTable call) {
        var table =
                new TableDefinition(call.table(), call.tableId(), call.tablets(), List.of(call.schema()), List.of());
        tables.put(call.table(), table);
        return new Reply.Table(table, new BaseTable("nowhere", null, null, false), receipt(table, 0));
    }

    private TableDefinition tableOf(Call.ToTablet<?> call) {
        return Objects.requireNonNull(tables.get(call.table()));
    }

    private static Receipt receipt(TableDefinition table, long generation) {
        return new Receipt(
                table.name(), table.id(), "nowhere", 1L, 0, Collections.nCopies(table.tablets(), generation));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
