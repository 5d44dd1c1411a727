package io.tidewater.server.threads;

import static io.tidewater.server.threads.CLibrary.function;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** This process's threads as Linux schedules them. None of it needs privilege, and on other systems it does nothing. */
final class KernelThreads {
    static final int CALLER = 0;

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final int PRIO_PROCESS = 0;

    /** By architecture, since few C libraries have a function for it. */
    private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

    private static final int SCHED_ATTR_BYTES = 48;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;

    /** The C library's own set of 1,024 cores. */
    private static final int MASK_WORDS = 16;

    private KernelThreads() {}

    /** The threads whose names start so. The kernel keeps the first 15 characters of a name. */
    static List<Integer> named(String... prefixes) {
        if (!Files.isDirectory(THREADS)) {
            return List.of();
        }
        try (Stream<Path> threads = Files.list(THREADS)) {
            return threads.filter(thread -> Stream.of(prefixes).anyMatch(nameOf(thread)::startsWith))
                    .map(thread -> Integer.valueOf(thread.getFileName().toString()))
                    .toList();
        } catch (IOException e) {
            warn(e);
            return List.of();
        }
    }

    static void setNiceness(int thread, int niceness) {
        if (Files.isDirectory(THREADS)) {
            try {
                var _ = (int) function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                        .invokeExact(PRIO_PROCESS, thread, niceness);
            } catch (Throwable e) {
                warn(e);
            }
        }
    }

    /** From Linux 6.12, a thread that wakes takes the core from one with a longer slice. Its share stays the same. */
    static void setSlice(int thread, Duration slice) {
        Long call = SCHED_SETATTR.get(System.getProperty("os.arch"));
        if (call == null) {
            return;
        }
        try (var arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
            attributes.set(JAVA_INT, NICE_OFFSET, (int)
                    function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT))
                            .invokeExact(PRIO_PROCESS, thread));
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
            var _ = (long) function(
                            "syscall",
                            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT),
                            Linker.Option.firstVariadicArg(1))
                    .invokeExact(call.longValue(), thread, attributes, 0);
        } catch (Throwable e) {
            warn(e);
        }
    }

    /** Empty where the system does not tell. */
    static BitSet coresOf(int thread) {
        var mask = new long[MASK_WORDS];
        exchangeMask("sched_getaffinity", thread, mask);
        return BitSet.valueOf(mask);
    }

    static void setCores(int thread, BitSet cores) {
        exchangeMask("sched_setaffinity", thread, Arrays.copyOf(cores.toLongArray(), MASK_WORDS));
    }

    private static void exchangeMask(String function, int thread, long[] mask) {
        if (!Files.isDirectory(THREADS)) {
            return;
        }
        try (var arena = Arena.ofConfined()) {
            MemorySegment copy = arena.allocateFrom(JAVA_LONG, mask);
            var _ = (int) function(function, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS))
                    .invokeExact(thread, copy.byteSize(), copy);
            MemorySegment.ofArray(mask).copyFrom(copy);
        } catch (Throwable e) {
            warn(e);
        }
    }

    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException ended) {
            return "";
        }
    }

    private static void warn(Throwable cause) {
        LoggerFactory.getLogger(KernelThreads.class)
                .warn("Cannot change how a thread is scheduled: {}", cause.toString());
    }
}
