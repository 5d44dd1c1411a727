package io.tidewater.client;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.lang.management.ManagementFactory;

/** HotSpot's {@code ReduceAllocationMerges} can turn a local variable into null, and a library cannot switch it off. */
final class CompilerFault {
    private static final int FIRST_JAVA = 22;

    /** Tidewater's own programs set it too, since they have the flag, and asking for it slows a start. */
    private static final String UNCHECKED = "tidewater.skipJvmCheck";

    private CompilerFault() {}

    /** A null in place of a value would be stored like any other, so the client does not start in a JVM that may make one. */
    static void requireSafeJvm() {
        if (!Boolean.getBoolean(UNCHECKED) && isExposed()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "start this JVM with -XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges."
                            + " In OpenJDK 25.0.3, and perhaps in any since " + FIRST_JAVA
                            + ", that optimization can turn a local variable into null, and so change a row. If your JDK has no"
                            + " such fault, give -D" + UNCHECKED + "=true instead");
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
