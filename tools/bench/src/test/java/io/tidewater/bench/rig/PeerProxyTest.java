package io.tidewater.bench.rig;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidewater.blob.Ports;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerProxyTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final String PEER = "http://127.0.0.1:1";
    private static final String FROM_PEER = "tidewater-node: " + PEER + "\r\n";

    private final int port = Ports.free(1).getFirst();
    private final Cuts cuts = new Cuts();
    private HttpServer node;
    private PeerProxy proxy;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(
                new InetSocketAddress(LOOPBACK, 0), 0, "/", exchange -> exchange.sendResponseHeaders(204, -1));
        node.start();
        proxy = new PeerProxy(port, node.getAddress().getPort(), cuts, Optional.empty());
        proxy.listen();
    }

    @AfterEach
    void stop() {
        proxy.close();
        node.stop(0);
    }

    @Test
    void aCutNodeAnswersClientsAtOnceAndPeersOnlyAfterTheHeal() throws IOException {
        cuts.cut(proxy.address());
        try (Socket peer = request(FROM_PEER);
                Socket client = request("")) {
            assertAnswered(client);
            assertSilent(peer);
            cuts.heal(proxy.address());
            assertAnswered(peer);
        }
    }

    @Test
    void aCutNodeIsNotHeardByOthers() throws IOException {
        cuts.cut(PEER);
        try (Socket cutOff = request(FROM_PEER);
                Socket third = request("Tidewater-Node: http://127.0.0.1:2\r\n")) {
            assertAnswered(third);
            assertSilent(cutOff);
        }
    }

    @Test
    void aDeadNodesAddressRefusesConnectionsUntilItReturns() throws IOException {
        proxy.close();
        assertThatThrownBy(() -> request("")).isInstanceOf(ConnectException.class);

        proxy.listen();
        try (Socket client = request("")) {
            assertAnswered(client);
        }
    }

    private Socket request(String header) throws IOException {
        var socket = new Socket(LOOPBACK, port);
        socket.getOutputStream().write(("GET / HTTP/1.1\r\nHost: node\r\n" + header + "\r\n").getBytes(US_ASCII));
        return socket;
    }

    private static void assertAnswered(Socket socket) throws IOException {
        socket.setSoTimeout(30_000);
        assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII)).isEqualTo("HTTP/1.1 204");
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(300);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
    }
}
