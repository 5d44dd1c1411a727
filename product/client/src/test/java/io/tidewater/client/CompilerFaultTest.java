package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.runWith;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CompilerFaultTest {
    private static final String FLAG = "-XX:-ReduceAllocationMerges";

    @Test
    void aJvmWithTheOptimizationGetsNoClient() throws Exception {
        assertThat(runWith(Job.class, "")).contains(FLAG).endsWith("exit 1");
    }

    @Test
    void oneWithoutItDoes() throws Exception {
        assertThat(runWith(Job.class, "", "-XX:+UnlockDiagnosticVMOptions", FLAG))
                .doesNotContain(FLAG)
                .endsWith("exit 0");
    }

    static final class Job {
        private Job() {}

        public static void main(String[] arguments) {
            Tidewater.connect("http://127.0.0.1:1").close();
        }
    }
}
