package io.tidewater.server.cache;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.port.PackCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Packs as files, of which the spare ones go first, and then the oldest. Nothing need be durable, because the cache starts
 * empty and checks what it reads. Any trouble with the disk only turns into misses.
 */
public final class DiskPackCache implements PackCache, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskPackCache.class);

    /** Left free for logs and whatever else shares the disk. */
    private static final long RESERVE_BYTES = 1L << 30;

    /** A pass reads a small range of every recent pack, so those stay open, both for workers and for the disk's threads. */
    private static final int OPEN_FILES = 2048;

    /** A channel copies through a native buffer of the transfer's size, and each thread keeps its largest. */
    private static final int TRANSFER_BYTES = 256 << 10;

    private record Cached(Path file, long size, PackSums sums, boolean spare) {
        boolean covers(PackRange range) {
            return range.offset() >= 0 && range.length() >= 0 && range.offset() + range.length() <= size;
        }
    }

    private final Path directory;
    private final long capacity;
    private final @Nullable FileChannel lock;

    /** In each file's name, since the lock does not keep another node out once somebody has cleared the folder. */
    private final UUID run = UUID.randomUUID();

    private final AtomicLong nextFile = new AtomicLong();
    private final Executor flusher = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("cache-flush").daemon().factory());
    private final DiskCalls disk;
    private final LongAdder hits = new LongAdder();
    private final LongAdder misses = new LongAdder();
    private final LoadingCache<Path, FileChannel> channels = Caffeine.newBuilder()
            .maximumSize(OPEN_FILES)
            .executor(Runnable::run)
            .<Path, FileChannel>removalListener((_, channel, _) -> closeQuietly(channel))
            .build(FileChannel::open);

    // Guarded by this. The size includes packs that are still being written.
    private final SequencedMap<String, Cached> packs = new LinkedHashMap<>();
    private long size;

    /** The newest files, as workers read them. Guarded by this. */
    private final SequencedMap<Path, PageCache> inMemory = new LinkedHashMap<>();

    /**
     * Takes the directory for this process alone, and removes the packs that an earlier run left there. If the disk does not
     * allow that, or hangs, the cache holds nothing.
     *
     * @param capacity may ask the disk too
     * @throws IOException if another node has the directory
     */
    public DiskPackCache(Path directory, LongSupplier capacity) throws IOException {
        this.directory = directory;
        this.disk = new DiskCalls();
        var isAnothers = new AtomicBoolean();
        this.lock = disk.get(() -> take(directory, isAnothers), Optional.<FileChannel>empty())
                .orElse(null);
        this.capacity = lock == null ? -1 : disk.get(capacity::getAsLong, -1L);
        if (isAnothers.get()) {
            disk.close();
            throw new IOException("another node is using " + directory);
        }
    }

    @Override
    public void put(String key, byte[] pack) {
        disk.get(() -> put(key, List.of(pack), false), false);
    }

    @Override
    public boolean holds(String key) {
        return find(key) != null;
    }

    @Override
    public synchronized List<String> keys() {
        return List.copyOf(packs.keySet());
    }

    @Override
    public boolean wantsSpare(String key, long sizeBytes) {
        return !holds(key) && sizeBytes <= Math.min(capacity - sizeBytes(), disk.get(this::freeOnDisk, -1L));
    }

    @Override
    public boolean putSpare(String key, List<byte[]> pieces) {
        return disk.get(() -> put(key, pieces, true), false);
    }

    private boolean put(String key, List<byte[]> pieces, boolean spare) {
        long length = pieces.stream().mapToLong(piece -> piece.length).sum();
        if (length > capacity || holds(key)) {
            return false;
        }
        Path file = directory.resolve(run + "-" + nextFile.incrementAndGet() + ".pack");
        var cached = new Cached(file, length, new PackSums(pieces, length), spare);
        var displaced = new ArrayList<Cached>();
        boolean fits = reserve(cached, freeOnDisk(), displaced);
        displaced.forEach(this::delete);
        boolean kept = fits && write(cached.file(), pieces) && register(key, openForWorkers(cached));
        if (kept) {
            flusher.execute(() -> flush(cached.file()));
        } else if (fits) {
            release(cached);
        }
        return kept;
    }

    private Cached openForWorkers(Cached cached) {
        PageCache opened = PageCache.open(cached.file(), cached.size());
        PageCache oldest = null;
        if (opened != null) {
            synchronized (this) {
                inMemory.put(cached.file(), opened);
                oldest =
                        inMemory.size() > OPEN_FILES ? inMemory.pollFirstEntry().getValue() : null;
            }
        }
        if (oldest != null) {
            oldest.close();
        }
        return cached;
    }

    private void closeForWorkers(Path file) {
        PageCache opened;
        synchronized (this) {
            opened = inMemory.remove(file);
        }
        if (opened != null) {
            opened.close();
        }
    }

    /** Left alone, gigabytes of unwritten pages pile up, and the kernel then writes them at once and stalls the disk. */
    private static void flush(Path file) {
        try (var channel = FileChannel.open(file)) {
            channel.force(false);
        } catch (IOException e) {
            LOG.trace("Cannot flush a cached pack, which may have been evicted", e);
        }
    }

    private long freeOnDisk() {
        return directory.toFile().getUsableSpace() - RESERVE_BYTES;
    }

    @Override
    public Optional<byte[]> read(String key, long offset, int length) {
        var range = new PackRange(key, offset, length);
        return counted(holds(key) ? disk.get(() -> readIfHeld(range), Optional.empty()) : Optional.empty());
    }

    /** Whatever goes wrong here is left for the disk's threads to find again and deal with. */
    @Override
    public boolean readFromMemory(PackRange range, byte[] target, int at) {
        Cached cached;
        PageCache file;
        synchronized (this) {
            cached = packs.get(range.key());
            file = cached == null ? null : inMemory.get(cached.file());
        }
        if (cached == null || file == null || !cached.covers(range)) {
            return false;
        }
        long end = range.offset() + range.length();
        long last = cached.sums().endOfChunkBefore(end);
        for (long start = cached.sums().startOfChunkAt(range.offset()); start < last; start += PageCache.MOST_BYTES) {
            ByteBuffer chunks = file.read(start, (int) Math.min(PageCache.MOST_BYTES, last - start), disk);
            if (chunks == null || !cached.sums().match(start, chunks)) {
                return false;
            }
            long from = Math.max(start, range.offset());
            long to = Math.min(start + chunks.limit(), end);
            chunks.get((int) (from - start), target, at + (int) (from - range.offset()), (int) (to - from));
        }
        hits.increment();
        return true;
    }

    /** One of the disk's threads reads them all, and nobody waits for it. */
    @Override
    public CompletableFuture<List<Optional<byte[]>>> read(List<PackRange> ranges, Executor unused) {
        List<Optional<byte[]>> none = Collections.nCopies(ranges.size(), Optional.empty());
        return disk.begin(() -> ranges.stream().map(this::readIfHeld).toList(), none)
                .thenApply(found -> found.stream().map(this::counted).toList());
    }

    private Optional<byte[]> counted(Optional<byte[]> found) {
        (found.isPresent() ? hits : misses).increment();
        return found;
    }

    private Optional<byte[]> readIfHeld(PackRange range) {
        Cached cached = find(range.key());
        return cached != null && cached.covers(range)
                ? read(range.key(), cached, range.offset(), range.length())
                : Optional.empty();
    }

    @Override
    public void evict(String key) {
        forget(key).ifPresent(cached -> disk.run(() -> release(cached)));
    }

    public synchronized long sizeBytes() {
        return size;
    }

    public long hits() {
        return hits.sum();
    }

    public long misses() {
        return misses.sum();
    }

    @Override
    public void close() {
        disk.run(() -> {
            try (lock) {
                channels.invalidateAll();
                filesOpenForWorkers().forEach(this::closeForWorkers);
                if (lock != null) {
                    deletePacks(directory);
                }
            } catch (IOException e) {
                LOG.warn("Cannot empty the cache: {}", e.toString());
            }
        });
        disk.close();
    }

    private synchronized List<Path> filesOpenForWorkers() {
        return List.copyOf(inMemory.keySet());
    }

    private synchronized @Nullable Cached find(String key) {
        return packs.get(key);
    }

    private synchronized Optional<Cached> forget(String key) {
        return Optional.ofNullable(packs.remove(key));
    }

    private synchronized boolean register(String key, Cached cached) {
        if (packs.putIfAbsent(key, cached) != null) {
            return false;
        }
        if (cached.spare()) {
            packs.putFirst(key, cached);
        }
        return true;
    }

    private synchronized boolean reserve(Cached wanted, long freeOnDisk, List<Cached> displaced) {
        long bound = Math.min(capacity, size + freeOnDisk);
        while (size + wanted.size() > bound && !wanted.spare() && !packs.isEmpty()) {
            Cached first = packs.pollFirstEntry().getValue();
            size -= first.size();
            displaced.add(first);
        }
        boolean fits = size + wanted.size() <= bound;
        size += fits ? wanted.size() : 0;
        return fits;
    }

    private void release(Cached cached) {
        delete(cached);
        synchronized (this) {
            size -= cached.size();
        }
    }

    private static boolean write(Path file, List<byte[]> pieces) {
        try (var channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
            for (byte[] piece : pieces) {
                for (int done = 0; done < piece.length; ) {
                    done += channel.write(ByteBuffer.wrap(piece, done, Math.min(TRANSFER_BYTES, piece.length - done)));
                }
            }
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot cache a pack, so it will be read from the store: {}", e.toString());
            return false;
        }
    }

    private Optional<byte[]> read(String key, Cached cached, long offset, int length) {
        Path file = cached.file();
        long start = cached.sums().startOfChunkAt(offset);
        var bytes = new byte[Math.toIntExact(cached.sums().endOfChunkBefore(offset + length) - start)];
        try {
            FileChannel channel = channels.get(file);
            for (int done = 0; done < bytes.length; ) {
                int count = channel.read(
                        ByteBuffer.wrap(bytes, done, Math.min(TRANSFER_BYTES, bytes.length - done)), start + done);
                if (count < 0) {
                    throw new IOException(file + " was cut short");
                }
                done += count;
            }
            if (!cached.sums().match(start, ByteBuffer.wrap(bytes))) {
                throw new IOException(file + " has changed");
            }
            int from = (int) (offset - start);
            return Optional.of(length == bytes.length ? bytes : Arrays.copyOfRange(bytes, from, from + length));
        } catch (ClosedChannelException e) {
            // Closed under us by an eviction or by another reader's interrupt. The file may still be good.
            channels.invalidate(file);
        } catch (IOException | UncheckedIOException | CompletionException e) {
            forget(key).ifPresent(this::release);
        }
        return Optional.empty();
    }

    private void delete(Cached cached) {
        try {
            Files.deleteIfExists(cached.file());
        } catch (IOException e) {
            LOG.warn("Cannot delete a cached pack: {}", e.toString());
        }
        // After the delete, so that no reader can reopen the file and pin its blocks.
        channels.invalidate(cached.file());
        closeForWorkers(cached.file());
    }

    private static void deletePacks(Path directory) throws IOException {
        try (var files = Files.newDirectoryStream(directory, "*.pack")) {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        }
    }

    private static Optional<FileChannel> take(Path directory, AtomicBoolean isAnothers) {
        FileChannel channel = null;
        try {
            channel = FileChannel.open(Files.createDirectories(directory).resolve("lock"), CREATE, WRITE);
            if (channel.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            deletePacks(directory);
            return Optional.of(channel);
        } catch (OverlappingFileLockException e) {
            isAnothers.set(true);
        } catch (IOException e) {
            LOG.warn("Running without a cache, so packs will be read from the store: {}", e.toString());
        }
        closeQuietly(channel);
        return Optional.empty();
    }

    private static void closeQuietly(@Nullable FileChannel channel) {
        try (channel) {
            LOG.trace("Closing a cached pack");
        } catch (IOException e) {
            LOG.debug("Cannot close a cached pack", e);
        }
    }
}
