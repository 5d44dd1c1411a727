package io.tidewater.server.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.scan.ScanRequest.Format;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.ScanStream;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.runtime.UsageMeter;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.scan.Handover;
import io.tidewater.lake.scan.Handover.Form;
import io.tidewater.server.access.Role;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.files.FileLines;
import io.tidewater.server.files.FileUrls;
import io.tidewater.server.files.Frames;
import io.tidewater.server.files.ReplyBuffer;
import io.tidewater.server.files.ScanCounts;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Handler;
import io.tidewater.server.http.Requester;
import io.tidewater.server.http.ResponseStream;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.server.tables.PinnedVersions;
import io.tidewater.server.tables.PinnedVersions.Name;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;

/** {@code POST /v1/tables/{table}/scan}, and the call that does the same for a small scan. */
public final class ScanApi {
    /** How long a scan waits for the memory that stalled readers hold, before one of them is cut off. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final int LONGEST_REPLY_BYTES = 2 << 20;
    private static final String START = "start";

    private final Locator locator;
    private final FileUrls urls;
    private final TableScan.Resources node;

    /** A scan takes one of the threads for a batch at a time. */
    public ScanApi(
            ClientLogic client,
            PinnedVersions pinned,
            IcebergLake lake,
            GenerationReader generations,
            FileUrls urls,
            MemoryPool memory,
            Executor threads,
            UsageMeter usage) {
        this.locator = new Locator(client, pinned, lake);
        this.urls = urls;
        this.node = new TableScan.Resources(
                lake, generations, threads, new ScanMemory(memory, PATIENCE), new ScanCounts(), usage);
    }

    public Endpoint endpoint() {
        return Endpoint.of("POST", "/v1/tables/{table}/scan", Handler.waiting(this::scan));
    }

    public ScanCounts counts() {
        return node.counts();
    }

