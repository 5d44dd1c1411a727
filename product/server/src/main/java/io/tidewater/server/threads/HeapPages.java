package io.tidewater.server.threads;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * The collector is the first to touch much of the heap, inside its pauses, which page faults then make several times as
 * long. {@code -XX:+AlwaysPreTouch} would hold up every start for seconds, so this does the same beside a serving node.
 */
public final class HeapPages {
    private static final Path MAPPINGS = Path.of("/proc/self/maps");
    private static final Pattern ANONYMOUS = Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *");

    /** Maps pages as a write would, and changes no byte. Linux before 5.14 refuses it. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** Of a JVM's writable mappings, only the heap is so large. */
    private static final long LEAST_BYTES = 512 << 20;

    /** One huge page. No other thread can map memory during a call, which takes milliseconds on a virtual machine. */
    private static final long STEP_BYTES = 2 << 20;

    interface Step {
        void touch(long at, long bytes) throws Throwable;
    }

    private HeapPages() {}

    /** Blocks for seconds. Off Linux it does nothing. */
    public static void touch() {
        if (!Files.exists(MAPPINGS)) {
            return;
        }
        try {
            MethodHandle advise =
                    CLibrary.function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
            for (String line : Files.readAllLines(MAPPINGS)) {
                Matcher mapping = ANONYMOUS.matcher(line);
                if (mapping.matches()) {
                    long from = Long.parseUnsignedLong(mapping.group(1), 16);
                    long to = Long.parseUnsignedLong(mapping.group(2), 16);
                    if (to - from >= LEAST_BYTES) {
                        inSteps(
                                from,
                                to,
                                (at, bytes) -> {
                                    var _ = (int) advise.invokeExact(at, bytes, MADV_POPULATE_WRITE);
                                },
                                System::nanoTime,
                                LockSupport::parkNanos);
                    }
                }
            }
        } catch (Throwable e) {
            LoggerFactory.getLogger(HeapPages.class).warn("Cannot touch the heap ahead of its use: {}", e.toString());
        }
    }

    /** Without a pause after each step, a thread whose malloc is growing would get through one call for each. */
    static void inSteps(long from, long to, Step step, LongSupplier nanoTime, LongConsumer pause) throws Throwable {
        for (long at = from; at < to; at += STEP_BYTES) {
            long began = nanoTime.getAsLong();
            step.touch(at, Math.min(STEP_BYTES, to - at));
            pause.accept(nanoTime.getAsLong() - began);
        }
    }
}
