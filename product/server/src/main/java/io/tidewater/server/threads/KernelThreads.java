package io.tidewater.server.threads;

import static io.tidewater.server.threads.CLibrary.function;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** This process's threads as Linux schedules them. None of it needs privilege, and on other systems it does nothing. */
final class KernelThreads {
    static final int CALLER = 0;

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final int PRIO_PROCESS = 0;

    /** The C library's set of 1,024 cores. */
    private static final int CORE_SET_WORDS = 16;

    private KernelThreads() {}

    /** The threads whose names start so, the oldest first. The kernel keeps the first 15 characters of a name. */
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

    /** Those on which the caller may run. None if the system does not say. */
    static List<Integer> allowedCores() {
        return affinity("sched_getaffinity", CALLER, new BitSet()).stream()
                .boxed()
                .toList();
    }

    static void confine(int thread, int core) {
        var one = new BitSet();
        one.set(core);
        var _ = affinity("sched_setaffinity", thread, one);
    }

    /** Gives the set as the call has left it. */
    private static BitSet affinity(String call, int thread, BitSet cores) {
        if (Files.isDirectory(THREADS)) {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment set = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), CORE_SET_WORDS));
                var _ = (int) function(call, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS))
                        .invokeExact(thread, set.byteSize(), set);
                return BitSet.valueOf(set.toArray(JAVA_LONG));
            } catch (Throwable e) {
                warn(e);
            }
        }
        return cores;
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
