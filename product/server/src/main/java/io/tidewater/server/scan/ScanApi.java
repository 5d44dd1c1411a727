package io.tidewater.server.scan;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.scan.ScanStream;
import io.tidewater.api.table.TableName;
import io.tidewater.client.routing.Operation;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.scan.ScanFailures;
import io.tidewater.core.scan.ScanPlan;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.lake.IcebergLake;
import io.tidewater.server.access.Role;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Handler;
import io.tidewater.server.http.ResponseStream;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.server.tables.PinnedVersions;
import io.tidewater.server.tables.PinnedVersions.Name;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** {@code POST /v1/tables/{table}/scan}. */
public final class ScanApi {
    private final ClientLogic client;
    private final PinnedVersions pinned;
    private final IcebergLake lake;
    private final GenerationReader generations;
    private final Executor threads;

    /** A scan keeps one of the threads from start to end, so their number bounds the memory that scans take. */
    public ScanApi(
            ClientLogic client,
            PinnedVersions pinned,
            IcebergLake lake,
            GenerationReader generations,
            Executor threads) {
        this.client = client;
        this.pinned = pinned;
        this.lake = lake;
        this.generations = generations;
        this.threads = threads;
    }

    public Endpoint endpoint() {
        Handler queued = Handler.on(threads, this::scan);
        return Endpoint.of("POST", "/v1/tables/{table}/scan", exchange -> {
            exchange.grant().require(Role.READ, nameIn(exchange).table().namespace());
            queued.handle(exchange);
        });
    }

    /** The plan is made only once the scan has its thread, because a plan that waited could outlive its packs. */
    private Answer scan(Exchange exchange) throws IOException {
        ScanRequest request = StrictReader.JSON.read(exchange.takeBody(), ScanRequest.class);
        var scan = new TableScan(exchange, request, locate(exchange, request.baseOnly()), lake, generations);
        try {
            return answer(exchange, request, scan);
        } catch (TidewaterException e) {
            throw explain(exchange, e);
        }
    }

    private Answer answer(Exchange exchange, ScanRequest request, TableScan scan) throws IOException {
        var format = Objects.requireNonNullElse(request.format(), ScanRequest.Format.JSONL);
        if (request.count() && format != ScanRequest.Format.NATIVE) {
            return Answer.json(Map.of("count", scan.count()));
        }
        return switch (format) {
            case NATIVE -> writeNative(exchange, scan, request.count());
            case ARROW -> write(scan, FileFormat.ARROW, exchange.stream(Answer.ARROW));
            case JSONL -> write(scan, FileFormat.JSONL, exchange.stream("application/jsonl"));
            case CSV -> write(scan, FileFormat.CSV, exchange.stream("text/csv; charset=utf-8"));
        };
    }

    private TableScan.Sources locate(Exchange exchange, boolean baseOnly) {
        Name name = nameIn(exchange);
        if (name.pin() != null) {
            var version = pinned.fetch(exchange, name.table(), name.pin());
            return new TableScan.Sources(version.definition(), version.base(), List.of(), List.of());
        }
        ScanPlan plan = exchange.await(plan(exchange, baseOnly));
        return new TableScan.Sources(plan.table().definition(), plan.table().base(), plan.merged(), plan.generations());
    }

    private CompletableFuture<ScanPlan> plan(Exchange exchange, boolean baseOnly) {
        TableName table = nameIn(exchange).table();
        return Operation.run(client.caller(exchange), operation -> ScanPlan.fetch(operation, table, baseOnly));
    }

    /** A table may be dropped during a scan. Planning again then fails, and says so. */
    private TidewaterException explain(Exchange exchange, RuntimeException failure) {
        try {
            return exchange.await(ScanFailures.explain(failure, () -> plan(exchange, false), lake));
        } catch (TidewaterException onLookingAgain) {
            return onLookingAgain;
        }
    }

    private static Name nameIn(Exchange exchange) {
        return Name.parse(exchange.parameters().only().path("table"));
    }

    /** These formats cannot carry a failure, so one that comes midway cuts the connection. */
    private static Answer write(TableScan scan, FileFormat format, ResponseStream out) throws IOException {
        BatchWriter writer = format.writer(out, scan.schema());
        scan.writeTo(writer::write);
        writer.finish();
        return out.end();
    }

    private Answer writeNative(Exchange exchange, TableScan scan, boolean count) throws IOException {
        ResponseStream out = exchange.stream(ScanStream.CONTENT_TYPE);
        var writer = new ScanStream.Writer(out, scan.schema());
        try {
            if (count) {
                writer.finishWithCount(scan.count());
            } else {
                scan.writeTo(writer::write);
                writer.finish();
            }
        } catch (RuntimeException e) {
            if (!out.underWay()) {
                throw e;
            }
            writer.fail(explain(exchange, e));
        }
        return out.end();
    }
}
