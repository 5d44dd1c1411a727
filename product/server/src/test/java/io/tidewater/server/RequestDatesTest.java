package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request that waits within the node, or for its own body, keeps the date at which it began to arrive. */
@Timeout(60)
class RequestDatesTest {
    private static final String HEAD = "POST /rows HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n";
    private static final String WHOLE = HEAD + "x";

    private final BlockingQueue<Exchange> handed = new LinkedBlockingQueue<>();

    @AutoClose
    final BarePort port = new BarePort(1, new Connections(10), Endpoint.of("POST", "/rows", handed::add));

    @Test
    void aRequestIsDatedByItsHeadersAndTheNextOneAfresh() throws Exception {
        Socket socket = port.connect();
        write(socket, HEAD);
        awaitHeads(1);

        port.headsRead.set(100);
        write(socket, "x");

        assertThat(answerNext()).isOne();
        assertThat(socket.getInputStream().read()).isNotNegative();
        write(socket, WHOLE);
        assertThat(answerNext()).isEqualTo(101);
    }

    @Test
    void pipelinedRequestsAreAsOldAsTheFirstThatWaitedAndARefusalEndsTheirConnection() throws Exception {
        Socket socket = port.connect();
        write(socket, WHOLE + WHOLE);
        awaitHeads(2);

        port.headsRead.set(100);
        write(socket, WHOLE);

        assertThat(answerNext()).isOne();
        assertThat(answerNext()).isEqualTo(2);
        Exchange last = handed.take();
        assertThat(last.arrival().ownMillis()).isEqualTo(2);
        last.fail(new TidewaterException(ErrorCode.COMMIT_FORGOTTEN, "held up"));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("410", "held up");
    }

    private long answerNext() throws InterruptedException {
        Exchange exchange = handed.take();
        exchange.answer(Answer.json("done"));
        return exchange.arrival().ownMillis();
    }

    private void awaitHeads(int heads) throws InterruptedException {
        while (port.headsRead.get() < heads) {
            Thread.sleep(5);
        }
    }

    private static void write(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }
}
