package io.tidewater.server.cache;

import static io.tidewater.server.threads.CLibrary.function;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.server.threads.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file from Linux's page cache and never from its disk, so that a worker can read for itself and a disk that hangs cannot
 * hold it. Thread-safe.
 *
 * <p>{@code RWF_NOWAIT} alone would not do. On a miss the kernel still starts to read ahead, and that can wait for the disk. So {@code
 * mincore} is asked first, through a mapping that is never touched. {@code O_NOATIME} keeps a read out of the file system's journal.
 */
final class PageCache {
    /** The most that one call reads. It stays in the processor's cache while it is checked and copied. */
    static final int MOST_BYTES = 256 << 10;

    /** The constants below are the same on these two. */
    private static final boolean IS_USABLE = System.getProperty("os.name").equals("Linux")
            && System.getProperty("os.arch").matches("amd64|aarch64")
            && CLibrary.has("preadv2");

    private static final int O_NOATIME = 0x40000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int PROT_NONE = 0;
    private static final int MAP_SHARED = 1;
    private static final long MAP_FAILED = -1;
    private static final int RWF_NOWAIT = 8;
    private static final int SMALLEST_PAGE_BYTES = 4 << 10;

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final int descriptor;
    private final long mapping;
    private final long size;

    /** One for being open, and one for each read under way. The last to leave closes the descriptor. */
    private final AtomicInteger users = new AtomicInteger(1);

    private PageCache(int descriptor, long mapping, long size) {
        this.descriptor = descriptor;
        this.mapping = mapping;
        this.size = size;
    }

    /** Null where the system does not allow such reads. This may block. */
    static @Nullable PageCache open(Path file, long size) {
        if (!IS_USABLE) {
            return null;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_NOATIME | O_CLOEXEC);
            if (descriptor < 0) {
                return null;
            }
            long mapping = (long) Calls.MMAP.invokeExact(0L, size, PROT_NONE, MAP_SHARED, descriptor, 0L);
            if (mapping == MAP_FAILED) {
                var _ = (int) Calls.CLOSE.invokeExact(descriptor);
                return null;
            }
            return new PageCache(descriptor, mapping, size);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /**
     * The bytes, in a buffer that is this thread's until its next read. Null unless they are all in memory.
     *
     * @param closer runs the closing of the file if this read is its last user, since that may block
     */
    @Nullable
    ByteBuffer read(long offset, int length, DiskCalls closer) {
        if (users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            return null;
        }
        try {
            Scratch scratch = SCRATCH.get();
            if (!isInMemory(offset, length, scratch)) {
                return null;
            }
            scratch.vector.setAtIndex(JAVA_LONG, 1, length);
            long read = (long) Calls.PREADV2.invokeExact(descriptor, scratch.vector.address(), 1, offset, RWF_NOWAIT);
            return read == length ? scratch.buffer.clear().limit(length) : null;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        } finally {
            if (users.decrementAndGet() == 0) {
                closer.start(this::closeNow);
            }
        }
    }

    private boolean isInMemory(long offset, int length, Scratch scratch) throws Throwable {
        long start = offset - offset % Calls.PAGE_BYTES;
        long span = offset + length - start;
        if ((int) Calls.MINCORE.invokeExact(mapping + start, span, scratch.pages.address()) != 0) {
            return false;
        }
        for (long page = Math.ceilDiv(span, Calls.PAGE_BYTES) - 1; page >= 0; page--) {
            if ((scratch.pages.get(JAVA_BYTE, page) & 1) == 0) {
                return false;
            }
        }
        return true;
    }

    /** Call it once. This may block. */
    void close() {
        if (users.decrementAndGet() == 0) {
            closeNow();
        }
    }

    private void closeNow() {
        try {
            var _ = (int) Calls.MUNMAP.invokeExact(mapping, size);
            var _ = (int) Calls.CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** One thread's native memory. */
    private static final class Scratch {
        private final Arena arena = Arena.ofAuto();
        private final MemorySegment bytes = arena.allocate(MOST_BYTES, SMALLEST_PAGE_BYTES);

        final ByteBuffer buffer = bytes.asByteBuffer();

        /** A {@code struct iovec}. */
        final MemorySegment vector = arena.allocateFrom(JAVA_LONG, bytes.address(), 0);

        /** A byte for each page of a read. */
        final MemorySegment pages = arena.allocate(MOST_BYTES / SMALLEST_PAGE_BYTES + 1);
    }

    /** Linked on first use, which is on one of the disk's threads when the first pack is cached. */
    private static final class Calls {
        static final MethodHandle OPEN =
                function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
        static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        static final MethodHandle MMAP = function(
                "mmap",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
        static final MethodHandle MUNMAP = function("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
        static final MethodHandle MINCORE =
                function("mincore", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));
        static final MethodHandle PREADV2 = function(
                "preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
        static final int PAGE_BYTES = pageBytes();

        private static int pageBytes() {
            try {
                return (int)
                        function("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
