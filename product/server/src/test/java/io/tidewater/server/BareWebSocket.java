package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A client's end of a WebSocket on a blocking socket, so that a test knows what has been sent and read. */
final class BareWebSocket {
    private static final int WHOLE_BINARY_MESSAGE = 0x82;
    private static final int MASKED = 0x80;
    private static final int TWO_BYTES_FOLLOW = 126;
    private static final byte[] MASK = {0x12, (byte) 0x9a, 0x5c, (byte) 0xe7};

    private final Socket socket;
    private final DataInputStream in;

    BareWebSocket(Http node, String path) {
        try {
            socket = node.open(
                    "GET " + path + " HTTP/1.1",
                    "Host: localhost",
                    "Connection: Upgrade",
                    "Upgrade: websocket",
                    "Sec-WebSocket-Version: 13",
                    "Sec-WebSocket-Key: AAECAwQFBgcICQoLDA0ODw==");
            assertThat(Http.statusOn(socket)).isEqualTo(101);
            socket.setSoTimeout(0);
            socket.setTcpNoDelay(true);
            in = new DataInputStream(socket.getInputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void send(byte[] message) {
        var frame = ByteBuffer.allocate(14 + message.length).put((byte) WHOLE_BINARY_MESSAGE);
        if (message.length < TWO_BYTES_FOLLOW) {
            frame.put((byte) (MASKED | message.length));
        } else if (message.length <= Character.MAX_VALUE) {
            frame.put((byte) (MASKED | TWO_BYTES_FOLLOW)).putChar((char) message.length);
        } else {
            frame.put((byte) (MASKED | (TWO_BYTES_FOLLOW + 1))).putLong(message.length);
        }
        frame.put(MASK);
        for (int i = 0; i < message.length; i++) {
            frame.put((byte) (message[i] ^ MASK[i % MASK.length]));
        }
        try {
            socket.getOutputStream().write(frame.array(), 0, frame.position());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The next message, or null once the connection has ended. A node's messages are under 64 KiB. */
    byte @Nullable [] receive() {
        try {
            if (in.readUnsignedByte() != WHOLE_BINARY_MESSAGE) {
                return null;
            }
            int length = in.readUnsignedByte();
            return in.readNBytes(length == TWO_BYTES_FOLLOW ? in.readUnsignedShort() : length);
        } catch (IOException _) {
            return null;
        }
    }

    void abort() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
