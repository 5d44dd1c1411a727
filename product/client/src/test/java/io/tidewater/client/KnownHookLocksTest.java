package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class KnownHookLocksTest {
    @Test
    @ExpectedToFail(
            value = "the JVM joins a virtual thread without a monitor, so the append must wait for the check",
            withExceptions = AssertionError.class)
    void aVirtualHookMayAppendUnderALockThatItsStagesTake() throws Exception {
        assertThat(run(HookLocksTest.LockingJob.class, "virtual shared"))
                .contains("all stored")
                .endsWith("exit 0");
    }
}
