package io.tidewater.server;

import static io.tidewater.server.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StarvedLoopsTest {
    private static final int LOOPS = 2;

    private final Connections connections = new Connections(20);
    private final CompletableFuture<Answer> coreIsFree = new CompletableFuture<>();
    private final Semaphore starved = new Semaphore(0);
    private final BarePort port = new BarePort(LOOPS, connections, Endpoint.of("GET", "/", exchange -> {
        starved.release();
        exchange.answer(coreIsFree.join());
    }));

    @AfterEach
    void stop() throws IOException {
        coreIsFree.complete(Answer.json(List.of()));
        port.close();
    }

    @Test
    void connectionsWaitInTheKernelUntilTheLoopsCatchUp() throws IOException, InterruptedException {
        for (int loop = 0; loop < LOOPS; loop++) {
            request();
            starved.acquire();
        }

        for (int open = LOOPS; open < 180; open++) {
            port.connect();
        }
        eventually("the port stops accepting", () -> connections.open() >= 84);
        Socket last = request();
        assertThat(connections.open()).isEqualTo(84);

        coreIsFree.complete(Answer.json(List.of()));
        assertThat(Http.statusOn(last)).isEqualTo(200);
        eventually("the excess is shed", () -> connections.open() <= 20);
    }

    private Socket request() throws IOException {
        return BarePort.send(port.connect(), "GET", "/");
    }
}
