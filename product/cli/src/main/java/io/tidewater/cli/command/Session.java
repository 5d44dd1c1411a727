package io.tidewater.cli.command;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import io.tidewater.client.Tidewater;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.job.Jobs;
import io.tidewater.client.scan.Scans;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Deletes;
import io.tidewater.client.table.Namespaces;
import io.tidewater.client.table.Tables;
import io.tidewater.client.transaction.Transactions;
import io.tidewater.server.settings.Spelling;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One command's client, and the ways in which a command waits for it. */
public final class Session implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    /** Longer than a change of owner takes. */
    private static final Duration UNREMARKABLE_WAIT = Duration.ofSeconds(15);

    private static final Duration SUGGESTION_TIMEOUT = Duration.ofSeconds(3);
    private static final int SUGGESTION_CANDIDATES = 50_000;

    private final ClusterFlags flags;
    private final Terminal terminal;
    private final Tidewater client;

    public Session(ClusterFlags flags, Terminal terminal) {
        this.flags = flags;
        this.terminal = terminal;
        client = flags.clientBuilder(terminal)
                .caFile(flags.caFile(terminal))
                .files(terminal.variable("TIDEWATER_FILES")
                        .map(FileSource::parse)
                        .orElse(FileSource.STORE))
                .connectTimeout(CONNECT_TIMEOUT)
                .abandonWritersAtEnd()
                .build();
    }

    public Tables tables() {
        return client.async().tables();
    }

    public Namespaces namespaces() {
        return client.async().namespaces();
    }

    public Streams streams() {
        return client.async().streams();
    }

    public Transactions transactions() {
        return client.async().transactions();
    }

    public Checkpoints checkpoints() {
        return client.async().checkpoints();
    }

    public CompletableFuture<Reply.Usage> usage(Call.Usage call) {
        return client.async().router().ask(call);
    }

    public CompletableFuture<Reply.Top> top(Call.Top call) {
        return client.async().router().ask(call);
    }

    public Jobs jobs() {
        return client.async().jobs();
    }

    public Deletes deletes() {
        return client.async().deletes();
    }

    public TableDefinition describe(TableName table) {
        return await(table, tables().describe(table)).definition();
    }

    public long count(TableName table, String where) {
        ScanRequest request = ScanRequest.all().withWhere(where).withCount(true);
        try (var scan = scans().read(table, request, opening -> await(table, opening))) {
            return scan.count();
        }
    }

    public Scans scans() {
        return client.async().scans();
    }

    public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
        return client.async().router().call(call);
    }

    /** The cluster as the first node to answer sees it. */
    public Reply.Status status() {
        CompletableFuture<Reply.Status> status = client.async().router().ask(new Call.GetStatus());
        if (!endsWithin(status, CONNECT_TIMEOUT.plusSeconds(1))) {
            status.cancel(false);
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "no node answers at " + flags.url(terminal));
        }
        return client.await(status);
    }

    /** Waits without bound, as the client does, but does not leave a long wait unexplained. */
    public <T> T await(CompletableFuture<T> result) {
        if (!endsWithin(result, UNREMARKABLE_WAIT)) {
            terminal.note("Still trying after " + Units.duration(UNREMARKABLE_WAIT) + ". To see why: "
                    + flags.commandLine("status"));
        }
        return client.await(result);
    }

    /** The same for work on a table, whose name may have been mistyped. */
    public <T> T await(TableName table, CompletableFuture<T> result) {
        try {
            return await(result);
        } catch (TidewaterException e) {
            throw e.code() == ErrorCode.NO_SUCH_TABLE ? withSuggestion(table, e) : e;
        }
    }

    /** Does the same work on each distinct table, side by side. */
    public <T> Map<TableName, T> awaitEach(List<TableName> tables, Function<TableName, CompletableFuture<T>> work) {
        var started = new LinkedHashMap<TableName, CompletableFuture<T>>();
        tables.forEach(table -> started.computeIfAbsent(table, work));
        var results = new LinkedHashMap<TableName, T>();
        started.forEach((table, result) -> results.put(table, await(table, result)));
        return results;
    }

    /** Waits up to {@code limit} for the work to succeed or fail. */
    public static boolean endsWithin(CompletableFuture<?> work, Duration limit) {
        return work.handle((_, _) -> true)
                .completeOnTimeout(false, limit.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public void close() {
        client.close();
    }

    private TidewaterException withSuggestion(TableName table, TidewaterException missing) {
        // A token may list only its own namespaces, so the table's own is tried first.
        Optional<String> meant = nearest(table, table.namespace()).or(() -> nearest(table, null));
        if (meant.equals(Optional.of(table.toString()))) {
            return missing;
        }
        return new TidewaterException(
                missing.code(),
                "no table \"" + table + "\"."
                        + meant.map(name -> " Did you mean \"" + name + "\"?").orElse("")
                        + " See `tidewater table list`.",
                missing);
    }

    private Optional<String> nearest(TableName table, @Nullable String namespace) {
        List<TableName> known = tables().list(namespace, null, null, SUGGESTION_CANDIDATES)
                .exceptionally(_ -> List.of())
                .completeOnTimeout(List.of(), SUGGESTION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return Spelling.nearest(
                table.toString(), known.stream().map(TableName::toString).toList());
    }
}
