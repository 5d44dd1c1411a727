package io.tidewater.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Seeds that show an open fault. A change to the simulator's draws may need another seed for it. */
class KnownSeedsTest {
    @Test
    @ExpectedToFail(
            value = "A job's commit takes the deleted files of its dropped output for damage",
            withExceptions = MultipleFailuresError.class)
    void aJobWhoseOutputIsDroppedWhileItCommitsIsNotToldOfCorruption() {
        RandomRun.Result result = RandomRun.run(85_000_702, null);

        assertSoftly(fault -> fault.assertThat(result.describeFailure()).doesNotContain("code=CORRUPT"));
        assertThat(result.failure()).isNull();
    }
}
