package io.tidewater.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;

/** Carries a node's connections to any store, until it is cut. From then on it swallows what it is sent. */
final class StoreLine implements AutoCloseable {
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
                if (!cut) {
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
