package io.tidewater.blob.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold objects' bytes, and how much of each is still in use. Small objects are appended to a segment;
 * a large one has a file to itself. Only the committing thread calls {@link #place} and {@link #sync}.
 */
final class DataFiles implements AutoCloseable {
    private static final int LARGE_BYTES = 1 << 20;
    /** With no sync to share, a segment saves only making a file, and one thread has to copy all that goes into it. */
    private static final int LARGE_BYTES_UNSYNCED = 64 << 10;

    private static final long SEGMENT_BYTES = 32 << 20;
    private static final String SUFFIX = ".data";
    /** Most short-lived objects die within this many sweeps, and copying them first would be wasted work. */
    private static final int SWEEPS_BEFORE_COPYING = 3;

    private final Path directory;
    private final boolean synced;
    private final Map<Long, Usage> usage = new ConcurrentHashMap<>();
    private final AtomicLong lastFile = new AtomicLong();
    private @Nullable Segment segment;

    private static final class Usage {
        final AtomicLong bytes = new AtomicLong();
        final AtomicLong liveBytes = new AtomicLong();
        volatile boolean growing = true;
        int sweepsSparse;
    }

    private record Segment(long file, FileChannel channel, Usage usage) {}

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
        int large = synced ? LARGE_BYTES : LARGE_BYTES_UNSYNCED;
        byte[] head = hashed.readNBytes(large);
        if (head.length < large) {
            return new Content.Small(head, hex(hashed));
        }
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
            return new Content.Large(file, path(file), channel.size(), hex(hashed));
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(path(file));
            throw e;
        }
    }

    /** Gives the content its lasting place, which is durable after {@link #sync} and in use until {@link #release}. */
    StoredObject place(Content content, long modifiedMillis) throws IOException {
        return switch (content) {
            case Content.Small small -> {
                Segment open = segmentWithRoom();
                long offset = open.usage().bytes.get();
                for (var rest = ByteBuffer.wrap(small.bytes); rest.hasRemaining(); ) {
                    open.channel().write(rest, offset + rest.position());
                }
                open.usage().bytes.addAndGet(small.length());
                open.usage().liveBytes.addAndGet(small.length());
                yield new StoredObject(open.file(), offset, small.length(), small.tag(), modifiedMillis);
            }
            case Content.Large large -> {
                large.taken = true;
                var whole = new Usage();
                whole.bytes.set(large.length());
                whole.liveBytes.set(large.length());
                whole.growing = false;
                usage.put(large.file, whole);
                yield new StoredObject(large.file, 0, large.length(), large.tag(), modifiedMillis);
            }
        };
    }

    void sync() throws IOException {
        if (synced && segment != null) {
            segment.channel().force(false);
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
        if (segment != null) {
            segment.channel().close();
            segment.usage().growing = false;
            segment = null;
        }
    }

    private Segment segmentWithRoom() throws IOException {
        if (segment == null || segment.usage().bytes.get() >= SEGMENT_BYTES) {
            sync();
            close();
            long file = lastFile.incrementAndGet();
            var channel = FileChannel.open(path(file), CREATE_NEW, WRITE);
            if (synced) {
                Directories.sync(directory);
            }
            segment = new Segment(file, channel, new Usage());
            usage.put(file, segment.usage());
        }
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
