package io.tidewater.blob.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidewater.blob.disk.Committer.Change;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sorted map from keys to bytes in one directory. Writes block until they would survive a power loss. Keys never
 * become file names. Thread-safe.
 */
public final class ObjectDisk implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ObjectDisk.class);
    private static final long CLEANING_INTERVAL_SECONDS = 5;
    /** Small enough that copying adds only a few milliseconds to the writes that share its sync. */
    private static final long BYTES_PER_COPY = 1 << 20;

    private final FileChannel lock;
    private final Index index;
    private final DataFiles files;
    private final Committer committer;
    private final ScheduledExecutorService cleaner = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("blob-clean").factory());

    public ObjectDisk(Path directory) throws IOException {
        this(directory, true);
    }

    /** @param synced without it, writes return sooner, and a power loss may leave the directory unreadable */
    public ObjectDisk(Path directory, boolean synced) throws IOException {
        lock = FileChannel.open(Directories.create(directory).resolve("lock"), CREATE, WRITE);
        try {
            if (!tryLock()) {
                throw new IOException("another blob service is using " + directory);
            }
            index = new Index(directory.resolve("index"), synced);
            files = new DataFiles(directory.resolve("data"), index.objects().values(), synced);
        } catch (IOException e) {
            lock.close();
            throw e;
        }
        committer = new Committer(index, files);
        cleaner.scheduleWithFixedDelay(
                this::clean, CLEANING_INTERVAL_SECONDS, CLEANING_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** A live, read-only view. */
    public NavigableMap<String, StoredObject> objects() {
        return index.objects();
    }

    public Content receive(InputStream body) throws IOException {
        return files.receive(body, true);
    }

    /** The same without an MD5, which costs more than all else that is done to a byte. */
    public Content receiveUnhashed(InputStream body) throws IOException {
        return files.receive(body, false);
    }

    /** Stores the content if the condition holds for the key's present object, and says whether it did. */
    public boolean put(String key, Content content, Predicate<Optional<StoredObject>> condition) throws IOException {
        return committer.commit(List.of(new Change(key, condition, content, System.currentTimeMillis())));
    }

    public void delete(Collection<String> keys) throws IOException {
        committer.commit(keys.stream()
                .map(key -> new Change(key, Optional::isPresent, null, 0))
                .toList());
    }

    /** Throws {@link java.nio.file.NoSuchFileException} if the object has been replaced or moved since its look-up. */
    public InputStream read(StoredObject object, long from, long length) throws IOException {
        return files.read(object, from, length);
    }

    public long liveBytes() {
        return files.liveBytes();
    }

    public long diskBytes() {
        return files.diskBytes();
    }

    /** Gives back the space of deleted objects. */
    synchronized void clean() {
        try {
            Set<Long> sparse = files.sweep();
            if (!sparse.isEmpty()) {
                copyOutOf(sparse);
            }
            index.compactIfWorthwhile();
        } catch (IOException e) {
            LOG.warn("Cannot free disk space now: {}", e.toString());
        }
    }

    private void copyOutOf(Set<Long> sparse) throws IOException {
        List<Change> copies = new ArrayList<>();
        List<Content> written = new ArrayList<>();
        long bytes = 0;
        try {
            for (var entry : objects().entrySet()) {
                StoredObject object = entry.getValue();
                if (!sparse.contains(object.file())) {
                    continue;
                }
                try (var in = read(object, 0, object.length())) {
                    written.add(files.append(in.readAllBytes(), Math.toIntExact(object.length()), object.tag()));
                }
                copies.add(new Change(
                        entry.getKey(), Optional.of(object)::equals, written.getLast(), object.modifiedMillis()));
                bytes += object.length();
                if (bytes >= BYTES_PER_COPY) {
                    committer.commit(List.copyOf(copies));
                    copies.clear();
                    bytes = 0;
                }
            }
            committer.commit(copies);
        } finally {
            written.forEach(Content::close);
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        cleaner.close();
        committer.close();
        try (lock;
                index) {
            files.close();
        }
    }
}
