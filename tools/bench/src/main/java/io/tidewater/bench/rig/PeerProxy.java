package io.tidewater.bench.rig;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;

/**
 * Stands at a node's advertised address, and holds back the bytes of connections between nodes while either end is cut
 * off. It knows a peer's connection by the {@code Tidewater-Node} header of its first request, so with TLS it opens each connection and
 * makes another to the node.
 */
final class PeerProxy implements AutoCloseable {
    private static final Pattern SENDER = Pattern.compile("(?im)^Tidewater-Node:[ \\t]*(\\S+)");
    private static final int MAX_HEAD_BYTES = 16_384;
    private static final int END_OF_HEAD = 0x0d0a0d0a;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private record Listener(ServerSocket socket, Thread acceptor) {}

    private final int port;
    private final int nodePort;
    private final Cuts cuts;
    private final Optional<SSLContext> tls;
    private Optional<Listener> listener = Optional.empty();

    PeerProxy(int port, int nodePort, Cuts cuts, Optional<SSLContext> tls) {
        this.port = port;
        this.nodePort = nodePort;
        this.cuts = cuts;
        this.tls = tls;
    }

    String address() {
        return (tls.isPresent() ? "https://" : "http://") + LOOPBACK.getHostAddress() + ":" + port;
    }

    synchronized void listen() {
        if (listener.isPresent()) {
            return;
        }
        try {
            ServerSocket socket =
                    tls.isPresent() ? tls.get().getServerSocketFactory().createServerSocket() : new ServerSocket();
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(LOOPBACK, port), 4096);
            listener = Optional.of(new Listener(socket, Thread.startVirtualThread(() -> accept(socket))));
        } catch (IOException e) {
            throw new UncheckedIOException("the proxy cannot listen at " + address(), e);
        }
    }

    /** Refuses connections until the next {@link #listen}, as a dead node's own port does. */
    @Override
    public synchronized void close() {
        try {
            if (listener.isPresent()) {
                listener.get().socket().close();
                // The port stays open until the thread has left its accept.
                listener.get().acceptor().join();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            listener = Optional.empty();
        }
    }

    private void accept(ServerSocket socket) {
        try {
            while (true) {
                Socket caller = socket.accept();
                Thread.startVirtualThread(() -> relay(caller));
            }
        } catch (IOException _) {
            // The listener was closed.
        }
    }

    private void relay(Socket caller) {
        try (caller;
                Socket node = tls.isPresent()
                        ? tls.get().getSocketFactory().createSocket(LOOPBACK, nodePort)
                        : new Socket(LOOPBACK, nodePort)) {
            caller.setTcpNoDelay(true);
            node.setTcpNoDelay(true);
            var requests = new BufferedInputStream(caller.getInputStream());
            Optional<String> sender = peekAtSender(requests);
            InputStream replies = node.getInputStream();
            Thread.startVirtualThread(() -> copy(replies, caller, sender));
            copy(requests, node, sender);
        } catch (IOException _) {
            // One end has gone, and closing both tells the other.
        }
    }

    private static Optional<String> peekAtSender(BufferedInputStream requests) throws IOException {
        requests.mark(MAX_HEAD_BYTES);
        byte[] head = new byte[MAX_HEAD_BYTES];
        int length = 0;
        for (int lastFour = 0, next; lastFour != END_OF_HEAD && length < head.length; lastFour = lastFour << 8 | next) {
            next = requests.read();
            if (next < 0) {
                break;
            }
            head[length++] = (byte) next;
        }
        requests.reset();
        Matcher header = SENDER.matcher(new String(head, 0, length, ISO_8859_1));
        return header.find() ? Optional.of(header.group(1)) : Optional.empty();
    }

    private void copy(InputStream from, Socket to, Optional<String> sender) {
        try (OutputStream out = to.getOutputStream()) {
            byte[] buffer = new byte[16_384];
            for (int length = from.read(buffer); length >= 0; length = from.read(buffer)) {
                if (sender.isPresent()) {
                    cuts.awaitPath(sender.get(), address());
                }
                out.write(buffer, 0, length);
            }
        } catch (IOException | InterruptedException _) {
            // As above: closing the stream has closed the other end.
        }
    }
}
