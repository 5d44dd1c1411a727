package io.tidewater.server;

import static io.tidewater.server.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.access.Gate;
import io.tidewater.server.http.Admission;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Dispatch;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.HttpListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StarvedLoopsTest {
    private static final int LOOPS = 2;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final Connections connections = new Connections(20);
    private final HttpListener listener =
            new HttpListener(new InetSocketAddress(LOOPBACK, 0), null, LOOPS, connections);
    private final CompletableFuture<Answer> coreIsFree = new CompletableFuture<>();
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        coreIsFree.complete(Answer.json(List.of()));
        for (Socket socket : sockets) {
            socket.close();
        }
        listener.close();
    }

    @Test
    void connectionsWaitInTheKernelUntilTheLoopsCatchUp() throws IOException, InterruptedException {
        var starved = new Semaphore(0);
        Endpoint starving = Endpoint.of("GET", "/", exchange -> {
            starved.release();
            exchange.answer(coreIsFree.join());
        });
        listener.serve(
                new Dispatch(List.of(starving), Gate.forLoopback("http://localhost"), new Admission(1 << 20, 100)));
        for (int loop = 0; loop < LOOPS; loop++) {
            request();
            starved.acquire();
        }

        while (sockets.size() < 180) {
            sockets.add(new Socket(LOOPBACK, listener.port()));
        }
        eventually("the port stops accepting", () -> connections.open() >= 84);
        Socket last = request();
        assertThat(connections.open()).isEqualTo(84);

        coreIsFree.complete(Answer.json(List.of()));
        assertThat(Http.statusOn(last)).isEqualTo(200);
        eventually("the excess is shed", () -> connections.open() <= 20);
    }

    private Socket request() throws IOException {
        var socket = new Socket(LOOPBACK, listener.port());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
        return socket;
    }
}
