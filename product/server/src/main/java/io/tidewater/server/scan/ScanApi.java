package io.tidewater.server.scan;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.scan.ScanStream;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.table.ScanFailures;
import io.tidewater.core.table.ScanPlan;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.lake.IcebergLake;
import io.tidewater.protocol.routing.Operation;
import io.tidewater.server.access.Role;
import io.tidewater.server.calls.SharedLookUps;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code POST /v1/tables/{table}/scan}. */
public final class ScanApi {
    /** How long a scan waits for the memory that stalled readers hold, before one of them is cut off. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final String START = "start";
    private static final Pattern TOKEN = Pattern.compile("(\\d{1,9})\\.(.+)");

    private final ClientLogic client;
    private final PinnedVersions pinned;
    private final TableScan.Resources node;

    /** A plan carries a copy of the rows that are only in the log, so scans of one table share it. */
    private final SharedLookUps<PlanKey, ScanPlan> plans = new SharedLookUps<>();

    private record PlanKey(TableName table, boolean baseOnly) {}

    /** A scan takes one of the threads for a batch at a time. Together, scans keep to a quarter of the heap. */
    public ScanApi(
            ClientLogic client,
            PinnedVersions pinned,
            IcebergLake lake,
            GenerationReader generations,
            Executor threads) {
        this.client = client;
        this.pinned = pinned;
        this.node = new TableScan.Resources(
                lake, generations, threads, new ScanMemory(Runtime.getRuntime().maxMemory() / 4, PATIENCE));
    }

    public Endpoint endpoint() {
        return Endpoint.of("POST", "/v1/tables/{table}/scan", Handler.waiting(this::scan));
    }

