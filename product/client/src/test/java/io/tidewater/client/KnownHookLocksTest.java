package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

@Timeout(120)
class KnownHookLocksTest {
    @Test
    @ExpectedToFail(
            value = "the JVM joins a virtual thread without a monitor, so the append must wait for the check",
            withExceptions = MultipleFailuresError.class)
    void aVirtualHookMayAppendUnderALockThatItsStagesTake() throws Exception {
        String said = run(HookLocksTest.LockingJob.class, "virtual shared");
        // The job's short patience also bounds its first call, which a crowded machine may not make in time.
        assumeFalse(said.contains("no node answered"), said);

        assertSoftly(fault -> fault.assertThat(said).doesNotContain("no batch was acknowledged for"));
        assertThat(said).contains("all stored").endsWith("exit 0");
    }
}
