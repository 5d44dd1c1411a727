package io.tidewater.core.shard;

import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.ingest.Admission;
import io.tidewater.core.shard.merge.Merger;
import io.tidewater.core.shard.state.Agenda;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a shard's state what its owner still has to do, and registers that with {@link Stalls}. It goes by the
 * state and not by the code that should act on it, so work that was forgotten shows as well as work that fails.
 */
final class StallMonitor {
    private static final Duration INTERVAL = Duration.ofSeconds(3);

    /** Work that is owed, and a number that changes when it gets on. */
    private record Debt(Stalls.Work work, long mark) {}

    private final ShardContext context;
    private final Merger merger;
    private final Admission admission;
    private final Agenda agenda;
    private Map<String, Debt> debts = new LinkedHashMap<>();
    private Map<String, Debt> earlier = new LinkedHashMap<>();

    StallMonitor(ShardContext context, Merger merger, Admission admission) {
        this.context = context;
        this.merger = merger;
        this.admission = admission;
        this.agenda = context.newAgenda();
    }

    void start() {
        context.log().onClose(() -> debts.values().forEach(debt -> debt.work().end()));
        context.chores().repeat(INTERVAL, this::look);
    }

    private CompletableFuture<Void> look() {
        earlier = debts;
        debts = new LinkedHashMap<>();
        ShardState state = context.state();
        if (context.log().waitingForStore().isPositive()) {
            owe("the log of shard " + state.shard(), null, state.position(), "the store has not taken its next object");
        }
        admission
                .waits()
                .forEach(wait -> owe("appending to " + wait.table(), wait.table(), wait.letIn(), wait.cause()));
        agenda.round(context.env().loop().wallMillis(), this::lookAt);
        earlier.values().forEach(paid -> paid.work().end());
        return Futures.done();
    }

    private long lookAt(Tablet tablet) {
        if (tablet.isRemoved()) {
            return Agenda.WHEN_CHANGED;
        }
        long retired = tablet.generations().retiredThrough();
        if (tablet.hasIntent()) {
            owe(
                    (tablet.isDropped() ? "dropping " : "giving every tablet the schema of ")
                            + tablet.ref().table(),
                    tablet.ref().table(),
                    tablet.home().installedSchemas(),
                    context.failures().causeOf(tablet).orElse("it waits for the shards of the table's other tablets"));
        }
        if (retired < tablet.generations().sealedThrough() && !merger.isResting(tablet)) {
            owe("merging " + tablet, tablet.ref().table(), retired, whyUnmerged(tablet, retired + 1));
        }
        return tablet.hasIntent() || retired < tablet.generations().sealedThrough()
                ? Agenda.NEXT_ROUND
                : Agenda.WHEN_CHANGED;
    }

    private String whyUnmerged(Tablet tablet, long generation) {
        Reply.Progress progress = merger.progressOf(tablet, generation);
        return Optional.ofNullable(progress.cause())
                .or(() -> context.failures().causeOf(tablet))
                .orElseGet(() -> switch (progress.state()) {
                    case QUEUED -> "it is queued behind " + progress.place() + " tablets";
                    case RUNNING -> "a worker is still reading and encoding it";
                    case COMMITTING, FAILING, DONE ->
                        "it waits for its files to be stored, or for the table's home to publish them";
                });
    }

    private void owe(String what, @Nullable TableName table, long mark, String cause) {
        Debt old = earlier.remove(what);
        Stalls.Work work = old == null ? context.stalls().begin(what, table) : old.work();
        if (old != null && old.mark() != mark) {
            work.progressed();
        }
        work.blame(cause);
        debts.put(what, new Debt(work, mark));
    }
}
