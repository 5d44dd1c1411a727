package io.tidewater.server;

import io.tidewater.client.Tidewater;
import io.tidewater.server.settings.ServerSettings;
import io.tidewater.store.MemoryBucket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A throwaway cluster inside this process, for the warm-up. Its nodes listen on loopback, keep their store in memory, and
 * admit only a token that was made for them. Thread-safe.
 */
final class ScratchCluster implements AutoCloseable {
    private final Path directory;
    private final MemoryBucket bucket = new MemoryBucket();
    private final String token = UUID.randomUUID().toString();
    private final @Nullable Path certificate;
    private final List<NodeServer> nodes = new CopyOnWriteArrayList<>();
    private final Map<String, String> flags = new HashMap<>(Map.of(
            "listen", "127.0.0.1:0",
            "shards", "4",
            "shards-per-node", "2",
            "gather", "10ms",
            "pack-interval", "1s",
            "drain-timeout", "2s"));

    /** Starts no node yet. */
    ScratchCluster(Path directory, boolean tls) {
        this.directory = directory;
        try {
            Files.setPosixFilePermissions(
                    Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
            give("tokens-file", "node * " + UUID.randomUUID() + "\nadmin * " + token + "\n");
            if (tls) {
                var made = ScratchCertificate.make();
                give("tls-key", made.key());
                give("tls-cert", made.certificate());
                certificate = give("tls-ca", made.certificate());
            } else {
                certificate = null;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path give(String setting, String text) throws IOException {
        Path file = Files.writeString(directory.resolve(setting), text);
        flags.put(setting, file.toString());
        return file;
    }

    /** Blocks until the node has joined. It is then handed its share of the shards. */
    void addNode() {
        var own = new HashMap<>(flags);
        own.put("dir", directory.resolve("node-" + nodes.size()).toString());
        nodes.add(NodeServer.startInMemory(ServerSettings.resolve(own, Map.of()), bucket));
    }

    /** A new client. Successive numbers give clients that connect to the nodes in turn. */
    Tidewater connect(int number) {
        return Tidewater.builder(nodes.get(number % nodes.size()).address())
                .token(token)
                .caFile(certificate)
                .abandonWritersAtEnd()
                .build();
    }

    /** Stops the nodes one after another, so each but the last hands its shards over. */
    @Override
    public void close() {
        nodes.forEach(NodeServer::close);
    }
}
