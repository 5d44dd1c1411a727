package io.tidewater.server.tables;

import static io.tidewater.server.http.Handler.waiting;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.transaction.CommitHandle;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.transaction.WriterHandle;
import io.tidewater.api.wire.Call;
import io.tidewater.client.transaction.PartWriter;
import io.tidewater.client.transaction.TransactionWriter;
import io.tidewater.client.transaction.Transactions;
import io.tidewater.formats.RowFormats;
import io.tidewater.server.calls.LargeReplies;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The routes that open, commit, list and delete transactions, and stage their parts. */
public final class TransactionsApi {
    private static final String TRANSACTION = "/v1/tables/{table}/transactions/{name}";

    /** A table that cannot merge must not keep a stored commit from its reply. */
    private static final int PUBLISHING_SECONDS = 10;

    record Opened(String handle, long commits, @Nullable String cursor) {}

    /** @param handle for the holder's next commit */
    record Committed(String handle, long commits) {}

    record Staged(String part) {}

    record PartsToCommit(
            String handle,
            @Nullable String cursor,
            List<String> parts,
            @Nullable String replace,
            @Nullable String read) {}

    private final ClientLogic client;
    private final Executor bulk;

    /** {@code bulk} decodes rows. */
    public TransactionsApi(ClientLogic client, Executor bulk) {
        this.client = client;
        this.bulk = bulk;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("GET", "/v1/tables/{table}/transactions", LargeReplies.reading(this::list)),
                Endpoint.of("POST", TRANSACTION + "/open", waiting(this::open)),
                Endpoint.of("POST", TRANSACTION + "/commit", waiting(this::commit)),
                Endpoint.of("POST", TRANSACTION + "/commit-parts", waiting(this::commitParts)),
                Endpoint.of("DELETE", TRANSACTION, waiting(this::delete)),
                Endpoint.of("POST", "/v1/tables/{table}/parts", waiting(this::stage)));
    }

    private Answer list(Exchange exchange) {
        var call = new Call.ListTransactions(exchange.parameters().only().table());
        return Answer.json(exchange.await(client.caller(exchange).call(call)));
    }

    private Answer open(Exchange exchange) {
        Parameters given = exchange.parameters().only();
        TransactionWriter holder =
                exchange.await(client.transactions(exchange).open(given.table(), given.path("name")));
        return Answer.json(new Opened(
                WriterHandle.of(holder.handle().toString(), holder.table()).toString(),
                holder.commits(),
                holder.cursor()));
    }

    private Answer commit(Exchange exchange) {
        Parameters given = SentRows.parametersOf(exchange, "handle", "cursor", "replace", "read");
        var writer = WriterHandle.parse(given.text("handle")
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "a commit needs the query parameter handle, as opening the transaction gave it")));
        var handle = CommitHandle.parse(writer.right());
        SentRows rows = SentRows.takeFrom(exchange);
        Optional<String> replace = given.soleText("replace");
        if (replace.isPresent()) {
            replace(exchange, writer, rows, replace.get());
            return committed(handle, writer);
        }
        if (given.text("read").isPresent()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, Call.CommitIfUnchanged.NEEDS_REPLACE);
        }
        BiFunction<TableDefinition, SentRows, Call.Append> commit = (in, ready) -> Transactions.smallCommit(
                given.table(),
                given.path("name"),
                handle,
                given.text("cursor").orElse(null),
                in.schemaId(),
                ready.format(),
                ready.bytes());
        client.sendRows(
                exchange,
                writer.view(client.describe(exchange)),
                rows,
                bulk,
                () -> exchange.await(client.transactions(exchange).list(given.table())).stream()
                        .anyMatch(each -> each.name().equals(given.path("name")) && each.commits() >= handle.number()),
                (in, ready) -> client.caller(exchange).call(commit.apply(in, ready)));
        if (rows.bytes().length > PartWriter.BATCH_BYTES) {
            // A library would have staged so many. The commit stands, whatever becomes of its table now.
            exchange.await(exchange.tie(client.checkpoints(exchange).checkpoint(given.table()))
                    .exceptionally(_ -> null)
                    .completeOnTimeout(null, PUBLISHING_SECONDS, TimeUnit.SECONDS));
        }
        return committed(handle, writer);
    }

    /** A refused request leaves its part staged, so one whose rows would now be read otherwise must not take that for its own. */
    private void replace(Exchange exchange, WriterHandle writer, SentRows rows, String filter) {
        Parameters given = exchange.parameters();
        TableDefinition current = client.describe(exchange);
        TableDefinition table = writer.view(current);
        if (exchange.await(CompletableFuture.supplyAsync(
                () -> RowFormats.hasNoRows(rows.format(), rows.bytes(), table.schema()), bulk))) {
            throw replacesByNothing("the body has no rows");
        }
        List<Integer> readings = readingsOf(current, table.schemaId());
        Function<TableDefinition, TransactionWriter> holder =
                in -> client.transactions(exchange).resume(in, given.path("name"), CommitHandle.parse(writer.right()));
        Function<Part, CompletableFuture<Long>> commit = part -> exchange.tie(holder.apply(table)
                .commit(
                        given.text("cursor").orElse(null),
                        List.of(part),
                        filter,
                        given.soleText("read").orElse(null)));
        IntFunction<Part> partIn = reading -> holder.apply(table).repeatablePartOf(rows.identity(), reading);
        CompletableFuture<Long> done;
        try {
            done = commit.apply(client.sendRows(
                    exchange,
                    table,
                    rows,
                    bulk,
                    () -> false,
                    (in, ready) -> holder.apply(in)
                            .stageAs(partIn.apply(readings.getFirst()), ready.format(), ready.bytes())));
        } catch (TidewaterException staging) {
            done = Transactions.commitDespite(staging, () -> commit.apply(partIn.apply(readings.getFirst())));
        }
        // Once the commit is known to be made, naming an earlier part can only confirm it.
        for (int earlier : readings.subList(1, readings.size())) {
            if (exchange.await(done.handle(
                    (_, why) -> why == null || TidewaterException.from(why).code() != ErrorCode.COMMIT_FORGOTTEN))) {
                break;
            }
            done = commit.apply(partIn.apply(earlier));
        }
        exchange.await(done);
    }

    /** The schemas from which on a writer's rows are read in another way than before, newest first. */
    private static List<Integer> readingsOf(TableDefinition table, int writersSchemaId) {
        List<Schema> schemas = table.schemas();
        boolean refused = table.history().replacedName(writersSchemaId).isPresent();
        return IntStream.range(0, schemas.size())
                .filter(id -> id == 0
                        || schemas.get(id).widensAFloatOf(schemas.get(id - 1))
                        || (refused && id == table.schemaId()))
                .boxed()
                .toList()
                .reversed();
    }

    private static TidewaterException replacesByNothing(String why) {
        return new TidewaterException(
                ErrorCode.BAD_ROWS,
                why
                        + ", as after a failed export, so this request replaced nothing. To remove the rows that pass the filter"
                        + " and store none, send commit-parts with \"parts\": []");
    }

    private Answer commitParts(Exchange exchange) {
        Parameters given = exchange.parameters().only();
        PartsToCommit body = StrictReader.JSON.read(exchange.takeBody(), PartsToCommit.class);
        var writer = WriterHandle.parse(body.handle());
        var handle = CommitHandle.parse(writer.right());
        List<Part> parts = body.parts().stream().map(Part::parse).toList();
        if (body.replace() != null && !parts.isEmpty() && parts.stream().allMatch(part -> part.batches() == 0)) {
            throw replacesByNothing("every part is empty");
        }
        TableDefinition table = client.describe(exchange);
        exchange.await(client.transactions(exchange)
                .resume(writer.view(table), given.path("name"), handle)
                .commit(body.cursor(), parts, body.replace(), body.read()));
        return committed(handle, writer);
    }

    private Answer stage(Exchange exchange) {
        var _ = SentRows.parametersOf(exchange);
        SentRows rows = SentRows.takeFrom(exchange);
        TableDefinition table = client.describe(exchange);
        Part part = client.sendRows(
                exchange,
                table,
                rows,
                bulk,
                () -> false,
                (in, ready) -> client.transactions(exchange).stage(in, ready.format(), ready.bytes()));
        return Answer.json(new Staged(part.toString()));
    }

    private Answer delete(Exchange exchange) {
        Parameters given = exchange.parameters().only();
        return Answer.json(exchange.await(client.transactions(exchange).delete(given.table(), given.path("name"))));
    }

    private static Answer committed(CommitHandle handle, WriterHandle writer) {
        return Answer.json(new Committed(
                new WriterHandle(handle.next().toString(), writer.schemaId()).toString(), handle.number()));
    }
}