    /** It blocks. */
    public Reply.Scanned answer(Requester sender, Call.ScanTable call) {
        ScanRequest request = call.request().withBaseOnly(true);
        Format format = Objects.requireNonNullElse(request.format(), Format.NATIVE);
        require(
                Frames.carry(format) && !request.count(),
                "scan_table gives rows, in the format native or arrow_frames");
        var name = new Name(call.table(), call.version());
        try (var lease = node.memory().lease(sender::await)) {
            Sources sources = locator.locate(sender, name, request, lease);
            var scan = new TableScan(sender, request, sources, node, lease);
            var out = new ReplyBuffer(LONGEST_REPLY_BYTES);
            try {
                var frames = new Frames(out, scan.schema(), format, urls);
                scan.connect(frames, new Handover(Form.COPIES, Call.ScanTable.MOST_STORED_BYTES), null);
                scan.writeResumably();
                frames.stream().finish();
                return new Reply.Scanned(sources.table().id(), Locator.tokenOf(sources), out.finish());
            } catch (Handover.TooLarge _) {
                return Reply.Scanned.tooLarge();
            } catch (TidewaterException e) {
                throw locator.explain(sender, name, e);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** How many rows of the request's table pass the filter. It blocks. */
    public long count(Exchange exchange, String where) {
        var name = new Name(exchange.parameters().table(), null);
        exchange.grant().require(Role.READ, name.table().namespace());
        ScanRequest request = ScanRequest.all().withWhere(where).withCount(true);
        try (var lease = node.memory().lease(exchange::await)) {
            return new TableScan(exchange, request, locator.locate(exchange, name, request, lease), node, lease)
                    .count();
        } catch (TidewaterException e) {
            throw locator.explain(exchange, name, e);
        }
    }

    private Answer scan(Exchange exchange) throws IOException {
        Name name = nameIn(exchange);
        exchange.grant().require(Role.READ, name.table().namespace());
        ScanRequest request = StrictReader.JSON.read(exchange.takeBody(), ScanRequest.class);
        Format format = Objects.requireNonNullElse(request.format(), Format.JSONL);
        String resume = exchange.parameters().text("resume").orElse(null);
        boolean binary = Frames.carry(format) || format == Format.ARROW;
        require(
                resume == null ? exchange.parameters().text("skip").isEmpty() : binary && !request.count(),
                "skip needs resume, which is for rows in the native or the Arrow format");
        require(format != Format.FILES || request.limit() == null, "a list of files takes no limit");
        Handover handover = Handover.of(formOf(exchange, format));
        try (var lease = node.memory().lease(exchange::await)) {
            Sources sources = resume == null || resume.equals(START)
                    ? locator.locate(exchange, name, request, lease)
                    : locator.locateAgain(exchange, name, request, resume);
            var scan = new TableScan(exchange, request, sources, node, lease);
            try {
                if (request.count() && !Frames.carry(format)) {
                    return Answer.json(Map.of("count", scan.count()));
                }
                ResponseStream out = exchange.stream(contentTypeOf(format));
                if (resume != null) {
                    out.setHeader(ScanStream.RESUME_HEADER, Locator.tokenOf(sources));
                    out.setHeader(ScanStream.TABLE_ID_HEADER, sources.table().id());
                }
                switch (format) {
                    case NATIVE, ARROW_FRAMES -> writeFrames(exchange, scan, request, handover, out);
                    case FILES -> writeLines(scan, handover, out);
                    case ARROW, JSONL, CSV -> write(exchange, scan, FileFormat.valueOf(format.name()), out);
                }
                return out.end();
            } catch (TidewaterException e) {
                throw locator.explain(exchange, name, e);
            }
        }
    }

    private Form formOf(Exchange exchange, Format format) {
        Optional<FileSource> asked = exchange.parameters().text("files").map(FileSource::parse);
        require(
                asked.isEmpty() || Frames.carry(format),
                "the parameter files is for the formats native and arrow_frames");
        if (format == Format.FILES) {
            return urls.areGiven() ? Form.WHOLE_FILES : Form.ROWS;
        }
        return switch (asked.orElse(FileSource.OFF)) {
            case STORE -> urls.areGiven() ? Form.RANGES : Form.COPIES;
            case NODE -> Form.COPIES;
            case OFF -> Form.ROWS;
        };
    }

    private static String contentTypeOf(Format format) {
        return switch (format) {
            case NATIVE, ARROW_FRAMES -> ScanStream.CONTENT_TYPE;
            case ARROW -> Answer.ARROW;
            case JSONL, FILES -> "application/jsonl";
            case CSV -> "text/csv; charset=utf-8";
        };
    }

    private static Name nameIn(Exchange exchange) {
        return Name.parse(exchange.parameters().only("resume", "skip", "files").path("table"));
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, otherwise);
        }
    }

    /** These formats cannot carry a failure, so one that comes midway cuts the connection. */
    private static void write(Exchange exchange, TableScan scan, FileFormat format, ResponseStream out)
            throws IOException {
        BatchWriter writer = format.writer(out, scan.schema());
        scan.connect(writer::write, Handover.NONE, out);
        writeRows(exchange, scan);
        writer.finish();
    }

    private void writeLines(TableScan scan, Handover handover, ResponseStream out) throws IOException {
        var lines = new FileLines(out, scan.schema(), urls);
        scan.connect(lines, handover, out);
        scan.writeAll();
        lines.finish();
    }

    private void writeFrames(
            Exchange exchange, TableScan scan, ScanRequest request, Handover handover, ResponseStream out)
            throws IOException {
        var frames = new Frames(out, scan.schema(), Objects.requireNonNull(request.format()), urls);
        try {
            if (request.count()) {
                frames.stream().finishWithCount(scan.count());
            } else {
                scan.connect(frames, handover, out);
                writeRows(exchange, scan);
                frames.stream().finish();
            }
        } catch (RuntimeException e) {
            if (!out.underWay()) {
                throw e;
            }
            frames.stream().fail(locator.explain(exchange, nameIn(exchange), e));
        }
    }

    private static void writeRows(Exchange exchange, TableScan scan) throws IOException {
        switch (exchange.parameters().text("resume").orElse(null)) {
            case null -> scan.writeAll();
            case START -> scan.writeResumably();
            default ->
                scan.writeBase(
                        exchange.parameters().number("skip", 0, Long.MAX_VALUE).orElse(0L));
        }
    }
}
