package io.tidewater.server;

import static io.tidewater.server.BarePort.send;
import static io.tidewater.server.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidewater.server.access.Gate;
import io.tidewater.server.access.Grant;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Upgraded;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Which connection goes, on a port that has room for two. */
class IdleConnectionsTest {
    private final Connections connections = new Connections(2);
    private final BlockingQueue<Exchange> unanswered = new LinkedBlockingQueue<>();

    @AutoClose
    final BarePort port = new BarePort(
            1,
            connections,
            Endpoint.of("HEAD", "/", exchange -> exchange.answer(Answer.json(List.of()))),
            Endpoint.of("HEAD", "/held", unanswered::add));

    @Test
    void theOneThatWasUsedLongestAgoGoesAndNotTheOldest() throws IOException {
        Socket oldest = use(port.connect());
        Socket longestIdle = use(port.connect());
        use(oldest);

        Socket newcomer = use(port.connect());

        assertClosed(longestIdle);
        use(oldest);
        use(newcomer);
        assertThat(connections.shed()).isOne();
    }

    @Test
    void aNewcomerGoesWhenNoneIsIdle() throws IOException {
        Socket first = holdARequest();
        Socket second = holdARequest();

        assertClosed(port.connect());

        unanswered.forEach(exchange -> exchange.answer(Answer.json(List.of())));
        assertThat(Http.statusOn(first)).isEqualTo(200);
        assertThat(Http.statusOn(second)).isEqualTo(200);
    }

    @Test
    void oneThatItsClientClosedLeavesRoomAndIsForgotten() throws IOException {
        use(port.connect()).close();
        eventually("the port sees it close", () -> connections.open() == 0);
        Socket longestIdle = use(port.connect());
        use(port.connect());
        assertThat(connections.shed()).isZero();

        use(port.connect());

        assertClosed(longestIdle);
    }

    @Test
    void clientsThatAreAtWorkAreDisplacedOnlyInTurnsAndQuietOnesAtOnce() throws IOException {
        var quiet = new AtomicReference<>(Duration.ZERO);
        var upgraded = new Semaphore(0);
        var connect = Endpoint.of("GET", "/connect", exchange -> exchange.upgrade(_ -> new Job(quiet, upgraded)))
                .evenWhenBusy();
        try (var full = new BarePort(1, new Connections(2, Duration.ofDays(1)), connect)) {
            Socket first = upgrade(full.connect(), upgraded);
            upgrade(full.connect(), upgraded);

            upgrade(full.connect(), upgraded);
            assertClosed(first);
            assertClosed(full.connect());

            quiet.set(Duration.ofMinutes(1));
            upgrade(full.connect(), upgraded);
        }
    }

    /** A connection between two of its calls. */
    private static final class Job extends ChannelInboundHandlerAdapter implements Upgraded {
        private final AtomicReference<Duration> quiet;
        private ChannelHandlerContext context;

        Job(AtomicReference<Duration> quiet, Semaphore made) {
            this.quiet = quiet;
            made.release();
        }

        @Override
        public void grantedTo(Grant grant) {}

        @Override
        public boolean isIdle() {
            return true;
        }

        @Override
        public Duration quietFor() {
            return quiet.get();
        }

        @Override
        public void handlerAdded(ChannelHandlerContext added) {
            context = added;
        }

        @Override
        public void close() {
            context.pipeline().firstContext().close();
        }
    }

    private static Socket upgrade(Socket socket, Semaphore upgraded) throws IOException {
        String request = """
                GET /connect HTTP/1.1\r
                Host: localhost\r
                Connection: upgrade\r
                Upgrade: websocket\r
                Sec-WebSocket-Version: 13\r
                Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
                \r
                """;
        socket.getOutputStream().write(request.getBytes(UTF_8));
        assertThat(Http.statusOn(socket)).isEqualTo(101);
        upgraded.acquireUninterruptibly();
        return socket;
    }

    @Test
    void onlyANodesTokenMakesAConnectionAPeers() throws IOException {
        Gate gate = request -> request.header("Authorization") != null ? Grant.EVERYTHING : Grant.NOTHING;
        try (var guarded = new BarePort(1, new Connections(2), gate)) {
            Socket peer = claimToBeANode(guarded.connect(), "Authorization: Bearer node\r\n");
            Socket pretender = claimToBeANode(guarded.connect(), "");

            Socket newcomer = guarded.connect();

            assertClosed(pretender);
            claimToBeANode(peer, "");
            claimToBeANode(newcomer, "");
        }
    }

    private static Socket claimToBeANode(Socket socket, String moreHeaders) throws IOException {
        String request = "HEAD / HTTP/1.1\r\nHost: localhost\r\nTidewater-Node: any\r\n" + moreHeaders + "\r\n";
        socket.getOutputStream().write(request.getBytes(UTF_8));
        assertThat(Http.statusOn(socket)).isEqualTo(404);
        return socket;
    }

    private Socket holdARequest() throws IOException {
        int before = unanswered.size();
        Socket socket = send(port.connect(), "HEAD", "/held");
        eventually("the request arrives", () -> unanswered.size() > before);
        return socket;
    }

    private static Socket use(Socket socket) throws IOException {
        assertThat(Http.statusOn(send(socket, "HEAD", "/"))).isEqualTo(200);
        return socket;
    }

    private static void assertClosed(Socket socket) throws IOException {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
}
