package io.tidewater.lake.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WorkspaceTest {
    @Test
    void oneThatIsNeverIdleDoesNotKeepItsLargestBuffersForEver() {
        Workspace other = Workspace.borrow();
        Workspace busy = Workspace.borrow();
        busy.block.extend(1 << 20);
        other.close();

        busy.closeAt(System.nanoTime() + Duration.ofMinutes(1).toNanos());

        try (Workspace next = Workspace.borrow()) {
            assertThat(next).isNotSameAs(busy);
        }
    }
}
