package io.tidewater.server;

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

    private final Thread thread;

    /** Plays once, in the background, when the cluster first has many tablets. */
    WarmUp(ServerSettings settings, Path directory, Node node) {
        thread = Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                do {
                    Thread.sleep(LOOK_AGAIN);
                } while (tabletsBehind(node) < LEAST_TABLETS);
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

    private static long tabletsBehind(Node node) {
        return node.handle(new Call.GetStatus()).join() instanceof Reply.Status status
                ? status.nodes().stream()
                        .flatMap(each -> each.shards().stream())
                        .mapToLong(NodeStatus.ShardStatus::tablets)
                        .sum()
                : 0;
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
