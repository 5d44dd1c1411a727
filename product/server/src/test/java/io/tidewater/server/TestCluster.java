package io.tidewater.server;

import io.tidewater.blob.BlobServer;
import io.tidewater.blob.Profile;
import io.tidewater.server.settings.ServerSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;

/** Real nodes in this process, on real sockets, over a real blob service or the MinIO that scripts/test names. */
final class TestCluster implements AutoCloseable {
    private static final String MINIO_URL = System.getenv("TEST_MINIO_URL");
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    static {
        System.setProperty("aws.accessKeyId", "acceptance");
        System.setProperty("aws.secretAccessKey", "not-a-secret");
    }

    final String store = "s3://lake/" + UUID.randomUUID();

    private final Path dir;
    private final Map<String, String> settings;
    private final BlobServer blob;
    private final List<NodeServer> nodes = new ArrayList<>();

    TestCluster(Path dir, Map<String, String> settings) throws IOException {
        this.dir = dir;
        this.settings = settings;
        this.blob = MINIO_URL != null
                ? null
                : BlobServer.start(
                        dir.resolve("blob"),
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        Profile.NONE,
                        null);
    }

    NodeServer startNode() {
        return startNode(Map.of());
    }

    NodeServer startNode(Map<String, String> own) {
        var flags = new HashMap<>(Map.of(
                "store", store,
                "endpoint", endpoint(),
                "listen", "127.0.0.1:0",
                "dir", dir.resolve("node-" + nodes.size()).toString(),
                "shards", "4",
                "shards-per-node", "0",
                "gather", "5ms"));
        // A table falls due at any point of the merge age, and tests assert which rows are unmerged.
        flags.put("merge-age", "100000h");
        flags.putAll(settings);
        flags.putAll(own);
        nodes.add(NodeServer.start(ServerSettings.resolve(flags, Map.of())));
        return nodes.getLast();
    }

    String endpoint() {
        return blob == null ? MINIO_URL : blob.endpoint().toString();
    }

    /** Waits until the node that {@code http} talks to sees this many nodes, which all have shards and keep them. */
    static void awaitSettled(Http http, int count) {
        eventually(count + " nodes share the shards", () -> {
            var status = http.get("/v1/status").json();
            return status.path("settled").asBoolean()
                    && status.path("nodes").size() == count
                    && status.path("nodes")
                            .valueStream()
                            .noneMatch(node -> node.path("shards").isEmpty());
        });
    }

    static void eventually(String what, Callable<Boolean> condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        try {
            while (!condition.call()) {
                if (System.nanoTime() - deadline > 0) {
                    throw new AssertionError("gave up waiting until " + what);
                }
                Thread.sleep(25);
            }
        } catch (Exception e) {
            throw new AssertionError("failed while waiting until " + what, e);
        }
    }

    @Override
    public void close() throws IOException {
        nodes.forEach(NodeServer::close);
        if (blob != null) {
            blob.close();
        }
    }
}
