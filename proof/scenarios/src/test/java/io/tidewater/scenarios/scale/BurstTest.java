package io.tidewater.scenarios.scale;

import static io.tidewater.scenarios.rig.Patience.fork;
import static io.tidewater.scenarios.rig.Patience.joinAll;
import static io.tidewater.scenarios.rig.Patience.until;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.Tidewater;
import io.tidewater.scenarios.rig.Rig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Far more checkpoints than workers, all at once. Refusing them, or queuing each retry, would make a retry storm. */
class BurstTest {
    private static final int TABLES = Size.pick(40, 2000);
    private static final int ROWS = Size.pick(20, 2000);
    private static final String WORKERS = Size.pick("4", "64");
    private static final int MOST_REQUESTS_A_TABLET = 4;
    private static final int SET_UP_AT_ONCE = 50;

    /** No background pass takes a table out of the burst. */
    private static final String NEVER = "10000d";

    @TempDir
    Path dir;

    private final LongAdder requests = new LongAdder();
    private Rig rig;
    private List<Feed> feeds;
    private long queuedBefore;

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void libraryClientsAreNotRejectedAndMakeFewRequests() {
        rig = new Rig(Size.steadyCluster(dir, Map.of("workers", WORKERS, "merge-age", NEVER))).start();
        createTables();
        if (!Size.FULL) {
            // Clients ask again when an answer is seconds late, which on two busy cores a JVM's first ones are.
            writeRows();
            rig.client().checkpoint(feeds.stream().map(Feed::table).toList());
        }
        writeRows();

        long began = System.nanoTime();
        List<Tap> taps = joinAll(forkEach(feed -> {
            var tap = new Tap();
            try (Tidewater client = tap.connect(rig.urls())) {
                client.checkpoint(feed.table());
            }
            requests.add(tap.requests());
            return tap;
        }));
        Size.report("library clients: all done in %.1f s", (System.nanoTime() - began) / 1e9);

        assertThat(taps).allMatch(tap -> tap.rejections() == 0 && tap.repeatedSeals() == 0);
        assertEachTabletWasQueuedOnce("library clients");
        assertThat(requests.sum()).isLessThanOrEqualTo((long) MOST_REQUESTS_A_TABLET * TABLES);
    }

    @Test
    void clientsThatRepeatTheirTriggerTellQueuedFromRunningAndAddNoWork() {
        startWithStalledWorkers();
        Map<String, String> states = new ConcurrentHashMap<>();
        try (HttpClient http = newHttpClient()) {
            var clients = forkEach(feed -> {
                JsonNode ticket = post(http, feed, "seal", "");
                do {
                    JsonNode progress = post(http, feed, "compact", "").at("/tablets/0");
                    states.put(feed.table(), progress.findValue("state").asText());
                } while (!states.get(feed.table()).equals("done"));
                return post(http, feed, "checkpoint", ticket.toString());
            });
            until("every client has a state", () -> states.size() == TABLES || anyEnded(clients));
            long triggers = rig.counter("triggers");
            until(
                    "the triggers have been repeated",
                    () -> (rig.counter("triggers") > triggers + 10L * TABLES && states.containsValue("running"))
                            || anyEnded(clients));
            Map<String, Long> seen = states.values().stream().collect(groupingBy(state -> state, counting()));
            rig.gate().open();
            joinAll(clients);

            Size.report("tight loops: with the workers stalled, clients saw %s", seen);
            assertThat(seen).containsOnlyKeys("queued", "running");
            assertThat(seen.get("queued")).isGreaterThan(seen.get("running"));
        }
        assertEachTabletWasQueuedOnce("tight loops");
    }

    @Test
    void clientsThatAllReconnectAtOnceAddNoWork() {
        startWithStalledWorkers();
        Map<Feed, String> tickets = new ConcurrentHashMap<>();
        try (HttpClient http = newHttpClient()) {
            joinAll(forkEach(
                    feed -> tickets.put(feed, post(http, feed, "seal", "").toString())));
        }
        for (int reconnections = 2; reconnections >= 0; reconnections--) {
            try (HttpClient http = newHttpClient()) {
                long triggers = rig.counter("triggers");
                var clients = forkEach(feed -> post(http, feed, "checkpoint", tickets.get(feed)));
                until("all are waiting", () -> rig.counter("triggers") >= triggers + TABLES || anyEnded(clients));
                clients.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
                assertThat(anyEnded(clients)).isFalse();
                if (reconnections > 0) {
                    http.shutdownNow();
                } else {
                    rig.gate().open();
                    joinAll(clients);
                }
            }
        }
        assertEachTabletWasQueuedOnce("reconnecting clients");
        assertThat(requests.sum()).isLessThanOrEqualTo((long) MOST_REQUESTS_A_TABLET * TABLES);
    }

    /** Without a cache each pass must read a pack from the store, and the gate holds those reads. */
    private void startWithStalledWorkers() {
        var settings = Map.of("workers", WORKERS, "merge-age", NEVER, "cache-size", "1B", "pack-interval", "1s");
        rig = new Rig(Size.steadyCluster(dir, settings)).gated().start();
        createTables();
        writeRows();
        inParallel(feeds, feed -> {
            var read = new Call.ReadTablet(TableName.parse(feed.table()), null, 0, false);
            until(
                    "the rows are in a pack",
                    () -> !rig.client()
                            .await(rig.client().async().router().call(read))
                            .generations()
                            .getFirst()
                            .packed()
                            .isEmpty());
            return feed;
        });
        rig.gate().hold(request -> request.gets(".pack"));
    }

    private void createTables() {
        feeds = inParallel(IntStream.range(0, TABLES).boxed().toList(), i -> new Feed(rig.client(), "burst.t" + i, 1));
    }

    private void writeRows() {
        inParallel(feeds, feed -> {
            feed.append(ROWS);
            return feed;
        });
        rig.cluster().awaitSettled();
        queuedBefore = rig.counter("passes_queued");
    }

    private void assertEachTabletWasQueuedOnce(String clients) {
        long queued = rig.counter("passes_queued") - queuedBefore;
        Size.report(
                "%s: %d tablets queued %d times, %.2f requests each",
                clients, TABLES, queued, requests.doubleValue() / TABLES);
        assertThat(queued).isEqualTo(TABLES);
        assertThat(rig.counter("requests_refused")).isZero();
        inParallel(feeds, feed -> {
            feed.assertBaseTableHolds(feed.acknowledged());
            feed.assertEachRowAppearsOnce();
            return feed;
        });
        rig.killAndVerify();
    }

    /** As a naive client would: to a node that need not be the owner, and with no retry, so any refusal fails. */
    private JsonNode post(HttpClient http, Feed feed, String step, String body) {
        List<String> nodes = rig.cluster().urls();
        String node = nodes.get(Math.floorMod(feed.table().hashCode(), nodes.size()));
        var request = HttpRequest.newBuilder(URI.create(node + "/v1/tables/" + feed.table() + "/" + step))
                .POST(HttpRequest.BodyPublishers.ofString(body));
        requests.increment();
        try {
            HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            return Wire.JSON.readTree(response.body());
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static HttpClient newHttpClient() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }

    private <T> List<CompletableFuture<T>> forkEach(Function<Feed, T> client) {
        return feeds.stream().map(feed -> fork(() -> client.apply(feed))).toList();
    }

    private static boolean anyEnded(List<? extends CompletableFuture<?>> clients) {
        return clients.stream().anyMatch(CompletableFuture::isDone);
    }

    private static <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
        return items.stream()
                .gather(Gatherers.mapConcurrent(SET_UP_AT_ONCE, work))
                .toList();
    }
}
