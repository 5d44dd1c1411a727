package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.connection.PostDates;
import io.tidewater.core.memory.Budget;
import io.tidewater.server.access.Gate;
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
import java.util.concurrent.atomic.AtomicLong;

/** A node's port with no node behind it, and the sockets that a test has opened to it. */
final class BarePort implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    /** It also serves as the clock by which requests are dated. */
    final AtomicLong headsRead = new AtomicLong();

    private final HttpListener listener;
    private final List<Socket> sockets = new ArrayList<>();

    BarePort(int loops, Connections connections, Endpoint... endpoints) {
        this(loops, connections, Gate.forLoopback("http://localhost"), endpoints);
    }

    BarePort(int loops, Connections connections, Gate gate, Endpoint... endpoints) {
        listener = new HttpListener(new InetSocketAddress(LOOPBACK, 0), null, loops, connections);
        listener.serve(new Dispatch(
                List.of(endpoints),
                gate,
                new Budget(1 << 20, 100),
                () -> new PostDates.Moment(headsRead.incrementAndGet(), null)));
    }

    Socket connect() throws IOException {
        var socket = new Socket(LOOPBACK, listener.port());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        return socket;
    }

    /** Sends the request, and leaves its answer unread. */
    static Socket send(Socket socket, String method, String path) throws IOException {
        socket.getOutputStream().write((method + " " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));
        return socket;
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        listener.close();
    }
}
