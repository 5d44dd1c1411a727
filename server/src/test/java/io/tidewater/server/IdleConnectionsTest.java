package io.tidewater.server;

import static io.tidewater.server.BarePort.send;
import static io.tidewater.server.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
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
