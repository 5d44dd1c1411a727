package io.tidewater.bench.rig;

import io.tidewater.bench.workload.Fault.Details.Link;
import io.tidewater.cluster.Member;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Relays that stand between some nodes and some buckets, so that a fault can impair those links. Thread-safe. */
public final class StoreLinks implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    /** Small, so that a sender feels the link's rate as it would on a real one. */
    private static final int BUFFER_BYTES = 64 << 10;

    private final List<Relay> relays = new ArrayList<>();
    private final AtomicLong open = new AtomicLong();
    private final AtomicLong opened = new AtomicLong();
    private final AtomicLong uploadedBytes = new AtomicLong();

    /** Of all relays together: their connections now and so far, and what they have carried to the store. */
    public record Counts(long open, long opened, long uploadedBytes) {}

    public Counts counts() {
        return new Counts(open.get(), opened.get(), uploadedBytes.get());
    }

    /** Before the node starts, leads its requests for the chosen buckets through relays. */
    synchronized void interpose(int index, Member node, int buckets, IntPredicate chosen) {
        if (IntStream.range(0, buckets).noneMatch(chosen)) {
            return;
        }
        URI store = URI.create(node.setting("endpoint"));
        node.set(
                "endpoint",
                IntStream.range(0, buckets)
                        .map(bucket -> chosen.test(bucket) ? listen(index, bucket, store.getPort()) : store.getPort())
                        .mapToObj(port -> store.getScheme() + "://" + store.getHost() + ":" + port)
                        .collect(Collectors.joining(",")));
    }

    /** Gives what heals the links again, or nothing if one of them is impaired already. */
    synchronized Optional<Runnable> impair(List<Integer> nodes, Link link) {
        List<Relay> hit = relays.stream()
                .filter(relay -> nodes.contains(relay.node) && link.leadsTo(relay.bucket))
                .toList();
        if (hit.stream().anyMatch(relay -> relay.up != null)) {
            return Optional.empty();
        }
        var up = new Impairment(link);
        var down = new Impairment(link);
        hit.forEach(relay -> relay.suffer(up, down));
        return Optional.of(() -> {
            hit.forEach(relay -> relay.suffer(null, null));
            up.end();
            down.end();
        });
    }

    @Override
    public synchronized void close() {
        try {
            for (Relay relay : relays) {
                relay.listener.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int listen(int node, int bucket, int storePort) {
        try {
            var listener = new ServerSocket();
            listener.setReceiveBufferSize(BUFFER_BYTES);
            listener.bind(new InetSocketAddress(LOOPBACK, 0), 4096);
            relays.add(new Relay(node, bucket, listener, storePort));
            Thread.startVirtualThread(relays.getLast()::accept);
            return listener.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Relay {
        final int node;
        final int bucket;
        final ServerSocket listener;
        final int storePort;
        volatile @Nullable Impairment up;
        volatile @Nullable Impairment down;

        Relay(int node, int bucket, ServerSocket listener, int storePort) {
            this.node = node;
            this.bucket = bucket;
            this.listener = listener;
            this.storePort = storePort;
        }

        void suffer(@Nullable Impairment upwards, @Nullable Impairment downwards) {
            down = downwards;
            up = upwards;
        }

        void accept() {
            try {
                while (true) {
                    Socket caller = listener.accept();
                    Thread.startVirtualThread(() -> join(caller));
                }
            } catch (IOException _) {
                // The listener was closed.
            }
        }

        private void join(Socket caller) {
            open.incrementAndGet();
            opened.incrementAndGet();
            try (caller;
                    var store = new Socket(LOOPBACK, storePort)) {
                caller.setTcpNoDelay(true);
                store.setTcpNoDelay(true);
                Thread.startVirtualThread(() -> carry(store, caller, false));
                carry(caller, store, true);
            } catch (IOException _) {
                // One end has gone, and closing both tells the other.
            } finally {
                open.decrementAndGet();
            }
        }

        private void carry(Socket from, Socket to, boolean upwards) {
            try (OutputStream out = to.getOutputStream()) {
                InputStream in = from.getInputStream();
                byte[] buffer = new byte[BUFFER_BYTES];
                long lastNanos = System.nanoTime() - Impairment.MESSAGE_GAP_NANOS;
                for (int length;
                        (length = in.read(buffer, 0, up == null ? buffer.length : Impairment.PIECE_BYTES)) >= 0; ) {
                    Impairment impairment = upwards ? up : down;
                    if (impairment != null) {
                        impairment.holdUp(length, System.nanoTime() - lastNanos);
                    }
                    uploadedBytes.addAndGet(upwards ? length : 0);
                    out.write(buffer, 0, length);
                    lastNanos = System.nanoTime();
                }
            } catch (IOException | InterruptedException _) {
                // As above: closing the stream has closed the other end.
            }
        }
    }
}
