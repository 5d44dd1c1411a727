package io.tidewater.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.bench.workload.Fault.Details.Link;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreLinksTest {
    private static final double NO_LIMIT = Double.POSITIVE_INFINITY;
    private static final long SECOND = 1_000_000_000;

    @Test
    void aLinkThatIsDownHoldsItsBytesUntilItIsMendedAndSparesOtherBuckets(@TempDir Path dir) throws IOException {
        try (var store = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
                var links = new StoreLinks()) {
            Member node = new LocalCluster(ClusterOptions.in(dir))
                    .node(0)
                    .set("endpoint", "http://127.0.0.1:" + store.getLocalPort());
            links.interpose(0, node, 3, bucket -> bucket > 0);
            List<Integer> ports = Stream.of(node.setting("endpoint").split(","))
                    .map(url -> URI.create(url).getPort())
                    .toList();
            assertThat(ports).doesNotHaveDuplicates().startsWith(store.getLocalPort());

            var outage = new Link(2, 0, NO_LIMIT, 0, true);
            Runnable heal = links.impair(List.of(0), outage).orElseThrow();
            assertThat(links.impair(List.of(0), outage)).isEmpty();
            try (var sound = new Socket(store.getInetAddress(), ports.get(1));
                    Socket soundEnd = store.accept();
                    var cut = new Socket(store.getInetAddress(), ports.get(2));
                    Socket cutEnd = store.accept()) {
                cut.getOutputStream().write(2);
                sound.getOutputStream().write(1);
                assertThat(soundEnd.getInputStream().read()).isEqualTo(1);
                cutEnd.setSoTimeout(100);
                assertThatThrownBy(cutEnd.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

                heal.run();
                cutEnd.setSoTimeout(0);
                assertThat(cutEnd.getInputStream().read()).isEqualTo(2);
                assertThat(links.counts()).isEqualTo(new StoreLinks.Counts(2, 2, 2));
            }
        }
    }

    @Test
    void piecesQueueForANarrowLinkAndIdleTimeIsNotSavedUp() {
        var narrow = new Impairment(new Link(null, 0, 1000, 0, false));
        long now = System.nanoTime() + 60 * SECOND;

        assertThat(narrow.waitNanos(1000, 0, now)).isEqualTo(SECOND);
        assertThat(narrow.waitNanos(2000, 0, now)).isEqualTo(3 * SECOND);
    }

    @Test
    void aMessageIsDelayedOnceHoweverManyPiecesItHas() {
        var slow = new Impairment(new Link(null, 1_000_000, NO_LIMIT, 0, false));

        assertThat(slow.waitNanos(100, SECOND, System.nanoTime())).isEqualTo(SECOND);
        assertThat(slow.waitNanos(100, 0, System.nanoTime())).isZero();
    }

    @Test
    void lostPiecesWaitTwiceAsLongForEachRetransmission() {
        var lossy = new Impairment(new Link(null, 0, NO_LIMIT, 0.3, false));
        List<Long> millis = Stream.generate(() -> lossy.waitNanos(100, 0, System.nanoTime()) / 1_000_000)
                .limit(1000)
                .toList();

        assertThat(Collections.frequency(millis, 0L)).isBetween(650, 750);
        assertThat(new TreeSet<>(millis)).startsWith(0L, 200L, 600L, 1400L);
    }
}
