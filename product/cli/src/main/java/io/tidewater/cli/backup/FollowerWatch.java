package io.tidewater.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.text.Words;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import io.tidewater.repair.backup.Follower;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Workshop;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Tells how far a follower has come: in a line for each step, and in metrics. Thread-safe. */
final class FollowerWatch implements Follower.Listener, AutoCloseable {
    /**
     * One step.
     *
     * @param asOfMillis the backup has every row that was acknowledged before then
     * @param run present if the step was a run
     * @param objectsWritten with {@code bytesWritten}, since the command began
     */
    record Step(
            long asOfMillis,
            long lagMillis,
            long tablesChanged,
            @Nullable Long run,
            long objectsWritten,
            long bytesWritten) {}

    private final Terminal terminal;
    private final Workshop shop;
    private final BiConsumer<Step, String> report;
    private final long beganMillis;
    private final AtomicLong asOfMillis = new AtomicLong();
    private final AtomicLong failures = new AtomicLong();
    private final AtomicLong runsFailedInARow = new AtomicLong();
    private @Nullable HttpServer server;

    FollowerWatch(Terminal terminal, Workshop shop, BiConsumer<Step, String> report) {
        this.terminal = terminal;
        this.shop = shop;
        this.report = report;
        this.beganMillis = shop.loop().wallMillis();
    }

    void serveMetrics(InetSocketAddress address) {
        try {
            server = HttpServer.create(address, 0, "/metrics", this::answer);
        } catch (IOException e) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "cannot serve metrics at " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    @Override
    public void reached(long millis, int tablesChanged) {
        Step step = stepTo(millis, tablesChanged, null);
        report.accept(
                step,
                "Up to date as of %s, %s ago: %s changed."
                        .formatted(
                                Units.instant(step.asOfMillis),
                                Units.duration(Duration.ofMillis(step.lagMillis)),
                                Words.counted(tablesChanged, "table")));
    }

    @Override
    public void madeRun(Runs.Run run) {
        runsFailedInARow.set(0);
        report.accept(
                stepTo(run.entry().beganAtMillis(), 0, run.number()),
                "Run %d holds %s and %s."
                        .formatted(
                                run.number(),
                                Words.counted(run.result().tables(), "table"),
                                Words.counted(run.result().rows(), "row")));
    }

    private Step stepTo(long millis, int tablesChanged, @Nullable Long run) {
        long reached = asOfMillis.accumulateAndGet(millis, Math::max);
        return new Step(
                reached,
                lagMillis(),
                tablesChanged,
                run,
                shop.progress().objects(),
                shop.progress().bytes());
    }

    @Override
    public void failed(TidewaterException why) {
        failures.incrementAndGet();
        terminal.note("warning: " + why.getMessage() + ". Trying again.");
    }

    @Override
    public void runFailed(TidewaterException why) {
        runsFailedInARow.incrementAndGet();
        failed(why);
    }

    /** A backup that has nothing yet is as late as the command is old. */
    private long lagMillis() {
        return Math.max(0, shop.loop().wallMillis() - (asOfMillis.get() == 0 ? beganMillis : asOfMillis.get()));
    }

    private void answer(HttpExchange exchange) throws IOException {
        byte[] page = (metric(
                                "lag_seconds",
                                "The backup has every row that was acknowledged longer ago than this",
                                BigDecimal.valueOf(lagMillis(), 3))
                        + metric(
                                "failing_runs",
                                "Runs that have failed since the last that finished",
                                runsFailedInARow.get())
                        + metric("failures_total", "Steps that failed and were tried again", failures.get())
                        + metric(
                                "objects_total",
                                "Objects copied to the backup",
                                shop.progress().objects())
                        + metric("bytes_total", "Their size", shop.progress().bytes()))
                .getBytes(UTF_8);
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(200, page.length);
            exchange.getResponseBody().write(page);
        }
    }

    private static String metric(String name, String help, Number value) {
        return "# HELP %1$s %2$s\n# TYPE %1$s %3$s\n%1$s %4$s\n"
                .formatted("tidewater_backup_" + name, help, name.endsWith("_total") ? "counter" : "gauge", value);
    }

    @Override
    public void close() {
        if (server != null) {
            server.stop(0);
        }
    }
}
