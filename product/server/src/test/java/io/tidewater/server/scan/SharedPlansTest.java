package io.tidewater.server.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedPlansTest {
    private final SharedPlans plans = new SharedPlans();
    private final List<CompletableFuture<ScanPlan>> fetches = new ArrayList<>();

    private CompletableFuture<ScanPlan> plan(String table) {
        return plans.plan(TableName.parse(table), false, () -> {
            fetches.add(new CompletableFuture<>());
            return fetches.getLast();
        });
    }

    @Test
    void aScanNeverGetsAPlanThatBeganBeforeIt() {
        var first = plan("a.b");
        var later = List.of(plan("a.b"), plan("a.b"));

        fetches.getFirst().complete(new ScanPlan(null, List.of(), List.of()));
        assertThat(first).isCompleted();
        assertThat(later).noneMatch(CompletableFuture::isDone);

        fetches.getLast().complete(new ScanPlan(null, List.of(), List.of()));
        assertThat(later).allMatch(CompletableFuture::isDone);
        assertThat(fetches).hasSize(2);
    }

    @Test
    void aStuckPlanHoldsNoOtherTableAndEndsWhenItsScansLeave() {
        var stuck = plan("a.stuck");
        var other = plan("a.b");
        assertThat(fetches).hasSize(2);

        stuck.cancel(false);

        assertThat(fetches.getFirst()).isCancelled();
        assertThat(other).isNotDone();
    }
}
