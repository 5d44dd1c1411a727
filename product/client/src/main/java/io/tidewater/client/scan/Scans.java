package io.tidewater.client.scan;

import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.ScanStream;
import io.tidewater.client.files.Store;
import io.tidewater.client.http.Download;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.client.stream.OpenWriters;
import io.tidewater.protocol.routing.Backoff;
import io.tidewater.protocol.routing.Operation;
import io.tidewater.protocol.routing.Router;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts scans. One that has not begun is retried on another node. */
public final class Scans {
    /** A scan may rightly be silent for minutes, so it has no timeout. Other nodes say whether its node is alive. */
    private static final Duration LIFE_CHECK = Duration.ofSeconds(2);

    private static final Call.GetRoutes ROUTES = new Call.GetRoutes(List.of(), 0);

    private final Router router;
    private final HttpTransport transport;
    private final Scheduler scheduler;
    private final OpenWriters writers;
    private final Store store;

    /** A scan of more than the base table first waits for the batches that these writers have queued for its table. */
    public Scans(Router router, HttpTransport transport, OpenWriters writers, Store store) {
        this.store = store;
        this.writers = writers;
        this.router = router;
        this.transport = transport;
        this.scheduler = transport.scheduler();
    }

    /** Gives the response in the request's format, as soon as it begins. Read it on another thread, and close it. */
    public CompletableFuture<Download> open(TableName table, ScanRequest request) {
        return begin(table, request, "");
    }

    private CompletableFuture<Download> begin(TableName table, ScanRequest request, String query) {
        return writers.afterQueued(
                request.baseOnly() ? List.of() : List.of(table), () -> open(table, request, query, 0));
    }

    /** Blocks until the scan has begun. {@code await} does the waiting, also whenever the scan must move to another node. */
    public Scan read(TableName table, ScanRequest request, Function<CompletableFuture<Download>, Download> await) {
        ScanRequest asked = request.withFormat(ScanRequest.Format.NATIVE);
        return new Scan(
                table,
                asked,
                new Scan.Source() {
                    @Override
                    public Download open(String query, int breaks) {
                        return await.apply(
                                breaks == 0
                                        ? begin(table, asked, query)
                                        : Scans.this.open(table, asked, query, breaks));
                    }

                    @Override
                    public Download resume(String query, int breaks, @Nullable String tableId) {
                        return await.apply(Scans.this.resume(table, asked, query, breaks, tableId));
                    }

                    @Override
                    public Download call(String query) {
                        return asked.baseOnly()
                                ? await.apply(callOrSend(table, null, pathOf(table.toString()) + query, asked))
                                : open(query, 0);
                    }
                },
                store);
    }

    /** The same for exactly the version whose {@link PinnedName} has this id. */
    public Scan read(
            TableName table, String pin, ScanRequest request, Function<CompletableFuture<Download>, Download> await) {
        return read(table, pin, request, true, await);
    }

    /** The same for a receipt. If its own checkpoint wrote more than a call may carry, no call is tried. */
    public Scan read(Receipt receipt, ScanRequest request, Function<CompletableFuture<Download>, Download> await) {
        CheckpointWork work = receipt.work();
        boolean mayFit = work == null
                || work.bytes() <= Call.ScanTable.MOST_STORED_BYTES
                || request.where() != null
                || request.key() != null;
        return read(receipt.table(), PinnedName.idOf(receipt), request, mayFit, await);
    }

    private Scan read(
            TableName table,
            String pin,
            ScanRequest request,
            boolean mayCall,
            Function<CompletableFuture<Download>, Download> await) {
        ScanRequest asked = request.withFormat(ScanRequest.Format.NATIVE);
        String path = pathOf(table.toString() + PinnedName.SEPARATOR + pin);
        return new Scan(
                table,
                asked,
                new Scan.Source() {
                    @Override
                    public Download open(String query, int breaks) {
                        return await.apply(send(table, path + query, asked, breaks));
                    }

                    @Override
                    public Download resume(String query, int breaks, @Nullable String tableId) {
                        return open(query, breaks);
                    }

                    @Override
                    public Download call(String query) {
                        return mayCall ? await.apply(callOrSend(table, pin, path + query, asked)) : open(query, 0);
                    }
                },
                store);
    }

    /** A call needs no new connection, so it is tried first. */
    private CompletableFuture<Download> callOrSend(
            TableName table, @Nullable String pin, String path, ScanRequest request) {
        return Operation.run(
                router,
                operation -> operation
                        .call(new Call.ScanTable(table, pin, request))
                        .thenCompose(reply -> {
                            String resume = reply.resume();
                            String tableId = reply.tableId();
                            return resume == null || tableId == null
                                    ? operation.adopt(send(table, path, request, 0))
                                    : CompletableFuture.completedFuture(Download.of(
                                            reply.rows(),
                                            Map.of(
                                                    ScanStream.RESUME_HEADER,
                                                    resume,
                                                    ScanStream.TABLE_ID_HEADER,
                                                    tableId)));
                        }));
    }

