package io.tidewater.server.threads;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.slf4j.LoggerFactory;

/**
 * glibc's allocator gives each thread an arena. Left alone, it raises its thresholds as large blocks are freed, until an
 * arena keeps up to 64 MiB free at its end, which not even a trim returns. Resident memory then creeps towards the sum of
 * every thread's greatest need. Fewer arenas would have the loops wait for locks that threads of low priority hold.
 */
final class Arenas {
    private static final int M_TRIM_THRESHOLD = -1;
    private static final int M_MMAP_THRESHOLD = -3;

    /** Above the buffers that come and go with single requests, so that those cost no system calls. */
    private static final int THRESHOLD_BYTES = 1 << 20;

    private Arenas() {}

    /** Makes arenas give back their free ends. The JVM's periodic trim gives back the holes. */
    static void keepSmall() {
        if (!CLibrary.has("mallopt")) {
            return;
        }
        try {
            MethodHandle set = CLibrary.function("mallopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
            var _ = (int) set.invokeExact(M_TRIM_THRESHOLD, THRESHOLD_BYTES);
            var _ = (int) set.invokeExact(M_MMAP_THRESHOLD, THRESHOLD_BYTES);
        } catch (Throwable e) {
            LoggerFactory.getLogger(Arenas.class).warn("Cannot tune the C library's allocator: {}", e.toString());
        }
    }
}
