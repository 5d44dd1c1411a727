package io.tidewater.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With {@code ReduceAllocationMerges}, the JDK's optimizing compiler can turn a local variable into null. */
class JvmTest {
    /** Throws a NullPointerException on a JVM that has the fault. */
    static final class LostObject {
        private static final LostObject SHARED = new LostObject();
        private static boolean rare;
        static int sum;

        private int number;

        public static void main(String[] arguments) {
            for (int i = 0; i < 50_000; i++) {
                outer(i % 2 == 0);
            }
            rare = true;
            System.out.print(outer(false));
        }

        /** The compiler does without the object, and must make it after all when {@code inner} leaves the compiled code. */
        private static int outer(boolean own) {
            var local = new LostObject();
            local.number = 7;
            inner(own ? local : SHARED);
            return local.number;
        }

        private static void inner(LostObject either) {
            if (rare) {
                sum += either.number;
            }
        }
    }

    @Test
    void nodesAndCommandsKeepTheirLocalsWhenCompiledCodeIsLeft() throws Exception {
        assertThat(outputOfLostObject()).endsWith("7, exit 0");
    }

    @Test
    void withoutTheFlagTheVariableIsLostWhichIsWhyClientsRefuseSuchAJvm() throws Exception {
        assumeThat(Runtime.version().version())
                .as("the release that is known to be wrong")
                .containsExactly(25, 0, 3);

        String output = outputOfLostObject("-XX:+ReduceAllocationMerges");

        assertThat(output).contains("NullPointerException");
    }

    @Test
    void testsRunWithoutThatOptimizationToo() {
        var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

        assertThat(jvm.getVMOption("ReduceAllocationMerges").getValue()).isEqualTo("false");
    }

    private static String outputOfLostObject(String... moreFlags) throws Exception {
        var flags =
                new ArrayList<>(List.of("-Xbatch", "-XX:CompileCommand=quiet", "-XX:CompileCommand=exclude,*::main"));
        flags.addAll(List.of(moreFlags));
        Process jvm = new ProcessBuilder(Jvm.command(flags, LostObject.class.getName(), List.of()))
                .redirectErrorStream(true)
                .start();
        return new String(jvm.getInputStream().readAllBytes(), UTF_8) + ", exit " + jvm.waitFor();
    }
}
