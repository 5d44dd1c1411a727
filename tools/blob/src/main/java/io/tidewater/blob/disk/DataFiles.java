package io.tidewater.blob.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The files that hold objects' bytes, and how much of each is still in use. Small objects are appended to a segment;
 * a large one has a file to itself. Several segments are open, so that callers copy side by side. Thread-safe.
 */
final class DataFiles implements AutoCloseable {
    private static final int LARGE_BYTES = 1 << 20;
    /** The JDK copies each write to native memory, and beyond this size that is mapped afresh every time. */
    private static final int WRITE_BYTES = 64 << 10;

    private static final int MOST_IDLE_BUFFERS = 16;
    private static final long SEGMENT_BYTES = 32 << 20;
    private static final String SUFFIX = ".data";
    /** Most short-lived objects die within this many sweeps, and copying them first would be wasted work. */
    private static final int SWEEPS_BEFORE_COPYING = 3;

    private final Path directory;
    private final boolean synced;
    private final Map<Long, Usage> usage = new ConcurrentHashMap<>();
    private final AtomicLong lastFile = new AtomicLong();
    /** The open segments that nobody is writing to, the last used first. */
    private final Deque<Segment> idle = new ConcurrentLinkedDeque<>();

    private final Deque<byte[]> buffers = new ConcurrentLinkedDeque<>();
    private final Set<Segment> unsynced = ConcurrentHashMap.newKeySet();

    private static final class Usage {
        final AtomicLong bytes = new AtomicLong();
        final AtomicLong liveBytes = new AtomicLong();
        volatile boolean growing = true;
        int sweepsSparse;
    }

    /** Not a channel, which one caller's interrupt would close for all. */
    private record Segment(long file, RandomAccessFile out, Usage usage) {
        synchronized void force() throws IOException {
            if (usage.growing) {
                out.getFD().sync();
            }
        }

        synchronized void end(boolean forced) throws IOException {
            if (forced) {
                force();
            }
            usage.growing = false;
            out.close();
        }
    }

    DataFiles(Path directory, Collection<StoredObject> live, boolean synced) throws IOException {
        this.synced = synced;
        this.directory = Directories.create(directory);
        for (long file : Directories.numbered(directory, SUFFIX)) {
            var found = new Usage();
            found.bytes.set(Files.size(path(file)));
            found.growing = false;
            usage.put(file, found);
            lastFile.set(file);
        }
        for (StoredObject object : live) {
            lastFile.accumulateAndGet(object.file(), Math::max);
            addLive(object, object.length());
        }
    }

    /** Reads the stream to its end, on the caller's thread. */
    Content receive(InputStream body, boolean withMd5) throws IOException {
        var hashed = new DigestInputStream(body, newMd5());
        if (!withMd5) {
            hashed.on(false);
            hashed.getMessageDigest()
                    .update(ByteBuffer.allocate(8)
                            .putLong(0, ThreadLocalRandom.current().nextLong()));
        }
        byte[] head = Objects.requireNonNullElseGet(buffers.pollFirst(), () -> new byte[LARGE_BYTES]);
        try {
            int length = hashed.readNBytes(head, 0, LARGE_BYTES);
            return length < LARGE_BYTES ? append(head, length, hex(hashed)) : receiveLarge(head, hashed);
        } finally {
            if (buffers.size() < MOST_IDLE_BUFFERS) {
                buffers.addFirst(head);
            }
        }
    }

    private Content receiveLarge(byte[] head, DigestInputStream hashed) throws IOException {
        long file = lastFile.incrementAndGet();
        try (var channel = FileChannel.open(path(file), CREATE_NEW, WRITE)) {
            var out = Channels.newOutputStream(channel);
            for (int filled = head.length; filled > 0; filled = hashed.readNBytes(head, 0, head.length)) {
                out.write(head, 0, filled);
            }
            if (synced) {
                channel.force(false);
                Directories.sync(directory);
            }
            var whole = new Usage();
            whole.bytes.set(channel.size());
            whole.liveBytes.set(channel.size());
            whole.growing = false;
            usage.put(file, whole);
            return new Content(this, file, 0, channel.size(), hex(hashed));
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(path(file));
            throw e;
        }
    }

