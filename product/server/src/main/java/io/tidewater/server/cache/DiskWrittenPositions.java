package io.tidewater.server.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidewater.core.port.WrittenPositions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One small file for each shard, in a folder for each cluster. Nothing waits for a write, and none is synced: a file that is old,
 * torn or missing only shows less. Thread-safe.
 */
public final class DiskWrittenPositions implements WrittenPositions, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWrittenPositions.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Pattern LINE =
            Pattern.compile("(\\S+) ((\\S+) (\\S+) (\\d+) (-?\\d+) (\\d+) (\\S+) (\\S+))\\n");

    private final ThreadPoolExecutor disk = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("landmarks").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final Map<String, WrittenPosition> unwritten = new ConcurrentHashMap<>();
    private final String clusterId;
    private final Path folder;
    private final String endpoints;
    private final CompletableFuture<List<Recalled>> recalled;

    /** @param endpoints one word that names where the store is reached */
    public DiskWrittenPositions(Path directory, String clusterId, String endpoints) {
        this.clusterId = clusterId;
        this.folder = directory.resolve(clusterId);
        this.endpoints = endpoints;
        this.recalled = CompletableFuture.supplyAsync(this::readAll, disk)
                .completeOnTimeout(List.of(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public List<Recalled> recalled() {
        return recalled.join();
    }

    @Override
    public void keep(WrittenPosition written) {
        if (unwritten.put(written.shard(), written) == null) {
            disk.execute(() -> write(Objects.requireNonNull(unwritten.remove(written.shard()))));
        }
    }

    @Override
    public void close() {
        disk.shutdown();
    }

    /** In place, since a file that was first emptied would stay so if the node died just then. */
    private void write(WrittenPosition last) {
        String fields = last.shard() + " " + last.key() + " " + last.position() + " " + last.writtenAtMillis() + " "
                + last.incarnation() + " " + last.origin() + " " + endpoints;
        try {
            if (!Files.isDirectory(folder)) {
                Files.createDirectories(folder);
            }
            Files.writeString(folder.resolve(last.shard()), checksumOf(fields) + " " + fields + "\n", CREATE, WRITE);
        } catch (IOException e) {
            LOG.debug("Cannot keep a written position", e);
        }
    }

    private List<Recalled> readAll() {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().map(this::read).flatMap(Optional::stream).toList();
        } catch (IOException | UncheckedIOException _) {
            return List.of();
        }
    }

    private Optional<Recalled> read(Path file) {
        try {
            Matcher line = LINE.matcher(Files.readString(file));
            if (!line.lookingAt() || !line.group(1).equals(checksumOf(line.group(2)))) {
                return Optional.empty();
            }
            var written = new WrittenPosition(
                    line.group(3),
                    line.group(4),
                    Long.parseLong(line.group(5)),
                    Long.parseLong(line.group(6)),
                    Long.parseLong(line.group(7)),
                    line.group(8));
            return Optional.of(new Recalled(written, !line.group(9).equals(endpoints)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private String checksumOf(String fields) {
        return UUID.nameUUIDFromBytes((clusterId + fields).getBytes(UTF_8)).toString();
    }
}
