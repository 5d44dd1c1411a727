package io.tidewater.server.tables;

import static io.tidewater.server.http.Handler.waiting;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.transaction.WriterHandle;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.server.calls.LargeReplies;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The routes that open, append to, list and delete streams. */
public final class StreamsApi {
    private static final String STREAM = "/v1/tables/{table}/streams/{stream}";
    private static final Pattern HANDLE = Pattern.compile("([0-9a-f-]{36})\\.(\\d{1,18})");

    /** The handle joins the table's id to the token, because a table that is dropped and made again repeats tokens. */
    record Opened(String handle, long nextOffset, @Nullable String cursor) {}

    private final ClientLogic client;
    private final Executor bulk;

    /** {@code bulk} decodes the rows of appends. */
    public StreamsApi(ClientLogic client, Executor bulk) {
        this.client = client;
        this.bulk = bulk;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("GET", "/v1/tables/{table}/streams", LargeReplies.reading(this::list)),
                Endpoint.of("POST", STREAM + "/open", waiting(this::open)),
                Endpoint.of("POST", STREAM + "/append", waiting(this::append)),
                Endpoint.of("DELETE", STREAM, waiting(this::delete)));
    }

    private Answer list(Exchange exchange) {
        var streams = client.streams(exchange).list(exchange.parameters().only().table());
        return Answer.json(new Reply.Streams(exchange.await(streams)));
    }

    private Answer open(Exchange exchange) {
        Parameters given = exchange.parameters().only("epoch");
        long epoch = given.number("epoch", 0, Long.MAX_VALUE).orElse(0L);
        String stream = given.path("stream");
        TableDefinition table = client.describe(exchange);
        var open = new Call.OpenStream(
                table.name(), table.id(), HashSpace.tabletOf(stream, table.tablets()), stream, client.drawId(), epoch);
        StreamState state = exchange.await(client.streams(exchange).take(open));
        return Answer.json(new Opened(
                WriterHandle.of(table.id() + "." + state.token(), table).toString(),
                state.nextOffset(),
                state.cursor()));
    }

    private Answer append(Exchange exchange) {
        Parameters given = SentRows.parametersOf(exchange, "handle", "offset", "cursor", "sequence");
        Optional<WriterHandle> writer = given.text("handle").map(WriterHandle::parse);
        Matcher handle = writer.map(WriterHandle::right)
                .map(HANDLE::matcher)
                .filter(Matcher::matches)
                .orElseThrow(() -> missing("handle, as opening the stream gave it"));
        long offset = given.number("offset", 0, Long.MAX_VALUE)
                .orElseThrow(() -> missing("offset, the stream's offset of the batch's first row"));
        SentRows rows = SentRows.takeFrom(exchange);
        var sequence = given.number("sequence", 0, Long.MAX_VALUE);
        if (rows.bytes().length == 0 && sequence.isEmpty()) {
            throw missing("sequence, which orders batches that have no rows");
        }
        String stream = given.path("stream");
        TableDefinition table = client.describe(exchange);
        if (!table.id().equals(handle.group(1))) {
            throw new TidewaterException(
                    ErrorCode.NO_SUCH_TABLE, "the handle is not of the table that is now called " + table.name());
        }
        BiFunction<TableDefinition, SentRows, Call.Append> append = (in, ready) -> new Call.Append(
                table.name(),
                table.id(),
                HashSpace.tabletOf(stream, table.tablets()),
                stream,
                Long.parseLong(handle.group(2)),
                offset,
                sequence.orElse(0L),
                in.schemaId(),
                given.text("cursor").orElse(null),
                ready.format(),
                ready.bytes());
        return Answer.json(client.sendRows(
                        exchange,
                        writer.orElseThrow().view(table),
                        rows,
                        bulk,
                        () -> exchange.await(client.streams(exchange).list(table.name())).stream()
                                .anyMatch(each -> each.name().equals(stream) && each.nextOffset() > offset),
                        (in, ready) -> client.caller(exchange).call(append.apply(in, ready)))
                .confirmed());
    }

    private Answer delete(Exchange exchange) {
        Parameters given = exchange.parameters().only();
        return Answer.json(exchange.await(client.streams(exchange).delete(given.table(), given.path("stream"))));
    }

    private static TidewaterException missing(String parameter) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, "this append needs the query parameter " + parameter);
    }
}
