package io.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.net.SocketException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class SocketFailuresTest {
    @Test
    void onlyAFaultOfTheNodesOwnIsAWarning() {
        var logged = new ByteArrayOutputStream();
        PrintStream usual = System.err;
        System.setErr(new PrintStream(logged, true, UTF_8));
        try {
            SocketFailures.log(new SocketException("theirs"));
            SocketFailures.log(new DecoderException(new SSLHandshakeException("theirs")));
            SocketFailures.log(new CorruptedWebSocketFrameException(WebSocketCloseStatus.PROTOCOL_ERROR, "theirs"));
            SocketFailures.log(new NumberFormatException("theirs"));
            SocketFailures.log(new TidewaterException(ErrorCode.BAD_REQUEST, "theirs"));
            SocketFailures.log(new NullPointerException("our null"));
            SocketFailures.log(new DecoderException(new IndexOutOfBoundsException("our index")));
        } finally {
            System.setErr(usual);
        }

        assertThat(logged.toString(UTF_8))
                .contains("WARN", "our null", "our index")
                .doesNotContain("theirs");
    }
}
