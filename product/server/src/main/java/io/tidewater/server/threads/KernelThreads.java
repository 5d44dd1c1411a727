package io.tidewater.server.threads;

import static io.tidewater.server.threads.CLibrary.function;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** This process's threads as Linux schedules them. None of it needs privilege, and on other systems it does nothing. */
final class KernelThreads {
    static final int CALLER = 0;

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final int PRIO_PROCESS = 0;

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
