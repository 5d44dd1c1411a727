package io.tidewater.server;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.Tidewater;
import io.tidewater.core.node.Node;
import io.tidewater.server.access.Tokens;
import io.tidewater.server.settings.Options;
import io.tidewater.server.settings.ServerSettings;
import io.tidewater.server.threads.HeapPages;
import io.tidewater.server.threads.Priority;
import io.tidewater.server.threads.Seats;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays bursts of checkpoints against a scratch node in this process. A JVM's first checkpoints load classes on the event
 * loops, and throw away compiled code that appends share. A real burst has no time for that. See journal/decisions/speed/first-burst.md.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** A cluster with fewer can get no large burst, and its nodes are spared the cost. */
    private static final int LEAST_TABLETS = 1000;

    /** The JVM first considers optimizing a method at its 2,048th call. */
    private static final int BURSTS = 21;

    private static final Duration LOOK_AGAIN = Duration.ofSeconds(2);

    /** A node that is working off a backlog has short lulls too. */
    private static final int CALM_LOOKS = 5;

    private final Thread thread;

    /** Plays once, in the background, when the cluster first has many tablets. */
    WarmUp(ServerSettings settings, Path directory, Node node) {
        thread = Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                awaitTurn(() -> tabletsBehind(node), () -> isBehind(node), LOOK_AGAIN);
                LOG.info("Warming up, on a scratch node that has a store in memory");
                play(settings.find(Options.TOKENS_FILE), directory.resolve("warm-up"), BURSTS);
                Seats.deal("worker-");
                Seats.deal("handshake-");
                Priority.lowerOptimizingCompilerFurther();
                HeapPages.touch();
                LOG.info("Warmed up");
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                LOG.warn("The warm-up did not finish, so the first burst may be slow: {}", e.toString());
            }
        });
    }

    /** A node that starts with tablets has clients waiting, and the play would take much of its time from them. */
    static void awaitTurn(LongSupplier tablets, BooleanSupplier behind, Duration betweenLooks)
            throws InterruptedException {
        if (tablets.getAsLong() > 0) {
            for (int calm = 0; calm < CALM_LOOKS; calm = behind.getAsBoolean() ? 0 : calm + 1) {
                Thread.sleep(betweenLooks);
            }
        }
        do {
            Thread.sleep(betweenLooks);
        } while (tablets.getAsLong() < LEAST_TABLETS);
    }

    private static boolean isBehind(Node node) {
        return nodesSeenBy(node)
                .filter(each -> each.run().equals(node.run()))
                .anyMatch(self ->
                        self.lagging() || Stream.ofNullable(self.report()).anyMatch(NodeReport::flooded));
    }

    private static long tabletsBehind(Node node) {
        return nodesSeenBy(node)
                .flatMap(each -> each.shards().stream())
                .mapToLong(NodeStatus.ShardStatus::tablets)
                .sum();
    }

    private static Stream<NodeStatus> nodesSeenBy(Node node) {
        return node.handle(new Call.GetStatus()).join() instanceof Reply.Status status
                ? status.nodes().stream()
                : Stream.empty();
    }

    /** The scratch node listens on loopback, and admits only those whom the real one does. */
    static long play(Optional<Path> tokens, Path directory, int bursts) {
        var flags = new HashMap<>(Map.of(
                "listen", "127.0.0.1:0",
                "dir", directory.toString(),
                "shards", "4",
                "gather", "10ms",
                "pack-interval", "1s"));
        tokens.ifPresent(file -> flags.put("tokens-file", file.toString()));
        String token = tokens.map(Tokens::read).map(Tokens::nodeToken).orElse(null);
        try (NodeServer scratch = NodeServer.startInMemory(ServerSettings.resolve(flags, Map.of()))) {
            return new PracticeBursts(() -> Tidewater.builder(scratch.address())
                            .token(token)
                            .abandonWritersAtEnd()
                            .build())
                    .play(bursts);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
