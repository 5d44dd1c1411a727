package io.tidewater.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client that gets WebSocket wrong is told so by a close frame. */
class BrokenWebSocketTest {
    private static final int CLOSE = 0x88;

    @Test
    void aFrameWithoutAMaskIsAProtocolError(@TempDir Path dir) throws IOException {
        assertThat(closeStatusAfter(dir, "820178")).isEqualTo(1002);
    }

    @Test
    void aTextMessageIsUnsupportedData(@TempDir Path dir) throws IOException {
        assertThat(closeStatusAfter(dir, "81810000000078")).isEqualTo(1003);
    }

    private static int closeStatusAfter(Path dir, String frameInHex) throws IOException {
        try (var cluster = new TestCluster(dir, Map.of())) {
            URI node = URI.create(cluster.startNode().address());
            try (var socket = new Socket(node.getHost(), node.getPort())) {
                socket.setSoTimeout(60_000);
                String upgrade = String.join(
                        "\r\n",
                        "GET /v1/connect HTTP/1.1",
                        "Host: " + node.getAuthority(),
                        "Connection: Upgrade",
                        "Upgrade: websocket",
                        "Sec-WebSocket-Version: 13",
                        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
                        "\r\n");
                socket.getOutputStream().write(upgrade.getBytes(US_ASCII));
                var in = new DataInputStream(socket.getInputStream());
                var head = new StringBuilder();
                while (head.indexOf("\r\n\r\n") < 0) {
                    head.append((char) in.readUnsignedByte());
                }
                socket.getOutputStream().write(HexFormat.of().parseHex(frameInHex));
                return closeStatusIn(in);
            }
        }
    }

    private static int closeStatusIn(DataInputStream in) throws IOException {
        while (true) {
            int kind = in.readUnsignedByte();
            int length = in.readUnsignedByte();
            byte[] body = in.readNBytes(length == 126 ? in.readUnsignedShort() : length);
            if (kind == CLOSE) {
                return ByteBuffer.wrap(body).getShort();
            }
        }
    }
}
