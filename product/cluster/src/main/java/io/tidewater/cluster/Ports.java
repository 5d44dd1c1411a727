package io.tidewater.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports for processes that will bind them a moment later, and again after each restart. */
public final class Ports {
    // Below the range from which systems draw the ports of outgoing connections, so that no client takes the port of
    // a node that is down.
    private static final int HIGHEST = Math.clamp(firstOutgoingPort(), 16_000, 32_000);
    private static final int LOWEST = HIGHEST - 12_000;

    private Ports() {}

    public static List<Integer> free(int count) {
        return ThreadLocalRandom.current()
                .ints(HIGHEST - LOWEST, LOWEST, HIGHEST)
                .distinct()
                .filter(Ports::isFree)
                .limit(count)
                .boxed()
                .toList();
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

    static boolean isFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
