package io.tidewater.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/** Stands before a store. The nodes' requests pass, and those by signed URL meet the fault that is set. */
final class StoreFront implements AutoCloseable {
    enum Fault {
        NONE,
        REFUSED,
        HUNG_UP,
        DAMAGED
    }

    final AtomicInteger signedRequests = new AtomicInteger();
    final AtomicLong signedBytes = new AtomicLong();

    /** By the number of the signed request, from 1. */
    volatile IntFunction<Fault> faults = _ -> Fault.NONE;

    /** Whether the ranges that nodes read are damaged too. */
    volatile boolean damagedForAll;

    private final ServerSocket port = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    private final URI store;

    StoreFront(String endpoint) throws IOException {
        store = URI.create(endpoint);
        Thread.startVirtualThread(this::accept);
    }

    String endpoint() {
        return "http://127.0.0.1:" + port.getLocalPort();
    }

    void reset() {
        faults = _ -> Fault.NONE;
        damagedForAll = false;
        signedRequests.set(0);
        signedBytes.set(0);
    }

    private void accept() {
        try {
            while (!port.isClosed()) {
                var line = new Line(port.accept(), new Socket(store.getHost(), store.getPort()));
                Thread.startVirtualThread(() -> line.carry(line.near, line.far));
                Thread.startVirtualThread(() -> line.carry(line.far, line.near));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private final class Line {
        /** Beyond a response's head, and beyond all that a read of a footer gets. */
        private static final int DAMAGED_BYTE = 100_000;

        final Socket near;
        final Socket far;
        private volatile boolean signed;
        private volatile boolean damaged;
        private final AtomicLong answered = new AtomicLong();

        Line(Socket near, Socket far) {
            this.near = near;
            this.far = far;
        }

        void carry(Socket from, Socket to) {
            try (from;
                    to) {
                to.setTcpNoDelay(true);
                var bytes = new byte[1 << 16];
                for (int read = from.getInputStream().read(bytes);
                        read >= 0;
                        read = from.getInputStream().read(bytes)) {
                    if (from.equals(far)) {
                        answer(bytes, read);
                    } else if (!admits(new String(bytes, 0, Math.min(read, 2048), ISO_8859_1))) {
                        return;
                    }
                    to.getOutputStream().write(bytes, 0, read);
                }
            } catch (IOException _) {
                // One end has hung up, and now the other knows.
            }
        }

        private boolean admits(String request) throws IOException {
            signed = request.contains("X-Amz-Signature=");
            Fault fault = signed ? faults.apply(signedRequests.incrementAndGet()) : Fault.NONE;
            damaged = fault == Fault.DAMAGED || (damagedForAll && request.contains(".parquet"));
            answered.set(0);
            if (fault == Fault.REFUSED) {
                near.getOutputStream()
                        .write("HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n".getBytes(ISO_8859_1));
            }
            return fault == Fault.NONE || fault == Fault.DAMAGED;
        }

        private void answer(byte[] bytes, int count) {
            long at = DAMAGED_BYTE - answered.getAndAdd(count);
            if (damaged && at >= 0 && at < count) {
                bytes[(int) at] ^= 1;
            }
            signedBytes.addAndGet(signed ? count : 0);
        }
    }

    @Override
    public void close() throws IOException {
        port.close();
    }
}
