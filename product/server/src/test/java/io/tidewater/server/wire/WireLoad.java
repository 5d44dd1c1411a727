package io.tidewater.server.wire;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The load of {@link WireBenchmark}. After each round it prints how many flushes or checkpoints it has made, and their waits. */
final class WireLoad {
    private static final int STREAMS = 5;
    private static final int DIALLED_TOGETHER = 20;
    /** About 13 rows of the main workload. */
    private static final byte[] ROWS = new byte[2600];

    private static final Duration ROUND = Duration.ofSeconds(3);

    private final Path certificate;
    private final List<String> nodes;
    private final Queue<Long> waits = new ConcurrentLinkedQueue<>();

    private WireLoad(Path certificate, List<String> nodes) {
        this.certificate = certificate;
        this.nodes = nodes;
    }

    public static void main(String[] args) throws InterruptedException {
        var jobs = new WireLoad(Path.of(args[0]), List.of(args).subList(4, args.length));
        int count = Integer.parseInt(args[2]);
        boolean flushing = args[1].equals("flushes");
        if (flushing) {
            jobs.startWriters(count);
        }
        for (int round = Integer.parseInt(args[3]); round > 0; round--) {
            if (flushing) {
                Thread.sleep(ROUND);
            } else {
                jobs.checkpoint(count);
            }
            jobs.report(flushing ? STREAMS : 1);
        }
        System.exit(0);
    }

    /** Options of its own give a job no earlier session to resume. */
    private HttpOptions newOptions() {
        return HttpOptions.defaults().withCaFile(certificate).withToken(BareNode.TOKEN);
    }

    private void startWriters(int count) {
        HttpOptions options = newOptions();
        for (int job = 0; job < count; job++) {
            String prefix = "t" + job + "_";
            List<Call.Append> streams = IntStream.range(0, STREAMS)
                    .mapToObj(i -> batchFor(new TableName("bench", prefix + i)))
                    .toList();
            var transport = new HttpTransport(options);
            String node = nodes.get(job % nodes.size());
            CompletableFuture<?> greeted = transport.send(node, List.of(new Call.GetRoutes(List.of(), 0)));
            if (job % DIALLED_TOGETHER == 0) {
                greeted.join();
            }
            var delay = Duration.ofMillis(ThreadLocalRandom.current().nextInt(1000));
            transport.scheduler().schedule(delay, () -> flush(transport, node, streams));
        }
    }

    private static Call.Append batchFor(TableName table) {
        return new Call.Append(table, UUID.randomUUID().toString(), 0, "job", 1, 0, 0, 0, null, RowFormat.NATIVE, ROWS);
    }

    private void flush(HttpTransport transport, String node, List<Call.Append> streams) {
        transport.scheduler().schedule(Duration.ofSeconds(1), () -> flush(transport, node, streams));
        streams.forEach(batch -> timed(transport, node, batch));
    }

    private void checkpoint(int count) {
        var ended = new ArrayList<CompletableFuture<?>>();
        List<HttpOptions> options =
                Stream.generate(this::newOptions).limit(count).toList();
        for (int job = 0; job < count; job++) {
            var transport = new HttpTransport(options.get(job));
            var seal = new Call.Seal(new TableName("bench", "t" + job), null, 0, true);
            ended.add(timed(transport, nodes.get(job % nodes.size()), seal).thenRun(transport::close));
        }
        ended.forEach(CompletableFuture::join);
    }

    private CompletableFuture<?> timed(HttpTransport transport, String node, Call<?> call) {
        long began = System.nanoTime();
        return transport.send(node, List.of(call)).whenComplete((replies, thrown) -> {
            if (thrown != null || replies.getFirst() instanceof Reply.Failure) {
                System.err.println("A call failed: " + (thrown != null ? thrown : replies));
            }
            waits.add(System.nanoTime() - began);
        });
    }

    private void report(int callsEach) {
        var millis = new ArrayList<Double>();
        for (Long wait = waits.poll(); wait != null; wait = waits.poll()) {
            millis.add(wait / 1e6);
        }
        millis.sort(null);
        int calls = millis.size();
        System.out.printf(
                "%d done, p50 %.1f ms, p99 %.0f ms%n",
                calls / callsEach, millis.get(calls / 2), millis.get(calls * 99 / 100));
    }
}
