package io.tidewater.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidewater.client.http.FramePipe;
import io.tidewater.server.access.Grant;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Upgraded;
import io.tidewater.server.http.Upgrader;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An upgrade is answered alike whether or not the HTTP server has seen it. */
class FirstRequestTest {
    /** The key is the example in RFC 6455. */
    private static final String UPGRADE = """
            GET /v1/connect HTTP/1.1\r
            Host: localhost\r
            Connection: keep-alive, Upgrade\r
            Upgrade: WebSocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r
            \r
            """;

    private final Upgrader upgrader = (_, parameters, _) -> {
        parameters.only("encoding");
        return _ -> new Greeter();
    };

    @AutoClose
    final BarePort port = new BarePort(
            1, new Connections(10), Endpoint.of("GET", FramePipe.PATH, upgrader).evenWhenBusy());

    @Test
    void aFirstUpgradeIsAnsweredWithoutTheHttpServer() throws IOException {
        assertUpgraded(send(port.connect(), UPGRADE));
        assertThat(port.headsRead).hasValue(0);
    }

    @Test
    void anUpgradeMayFollowAnotherRequest() throws IOException {
        Socket socket = BarePort.send(port.connect(), "HEAD", "/nothing");
        assertThat(headOn(socket)).startsWith("HTTP/1.1 404");

        assertUpgraded(send(socket, UPGRADE));
    }

    @Test
    void anUpgradeMayArriveInPieces() throws Exception {
        for (int cut : new int[] {3, 20, UPGRADE.length() - 1}) {
            Socket socket = port.connect();
            socket.setTcpNoDelay(true);
            send(socket, UPGRADE.substring(0, cut));
            // By the time that another connection of the one event loop is answered, the first piece has been read.
            assertUpgraded(send(port.connect(), UPGRADE));

            assertUpgraded(send(socket, UPGRADE.substring(cut)));
        }
    }

    @Test
    void anUpgradeThatIsWrongOrForbiddenGetsTheUsualRefusal() throws IOException {
        assertThat(statusOf(UPGRADE.replace("Host: localhost", "Host: elsewhere.invalid")))
                .isEqualTo(403);
        assertThat(statusOf(UPGRADE.replace("Host:", "Origin: http://elsewhere.invalid\r\nHost:")))
                .isEqualTo(403);
        assertThat(statusOf(UPGRADE.replace("connect", "connect?colour=red"))).isEqualTo(400);
        assertThat(statusOf(UPGRADE.replace("connect", "connection"))).isEqualTo(404);
        assertThat(statusOf(UPGRADE.replace("Upgrade: WebSocket\r\n", ""))).isEqualTo(400);
    }

    private int statusOf(String request) throws IOException {
        return Http.statusOn(send(port.connect(), request));
    }

    private static Socket send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return socket;
    }

    private static void assertUpgraded(Socket socket) throws IOException {
        assertThat(headOn(socket))
                .startsWith("HTTP/1.1 101")
                .contains("upgrade: websocket", "sec-websocket-accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
        assertThat(socket.getInputStream().readNBytes(5)).asString(ISO_8859_1).isEqualTo("hello");
    }

    private static String headOn(Socket socket) throws IOException {
        var head = new StringBuilder();
        while (!head.toString().endsWith("\r\n\r\n")) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            head.append((char) next);
        }
        return head.toString();
    }

    private static final class Greeter extends ChannelInboundHandlerAdapter implements Upgraded {
        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            context.writeAndFlush(Unpooled.copiedBuffer("hello", ISO_8859_1));
        }

        @Override
        public void grantedTo(Grant grant) {}

        @Override
        public boolean isIdle() {
            return true;
        }

        @Override
        public Duration quietFor() {
            return Duration.ZERO;
        }

        @Override
        public void close() {}
    }
}
