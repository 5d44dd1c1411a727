package io.tidewater.blob;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves loopback ports for processes that will bind them a moment later, and again after each restart.
 *
 * <p>The TCP port must stay free for that process, so the reservation is the UDP port of the same number. No other
 * caller, in this process or another, is given the number until this process ends.
 */
public final class Ports {
    // Below the range from which systems draw the ports of outgoing connections, so that no client takes the port of
    // a node that is down.
    private static final int HIGHEST = Math.clamp(firstOutgoingPort(), 16_000, 32_000);
    private static final int LOWEST = HIGHEST - 12_000;

    /** A socket that nothing refers to is closed by the collector. */
    private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

    private Ports() {}

    public static List<Integer> free(int count) {
        int size = HIGHEST - LOWEST;
        List<Integer> ports = ThreadLocalRandom.current()
                .ints(size, LOWEST, HIGHEST)
                .filter(port -> reserve(port) && isFree(port))
                .limit(count)
                .boxed()
                .toList();
        if (ports.size() < count) {
            throw new IllegalStateException("too few ports are free between %d and %d".formatted(LOWEST, HIGHEST));
        }
        return ports;
    }

    public static int free() {
        return free(1).getFirst();
    }

    public static boolean isFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean reserve(int port) {
        try {
            return RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        } catch (SocketException _) {
            return false;
        }
    }

    private static int firstOutgoingPort() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .getFirst();
            return Integer.parseInt(range.split("\\s", 2)[0]);
        } catch (IOException _) {
            return Integer.MAX_VALUE; // Other systems start at 49,152.
        }
    }
}