    /** Adds the bytes to a segment that no other caller is writing to. */
    Content append(byte[] bytes, int length, String tag) throws IOException {
        Segment free = idle.pollFirst();
        Segment segment = free == null ? newSegment() : free;
        long offset = segment.usage().bytes.get();
        boolean reusable = false;
        try {
            for (int at = 0; at < length; at += WRITE_BYTES) {
                segment.out().write(bytes, at, Math.min(WRITE_BYTES, length - at));
            }
            segment.usage().liveBytes.addAndGet(length);
            reusable = segment.usage().bytes.addAndGet(length) < SEGMENT_BYTES;
            if (synced) {
                unsynced.add(segment);
            }
            return new Content(this, segment.file(), offset, length, tag);
        } finally {
            if (reusable) {
                idle.addFirst(segment);
            } else {
                segment.end(synced);
            }
        }
    }

    /** Keeps the content for a key: it is durable after {@link #sync}, and in use until {@link #release}. */
    StoredObject place(Content content, long modifiedMillis) {
        StoredObject object = content.storedAt(modifiedMillis);
        addLive(object, object.length());
        return object;
    }

    /** Only the committing thread calls this. */
    void sync() throws IOException {
        for (Segment segment : List.copyOf(unsynced)) {
            unsynced.remove(segment);
            try {
                segment.force();
            } catch (IOException e) {
                unsynced.add(segment); // It may hold the bytes of later groups too.
                throw e;
            }
        }
    }

    void release(StoredObject object) {
        addLive(object, -object.length());
    }

    /** The stream goes on working if the file is deleted meanwhile. */
    InputStream read(StoredObject object, long from, long length) throws IOException {
        if (length == 0) {
            return InputStream.nullInputStream(); // An empty object keeps no file alive.
        }
        var channel = FileChannel.open(path(object.file())).position(object.offset() + from);
        return new ExactInputStream(Channels.newInputStream(channel), length);
    }

    /** Deletes the files that nothing uses, and gives those that are worth emptying: over half of each is dead. */
    Set<Long> sweep() throws IOException {
        Set<Long> sparse = new HashSet<>();
        for (var entry : Map.copyOf(usage).entrySet()) {
            Usage file = entry.getValue();
            if (file.growing) {
                continue;
            }
            if (file.liveBytes.get() == 0) {
                Files.deleteIfExists(path(entry.getKey()));
                usage.remove(entry.getKey());
            } else if (file.liveBytes.get() * 2 < file.bytes.get() && ++file.sweepsSparse > SWEEPS_BEFORE_COPYING) {
                sparse.add(entry.getKey());
            }
        }
        return sparse;
    }

    long liveBytes() {
        return usage.values().stream().mapToLong(file -> file.liveBytes.get()).sum();
    }

    long diskBytes() {
        return usage.values().stream().mapToLong(file -> file.bytes.get()).sum();
    }

    @Override
    public void close() throws IOException {
        for (Segment segment = idle.poll(); segment != null; segment = idle.poll()) {
            segment.end(false);
        }
    }

    private Segment newSegment() throws IOException {
        long file = lastFile.incrementAndGet();
        var segment = new Segment(file, new RandomAccessFile(path(file).toFile(), "rw"), new Usage());
        if (synced) {
            Directories.sync(directory);
        }
        usage.put(file, segment.usage());
        return segment;
    }

    private void addLive(StoredObject object, long bytes) {
        Usage file = usage.get(object.file());
        if (file != null) {
            file.liveBytes.addAndGet(bytes);
        }
    }

    private Path path(long file) {
        return directory.resolve(file + SUFFIX);
    }

    private static String hex(DigestInputStream hashed) {
        return HexFormat.of().formatHex(hashed.getMessageDigest().digest());
    }

    private static MessageDigest newMd5() {
        try {
            return MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has MD5", e);
        }
    }
}
