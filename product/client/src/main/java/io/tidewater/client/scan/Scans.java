package io.tidewater.client.scan;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.http.Download;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.client.routing.Backoff;
import io.tidewater.client.routing.Router;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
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

    public Scans(Router router, HttpTransport transport) {
        this.router = router;
        this.transport = transport;
        this.scheduler = transport.scheduler();
    }

    /** Gives the response in the request's format, as soon as it begins. Read it on another thread, and close it. */
    public CompletableFuture<Download> open(TableName table, ScanRequest request) {
        return open(table, request, "");
    }

    /** Blocks until the scan has begun. {@code await} does the waiting, also whenever the scan must move to another node. */
    public Scan read(TableName table, ScanRequest request, Function<CompletableFuture<Download>, Download> await) {
        ScanRequest asked = request.withFormat(ScanRequest.Format.NATIVE);
        return new Scan(asked, query -> await.apply(open(table, asked, query)));
    }

    private CompletableFuture<Download> open(TableName table, ScanRequest request, String query) {
        var opened = new CompletableFuture<Download>();
        String path = "/v1/tables/" + URLEncoder.encode(table.toString(), StandardCharsets.UTF_8) + "/scan" + query;
        scheduler.execute(() -> attempt(table, path, request, 0, opened));
        return opened;
    }

    private void attempt(
            TableName table, String path, ScanRequest request, int failures, CompletableFuture<Download> opened) {
        String known = failures == 0 ? router.knownOwnerOf(HashSpace.positionOf(table, 0)) : null;
        CompletableFuture<@Nullable String> chosen = known != null
                ? CompletableFuture.completedFuture(known)
                : router.ask(ROUTES).thenApply(routes -> choose(table, routes, failures));
        chosen.whenComplete((address, unreachable) -> {
            if (unreachable != null) {
                opened.completeExceptionally(TidewaterException.from(unreachable));
                return;
            }
            start(path, request, address, opened).exceptionally(thrown -> {
                TidewaterException refusal = TidewaterException.from(thrown);
                if (refusal.code().retryable() && !opened.isDone()) {
                    Duration pause = Backoff.RETRY.after(failures + 1, scheduler.random());
                    scheduler.schedule(pause, () -> attempt(table, path, request, failures + 1, opened));
                } else {
                    opened.completeExceptionally(refusal);
                }
                return null;
            });
        });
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
        Download download = transport.download(address, path, request);
        opened.whenComplete((value, thrown) -> {
            if (thrown != null) {
                download.close();
            }
        });
        checkLife(address, download);
        return download.accepted().thenRun(() -> opened.complete(download));
    }

    private void checkLife(String address, Download download) {
        scheduler.schedule(LIFE_CHECK, () -> {
            if (download.arrived()) {
                return;
            }
            router.ask(ROUTES).thenAccept(routes -> {
                if (routes.nodes().contains(address)) {
                    checkLife(address, download);
                } else {
                    download.fail(new TidewaterException(ErrorCode.UNAVAILABLE, address + " stopped during the scan"));
                }
            });
        });
    }
}
