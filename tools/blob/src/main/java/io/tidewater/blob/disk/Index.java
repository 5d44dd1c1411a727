package io.tidewater.blob.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Every key and its object, in memory and in order. On disk it is the newest snapshot N, followed by the journals
 * numbered from N. A change is visible only once it is durable.
 */
final class Index implements AutoCloseable {
    private static final String JOURNAL = ".journal";
    private static final String SNAPSHOT = ".snapshot";
    private static final int CHANGES_PER_SNAPSHOT_FRAME = 4096;
    private static final int SPARE_CHANGES = 10_000;

    private final Path directory;
    private final boolean synced;
    private final NavigableMap<String, StoredObject> objects = new ConcurrentSkipListMap<>(KeyOrder::compare);
    private long journalNumber;
    private FileChannel journal;
    private long journalBytes;
    private long changesOnDisk;

    Index(Path directory, boolean synced) throws IOException {
        this.synced = synced;
        this.directory = Directories.create(directory);
        List<Long> snapshots = Directories.numbered(directory, SNAPSHOT);
        if (!snapshots.isEmpty()) {
            journalNumber = snapshots.getLast();
            replayWhole(path(journalNumber, SNAPSHOT));
        }
        for (; Files.exists(path(journalNumber + 1, JOURNAL)); journalNumber++) {
            replayWhole(path(journalNumber, JOURNAL));
        }
        journal = openJournal(journalNumber);
        try {
            journalBytes = replay(path(journalNumber, JOURNAL));
            // After a mere crash, what was just replayed may still be only in the page cache.
            journal.truncate(journalBytes).force(false);
        } catch (IOException e) {
            journal.close();
            throw e;
        }
    }

    NavigableMap<String, StoredObject> objects() {
        return Collections.unmodifiableNavigableMap(objects);
    }

    synchronized void commit(Map<String, Optional<StoredObject>> changes) throws IOException {
        byte[] frame = IndexFrames.encode(changes);
        try {
            Channels.newOutputStream(journal.position(journalBytes)).write(frame);
            if (synced) {
                journal.force(false);
            }
        } catch (IOException e) {
            journal.truncate(journalBytes).force(false); // A full disk must not leave half a frame before the next.
            throw e;
        }
        journalBytes += frame.length;
        changesOnDisk += changes.size();
        changes.forEach(
                (key, object) -> object.ifPresentOrElse(held -> objects.put(key, held), () -> objects.remove(key)));
    }

    /**
     * Replaces the files by a snapshot once most of them is history. Commits go on meanwhile into a new journal. The
     * snapshot may catch some of them, which is harmless, because replaying a change twice gives the same result.
     */
    void compactIfWorthwhile() throws IOException {
        long number;
        synchronized (this) {
            if (changesOnDisk < 2L * objects.size() + SPARE_CHANGES) {
                return;
            }
            FileChannel next = openJournal(journalNumber + 1);
            journal.close();
            journal = next;
            journalBytes = 0;
            changesOnDisk = objects.size();
            number = ++journalNumber;
        }
        Path draft = directory.resolve("draft");
        writeSnapshot(draft);
        Files.move(draft, path(number, SNAPSHOT), ATOMIC_MOVE);
        Directories.sync(directory);
        for (String suffix : List.of(SNAPSHOT, JOURNAL)) {
            for (long older : Directories.numbered(directory, suffix)) {
                if (older < number) {
                    Files.delete(path(older, suffix));
                }
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        journal.close();
    }

    private void writeSnapshot(Path file) throws IOException {
        try (var channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE)) {
            var out = Channels.newOutputStream(channel);
            Map<String, Optional<StoredObject>> frame = new LinkedHashMap<>();
            for (var entry : objects.entrySet()) {
                frame.put(entry.getKey(), Optional.of(entry.getValue()));
                if (frame.size() == CHANGES_PER_SNAPSHOT_FRAME) {
                    out.write(IndexFrames.encode(frame));
                    frame.clear();
                }
            }
            out.write(IndexFrames.encode(frame));
            channel.force(false);
        }
    }

    private void replayWhole(Path file) throws IOException {
        long wholeBytes = replay(file);
        if (wholeBytes != Files.size(file)) {
            throw IndexFrames.damaged(file, wholeBytes);
        }
    }

    private long replay(Path file) throws IOException {
        var replayed = IndexFrames.replay(file, objects);
        changesOnDisk += replayed.changes();
        return replayed.bytes();
    }

    private FileChannel openJournal(long number) throws IOException {
        var channel = FileChannel.open(path(number, JOURNAL), CREATE, WRITE);
        Directories.sync(directory);
        return channel;
    }

    private Path path(long number, String suffix) {
        return directory.resolve(number + suffix);
    }
}