    /** A node cannot tell a version that has expired from one of a dropped table, but the table's id can. */
    private CompletableFuture<Download> resume(
            TableName table, ScanRequest request, String query, int breaks, @Nullable String tableId) {
        return Operation.run(
                router,
                operation -> operation
                        .adopt(open(table, request, query, breaks))
                        .exceptionallyCompose(thrown -> {
                            TidewaterException refusal = TidewaterException.from(thrown);
                            if (refusal.code() != ErrorCode.NO_SUCH_TABLE) {
                                throw refusal;
                            }
                            return operation
                                    .call(new Call.DescribeTable(table))
                                    .thenCompose(now -> CompletableFuture.failedFuture(
                                            now.definition().id().equals(tableId)
                                                    ? new TidewaterException(
                                                            ErrorCode.UNAVAILABLE,
                                                            "the scan outlived its version of " + table
                                                                    + ": run it again")
                                                    : Scan.dropped(table)));
                        }));
    }

    private CompletableFuture<Download> open(TableName table, ScanRequest request, String query, int breaks) {
        return send(table, pathOf(table.toString()) + query, request, breaks);
    }

    private static String pathOf(String name) {
        return "/v1/tables/" + URLEncoder.encode(name, StandardCharsets.UTF_8) + "/scan";
    }

    /** One break may be chance, and further ones in a row earn a pause. */
    private CompletableFuture<Download> send(TableName table, String path, ScanRequest request, int breaks) {
        var opened = new CompletableFuture<Download>();
        if (breaks <= 1) {
            scheduler.execute(() -> attempt(table, path, request, 0, opened));
        } else {
            attemptLater(table, path, request, breaks - 1, opened);
        }
        return opened;
    }

    private void attemptLater(
            TableName table, String path, ScanRequest request, int failures, CompletableFuture<Download> opened) {
        Duration pause = Backoff.RETRY.after(failures, scheduler.random());
        scheduler.schedule(pause, () -> attempt(table, path, request, failures, opened));
    }

    private void attempt(
            TableName table, String path, ScanRequest request, int failures, CompletableFuture<Download> opened) {
        if (opened.isDone()) {
            return;
        }
        String known = failures == 0 ? router.knownOwnerOf(HashSpace.positionOf(table, 0)) : null;
        CompletableFuture<@Nullable String> chosen = known != null
                ? CompletableFuture.completedFuture(known)
                : askForRoutes(opened).thenApply(routes -> choose(table, routes, failures));
        chosen.whenComplete((address, unreachable) -> {
            if (unreachable != null) {
                opened.completeExceptionally(TidewaterException.from(unreachable));
                return;
            }
            start(path, request, address, opened).exceptionally(thrown -> {
                TidewaterException refusal = TidewaterException.from(thrown);
                if (refusal.code().retryable() && !opened.isDone()) {
                    attemptLater(table, path, request, failures + 1, opened);
                } else {
                    opened.completeExceptionally(refusal);
                }
                return null;
            });
        });
    }

    /** The call would be retried for as long as no node answers, so it ends when its answer is no longer wanted. */
    private CompletableFuture<Reply.Routes> askForRoutes(CompletableFuture<?> until) {
        CompletableFuture<Reply.Routes> routes = router.ask(ROUTES);
        CompletableFuture.anyOf(routes, until).whenComplete((first, thrown) -> routes.cancel(false));
        return routes;
    }

    /** Any node can serve a scan, but the home's owner has the newest rows at hand. */
    private static @Nullable String choose(TableName table, Reply.Routes routes, int failures) {
        long home = HashSpace.positionOf(table, 0);
        for (Route route : routes.routes()) {
            if (failures == 0 && route.contains(home) && route.address() != null) {
                return route.address();
            }
        }
        List<String> nodes = routes.nodes();
        return nodes.isEmpty() ? null : nodes.get(failures % nodes.size());
    }

    private CompletableFuture<Void> start(
            String path, ScanRequest request, @Nullable String address, CompletableFuture<Download> opened) {
        if (address == null) {
            return CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "no node is ready"));
        }
        return router.wayTo(address).thenCompose(way -> download(path, request, way, opened));
    }

    private CompletableFuture<Void> download(
            String path, ScanRequest request, Router.Way way, CompletableFuture<Download> opened) {
        Download download = transport.download(way.address(), path, request);
        opened.whenComplete((value, thrown) -> {
            if (thrown != null) {
                download.close();
            }
        });
        checkLife(way, download);
        return download.accepted().thenRun(() -> opened.complete(download));
    }

    private void checkLife(Router.Way way, Download download) {
        scheduler.schedule(LIFE_CHECK, () -> {
            if (download.arrived().isDone()) {
                return;
            }
            askForRoutes(download.arrived()).whenComplete((routes, unanswered) -> {
                if (unanswered != null || routes.nodes().containsAll(way.servers())) {
                    checkLife(way, download);
                } else {
                    download.fail(
                            new TidewaterException(ErrorCode.UNAVAILABLE, way.address() + " stopped during the scan"));
                }
            });
        });
    }
}
