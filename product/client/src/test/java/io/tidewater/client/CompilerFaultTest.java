package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CompilerFaultTest {
    private static final String FLAG = "-XX:-ReduceAllocationMerges";

    @Test
    void aJvmWithTheOptimizationIsWarnedOnce() throws Exception {
        assertThat(run(Job.class, "")).containsOnlyOnce(FLAG).endsWith("exit 0");
    }

    @Test
    void oneWithoutItIsNot() throws Exception {
        assertThat(run(Job.class, "", "-XX:+UnlockDiagnosticVMOptions", FLAG))
                .doesNotContain(FLAG)
                .endsWith("exit 0");
    }

    static final class Job {
        private Job() {}

        public static void main(String[] arguments) {
            Tidewater.connect("http://127.0.0.1:1").close();
            Tidewater.connect("http://127.0.0.1:1").close();
        }
    }
}
