package io.tidewater.client;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;

/** HotSpot's {@code ReduceAllocationMerges} can turn a local variable into null, and a library cannot switch it off. */
final class CompilerFault {
    private static final int FIRST_JAVA = 22;

    /** Tidewater's own programs set it too, since they have the flag, and asking for it slows a start. */
    private static final String UNCHECKED = "tidewater.skipJvmCheck";

    private static final AtomicBoolean CHECKED = new AtomicBoolean();

    private CompilerFault() {}

    /** It goes to standard error, since a job may have no logger. */
    static void warnOnce() {
        if (!CHECKED.getAndSet(true) && !Boolean.getBoolean(UNCHECKED) && isExposed()) {
            System.err.println(
                    "tidewater: start this JVM with -XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges."
                            + " In OpenJDK 25.0.3, and perhaps in any since " + FIRST_JAVA
                            + ", that optimization can turn a local variable into null. -D" + UNCHECKED
                            + "=true silences this.");
        }
    }

    private static boolean isExposed() {
        if (Runtime.version().feature() < FIRST_JAVA
                || !System.getProperty("java.vm.name", "").contains("Server VM")) {
            return false;
        }
        try {
            var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            return Boolean.parseBoolean(
                    jvm.getVMOption("ReduceAllocationMerges").getValue());
        } catch (RuntimeException | LinkageError hidden) {
            // It is on by default, and has no value to show until diagnostic options are unlocked.
            return true;
        }
    }
}