    private Answer scan(Exchange exchange) throws IOException {
        exchange.grant().require(Role.READ, nameIn(exchange).table().namespace());
        ScanRequest request = StrictReader.JSON.read(exchange.takeBody(), ScanRequest.class);
        var format = Objects.requireNonNullElse(request.format(), ScanRequest.Format.JSONL);
        String resume = exchange.parameters().text("resume").orElse(null);
        boolean binary = format == ScanRequest.Format.NATIVE || format == ScanRequest.Format.ARROW;
        if (resume == null ? exchange.parameters().text("skip").isPresent() : request.count() || !binary) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "skip needs resume, which is for rows in the native or the Arrow format");
        }
        if (request.since() != null && nameIn(exchange).pin() == null) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "since needs a receipt: checkpoint the table, and scan the receipt's pinned name");
        }
        try (var lease = node.memory().lease(exchange::await)) {
            Sources sources = resume == null || resume.equals(START)
                    ? locate(exchange, request, lease)
                    : locateAgain(exchange, request, resume);
            var scan = new TableScan(exchange, request, sources, node, lease);
            try {
                if (request.count() && format != ScanRequest.Format.NATIVE) {
                    return Answer.json(Map.of("count", scan.count()));
                }
                ResponseStream out = exchange.stream(contentTypeOf(format));
                if (resume != null) {
                    out.setHeader(ScanStream.RESUME_HEADER, sources.table().schemaId() + "." + sources.pin());
                    out.setHeader(ScanStream.TABLE_ID_HEADER, sources.table().id());
                }
                return format == ScanRequest.Format.NATIVE
                        ? writeNative(exchange, scan, request.count(), out)
                        : write(exchange, scan, FileFormat.valueOf(format.name()), out);
            } catch (TidewaterException e) {
                throw explain(exchange, e);
            }
        }
    }

    private static String contentTypeOf(ScanRequest.Format format) {
        return switch (format) {
            case NATIVE -> ScanStream.CONTENT_TYPE;
            case ARROW -> Answer.ARROW;
            case JSONL -> "application/jsonl";
            case CSV -> "text/csv; charset=utf-8";
        };
    }

    /** A plan is not kept while its scan waits for memory: it takes memory too, and could outlive its packs. */
    private Sources locate(Exchange exchange, ScanRequest request, ScanMemory.Lease lease) {
        Name name = nameIn(exchange);
        if (name.pin() != null) {
            var version = pinned.fetch(exchange, name.table(), name.pin());
            return new Sources(
                    version.definition(),
                    version.base(),
                    name.pin(),
                    List.of(),
                    List.of(),
                    version.sequenceOf(request.since()));
        }
        while (true) {
            Sources sources = sourcesOf(exchange.await(plan(exchange, request.baseOnly())));
            long bytes = sources.heldBytes();
            if (lease.tryTake(Math.max(0, bytes - lease.held()))) {
                lease.give(lease.held() - bytes);
                return sources;
            }
            lease.take(2 * bytes - lease.held());
        }
    }

    private static Sources sourcesOf(ScanPlan plan) {
        Reply.Table table = plan.table();
        String pin = PinnedName.idOf(table.receipt());
        return new Sources(table.definition(), table.base(), pin, plan.merged(), plan.generations(), 0);
    }

    /** The base table that an earlier response began with, in that response's schema. */
    private Sources locateAgain(Exchange exchange, ScanRequest request, String token) {
        Matcher parts = TOKEN.matcher(token);
        TableName table = nameIn(exchange).table();
        if (parts.matches()) {
            TableDefinition now =
                    exchange.await(client.tables(exchange).describe(table)).definition();
            var version = fetchAgain(exchange, parts.group(2));
            int schemaId = Integer.parseInt(parts.group(1));
            if (now.id().equals(version.definition().id()) && schemaId <= now.schemaId()) {
                TableDefinition then = now.withSchemas(now.schemas().subList(0, schemaId + 1));
                return new Sources(
                        then,
                        version.base(),
                        parts.group(2),
                        List.of(),
                        List.of(),
                        version.sequenceOf(request.since()));
            }
        }
        throw new TidewaterException(
                ErrorCode.BAD_REQUEST, "resume must be \"start\", or a scan's " + ScanStream.RESUME_HEADER + " header");
    }

    /** The code is a final one, because clients send a refused request again for as long as its code allows. */
    private PinnedVersions.Version fetchAgain(Exchange exchange, String pin) {
        Name name = nameIn(exchange);
        try {
            return pinned.fetch(exchange, name.table(), pin);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NO_SUCH_TABLE || name.pin() != null) {
                throw e;
            }
            String why = " that the scan began on is gone: the scan outlived it, or the table was replaced";
            throw new TidewaterException(e.code(), "the version of " + name.table() + why, e);
        }
    }

    private CompletableFuture<ScanPlan> plan(Exchange exchange, boolean baseOnly) {
        TableName table = nameIn(exchange).table();
        return plans.get(
                new PlanKey(table, baseOnly),
                () -> Operation.run(client.caller(exchange), operation -> ScanPlan.fetch(operation, table, baseOnly)));
    }

    /** A table may be dropped during a scan. Planning again then fails, and says so. */
    private TidewaterException explain(Exchange exchange, RuntimeException failure) {
        try {
            return exchange.await(ScanFailures.explain(failure, () -> plan(exchange, false), node.lake()));
        } catch (TidewaterException onLookingAgain) {
            return onLookingAgain;
        }
    }

    private static Name nameIn(Exchange exchange) {
        return Name.parse(exchange.parameters().only("resume", "skip").path("table"));
    }

    /** These formats cannot carry a failure, so one that comes midway cuts the connection. */
    private static Answer write(Exchange exchange, TableScan scan, FileFormat format, ResponseStream out)
            throws IOException {
        BatchWriter writer = format.writer(out, scan.schema());
        writeRows(exchange, scan, writer::write, out);
        writer.finish();
        return out.end();
    }

    private Answer writeNative(Exchange exchange, TableScan scan, boolean count, ResponseStream out)
            throws IOException {
        var writer = new ScanStream.Writer(out, scan.schema());
        try {
            if (count) {
                writer.finishWithCount(scan.count());
            } else {
                writeRows(exchange, scan, writer::write, out);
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

    private static void writeRows(Exchange exchange, TableScan scan, TableScan.Sink sink, ResponseStream out)
            throws IOException {
        scan.connect(sink, out);
        switch (exchange.parameters().text("resume").orElse(null)) {
            case null -> scan.writeAll();
            case START -> scan.writeResumably();
            default ->
                scan.writeBase(
                        exchange.parameters().number("skip", 0, Long.MAX_VALUE).orElse(0L));
        }
    }
}
