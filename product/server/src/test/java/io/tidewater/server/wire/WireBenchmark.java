package io.tidewater.server.wire;

import com.sun.management.ThreadMXBean;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.wire.Reply;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Measures what three nodes spend between their sockets and their loops. {@link WireLoad} makes the load in a process of its own, and
 * after each of its rounds this prints the CPU time and allocation of the nodes' threads, for each flush or each new job.
 *
 * <p>Arguments: a certificate for 127.0.0.1, its key, {@code flushes} or {@code connections}, the number of jobs, and that of rounds.
 */
final class WireBenchmark {
    private static final List<String> THREADS = List.of("vert.x", "handshake", "tidewater-client");

    private record Used(long nanos, long bytes) {
        Used plus(Used other) {
            return new Used(nanos + other.nanos, bytes + other.bytes);
        }
    }

    private WireBenchmark() {}

    public static void main(String[] args) throws IOException {
        List<BareNode> nodes = Stream.generate(() -> new BareNode(Path.of(args[0]), Path.of(args[1])))
                .limit(3)
                .toList();
        List<String> addresses = nodes.stream().map(BareNode::address).toList();
        Reply.Routes routes = routesOf(addresses);
        nodes.forEach(node -> node.serve(routes));

        String java = ProcessHandle.current().info().command().orElseThrow();
        var command = new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path")));
        command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-Xms512m", WireLoad.class.getName()));
        command.addAll(List.of(args[0], args[2], args[3], args[4]));
        command.addAll(addresses);
        Process jobs = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        Map<String, Used> before = used();
        for (String round : (Iterable<String>) jobs.inputReader().lines()::iterator) {
            Map<String, Used> after = used();
            long count = Long.parseLong(round.substring(0, round.indexOf(' ')));
            var line = new StringBuilder(round);
            for (String threads : THREADS) {
                Used now = after.get(threads);
                Used then = before.get(threads);
                line.append("; %s %.1f us, %d B"
                        .formatted(threads, (now.nanos - then.nanos) / 1e3 / count, (now.bytes - then.bytes) / count));
            }
            System.out.println(line);
            before = after;
        }
        System.exit(0);
    }

    private static Reply.Routes routesOf(List<String> addresses) {
        int shards = BareNode.SHARDS * addresses.size();
        var routes = new ArrayList<Route>();
        for (int i = 0; i < shards; i++) {
            long end = HashSpace.SIZE * (i + 1) / shards;
            routes.add(new Route("shard" + i, HashSpace.SIZE * i / shards, end, addresses.get(i % addresses.size())));
        }
        List<String> runs =
                addresses.stream().map(_ -> UUID.randomUUID().toString()).toList();
        return new Reply.Routes(routes, addresses, runs, UUID.randomUUID().toString());
    }

    private static Map<String, Used> used() {
        var bean = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Map<String, Used> used = new TreeMap<>();
        THREADS.forEach(threads -> used.put(threads, new Used(0, 0)));
        for (ThreadInfo thread : bean.dumpAllThreads(false, false, 0)) {
            long id = thread.getThreadId();
            var own = new Used(bean.getThreadCpuTime(id), bean.getThreadAllocatedBytes(id));
            used.replaceAll((threads, sum) -> thread.getThreadName().startsWith(threads) ? sum.plus(own) : sum);
        }
        return used;
    }
}
