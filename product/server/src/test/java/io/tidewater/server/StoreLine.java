package io.tidewater.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Carries a node's connections to any store, until it is cut. From then on it swallows what it is sent. */
final class StoreLine implements AutoCloseable {
    private static final String NO_SUCH_KEY = "<Error><Code>NoSuchKey</Code></Error>";
    private static final String NOT_FOUND =
            "HTTP/1.1 404 Not Found\r\nContent-Length: " + NO_SUCH_KEY.length() + "\r\n\r\n" + NO_SUCH_KEY;

    private final Set<String> hidden = ConcurrentHashMap.newKeySet();
    private final ServerSocket port = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    private final URI store;
    private volatile boolean cut;

    StoreLine(String endpoint) throws IOException {
        store = URI.create(endpoint);
        Thread.startVirtualThread(this::accept);
    }

    String endpoint() {
        return "http://127.0.0.1:" + port.getLocalPort();
    }

    void setCut(boolean value) {
        cut = value;
    }

    /** The next read of a key with this ending finds nothing. */
    void hideOnce(String ending) {
        hidden.add(ending);
    }

    private boolean hides(byte[] bytes, int length) {
        return hidden.removeIf(ending ->
                new String(bytes, 0, length, ISO_8859_1).matches("(?s)GET \\S*" + Pattern.quote(ending) + " .*"));
    }

    private void accept() {
        try {
            while (!port.isClosed()) {
                Socket near = port.accept();
                var far = new Socket(store.getHost(), store.getPort());
                Thread.startVirtualThread(() -> carry(near, far));
                Thread.startVirtualThread(() -> carry(far, near));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private void carry(Socket from, Socket to) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            var bytes = new byte[1 << 16];
            for (int read = from.getInputStream().read(bytes);
                    read >= 0;
                    read = from.getInputStream().read(bytes)) {
                if (hides(bytes, read)) {
                    from.getOutputStream().write(NOT_FOUND.getBytes(ISO_8859_1));
                } else if (!cut) {
                    to.getOutputStream().write(bytes, 0, read);
                }
            }
        } catch (IOException _) {
            // One end has hung up, and now the other knows.
        }
    }

    @Override
    public void close() throws IOException {
        port.close();
    }
}
