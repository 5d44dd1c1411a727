package io.tidewater.core.shard.ingest;

import io.tidewater.core.format.record.TabletRef;
import io.tidewater.store.Due;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Puts each tablet's first large batch after a takeover ahead of the checkpoints that are waiting. A large batch shares the workers
 * with passes, and writers and checkpoints come back together. So the heaviest writers would otherwise hear nothing until the whole
 * burst had ended. The rest of a backlog takes its turn. Runs on the loop.
 */
final class FirstBatches {
    private final BooleanSupplier catchingUp;
    private final Set<TabletRef> resumed = new HashSet<>();

    FirstBatches(BooleanSupplier catchingUp) {
        this.catchingUp = catchingUp;
    }

    Due dueOf(TabletRef tablet, Due now) {
        return catchingUp.getAsBoolean() && resumed.add(tablet) ? now.plus(Due.UNHURRIED.negated()) : now;
    }
}
