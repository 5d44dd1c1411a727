package io.tidewater.scenarios.scale;

import static io.tidewater.scenarios.rig.Patience.join;
import static io.tidewater.scenarios.rig.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.cluster.Member;
import io.tidewater.scenarios.rig.Rig;
import io.tidewater.store.Striping;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keys that lose the right to PUT, and can still read. */
class RefusedWritesTest {
    private static final int TABLES = 16;
    private static final int ROWS = 10;

    /** Several times what the nodes send before the first of them could give way. */
    private static final int PROBES = Size.pick(24, 200);

    @TempDir
    Path dir;

    private final HttpTransport direct =
            new HttpTransport(HttpOptions.defaults().withHeader("Tidewater-Routing", "direct"));
    private Rig rig;
    private List<Feed> feeds;

    @BeforeEach
    void start() {
        rig = new Rig(Size.cluster(dir, Map.of("shards", "6", "shards-per-node", "0")))
                .gated()
                .start();
        feeds = IntStream.range(0, TABLES)
                .mapToObj(i -> new Feed(rig.client(), "refused.t" + i, 1))
                .toList();
        appendToAll();
    }

    @AfterEach
    void stop() {
        direct.close();
        rig.close();
    }

    @Test
    void oneNodeGivesWayAndReturns() {
        Member refused = rig.cluster().nodes().getFirst();
        rig.gate().refuse(request -> request.puts("") && request.sender().equals(refused.name()));
        long startNanos = System.nanoTime();

        appendToAll();
        Size.report("every table took a write after %d ms", (System.nanoTime() - startNanos) / 1_000_000);
        until("it has let its shards go", () -> statusOf(refused).shards().isEmpty());
        assertThat(Rig.isReady(refused)).isFalse();

        rig.gate().open();
        until("it is given shards again", () -> !statusOf(refused).shards().isEmpty());
        appendToAll();
        assertEachRowAppearsOnce();
    }

    @Test
    void whenEveryNodeIsRefusedNoneGivesWay() {
        var probes = new AtomicInteger();
        var writers = new ConcurrentHashMap<String, Set<String>>();
        rig.gate().refuse(request -> {
            if (request.puts(Striping.PROBES)) {
                probes.incrementAndGet();
                writers.computeIfAbsent(request.path(), _ -> ConcurrentHashMap.newKeySet())
                        .add(request.sender());
            }
            return request.puts("");
        });
        var appended = CompletableFuture.runAsync(this::appendToAll);

        until("the nodes have asked each other many times", () -> {
            assertThat(rig.cluster().nodes()).allMatch(node -> statusOf(node).storeReachable());
            return probes.get() >= PROBES;
        });
        assertThat(appended).isNotDone();
        assertThat(writers.values()).as("the writers of each probe").allMatch(nodes -> nodes.size() == 1);

        rig.gate().open();
        join(appended);
        assertEachRowAppearsOnce();
    }

    @Test
    void aThrottleIsNoEvidenceAgainstANode() {
        Member throttled = rig.cluster().nodes().getFirst();
        var probes = new AtomicInteger();
        rig.gate().throttle(request -> {
            boolean chosen = request.puts("") && request.sender().equals(throttled.name());
            probes.addAndGet(chosen && request.puts(Striping.PROBES) ? 1 : 0);
            return chosen;
        });
        var appended = CompletableFuture.runAsync(this::appendToAll);

        until("it has failed many trials that its peers passed", () -> {
            assertThat(statusOf(throttled).storeReachable()).isTrue();
            return probes.get() >= PROBES / 2;
        });

        rig.gate().open();
        join(appended);
        assertEachRowAppearsOnce();
    }

    private void appendToAll() {
        feeds.forEach(feed -> feed.append(ROWS));
    }

    private void assertEachRowAppearsOnce() {
        feeds.forEach(Feed::assertEachRowAppearsOnce);
        rig.killAndVerify();
    }

    private NodeStatus statusOf(Member node) {
        var status = (Reply.Status)
                join(direct.send(node.url(), List.of(new Call.GetStatus()))).getFirst();
        return status.nodes().stream()
                .filter(each -> each.address().equals(node.address()))
                .findFirst()
                .orElseThrow();
    }
}
