package io.tidewater.client.stream;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.PlatformManagedObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Virtual threads show only in a dump of every thread to a file. JDK 17, for which this is compiled, has neither. */
final class VirtualThreads {
    private static final String DIAGNOSTICS = "com.sun.management.HotSpotDiagnosticMXBean";
    private static final int FIRST_JDK = 21;

    private VirtualThreads() {}

    /** Whether any thread is in a method of that class. It is false if no dump can be made. */
    static boolean showAnyIn(String className) {
        if (Runtime.version().feature() < FIRST_JDK) {
            return false;
        }
        try {
            Path folder = Files.createTempDirectory("tidewater-threads");
            Path dump = folder.resolve("dump").toAbsolutePath();
            try {
                dumpTo(dump);
                try (Stream<String> lines = Files.lines(dump)) {
                    return lines.anyMatch(line -> line.contains(className + "."));
                }
            } finally {
                Files.deleteIfExists(dump);
                Files.delete(folder);
            }
        } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError unknown) {
            return false;
        }
    }

    private static void dumpTo(Path file) throws ReflectiveOperationException {
        Class<? extends PlatformManagedObject> diagnostics =
                Class.forName(DIAGNOSTICS).asSubclass(PlatformManagedObject.class);
        Class<?> format = Class.forName(DIAGNOSTICS + "$ThreadDumpFormat");
        diagnostics
                .getMethod("dumpThreads", String.class, format)
                .invoke(
                        ManagementFactory.getPlatformMXBean(diagnostics),
                        file.toString(),
                        format.getField("TEXT_PLAIN").get(null));
    }
}
