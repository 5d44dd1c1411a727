package io.tidewater.bench.load;

import io.tidewater.bench.history.History;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.workload.Range;
import io.tidewater.bench.workload.Schedule;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.Workload.BackgroundRead;
import io.tidewater.bench.workload.Workload.BaseRead;
import io.tidewater.bench.workload.Workload.Burst;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.Workload.Jobs;
import io.tidewater.bench.workload.Workload.Pick;
import io.tidewater.bench.workload.Workload.Scope;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Runs a quick miniature of a workload against a throwaway node, so that a load process has compiled its generators and
 * the client before time 0. In real life each of 2,000 clients starts on a machine of its own, and does not queue behind
 * the others for an interpreter. The cluster under test sees none of this.
 */
final class Rehearsal {
    private static final int MAX_TABLES = 200;
    private static final int MAX_JOBS = 40;
    private static final int MAX_ROWS_PER_SECOND = 20_000;
    private static final int MAX_CLIENTS_A_BURST = 100;
    private static final long FLUSH_MICROS = 50_000;
    private static final long BURST_MICROS = 200_000;

    private Rehearsal() {}

    static History run(Plan plan, Access throwaway) throws InterruptedException {
        return new Load(new Plan(miniature(plan)), Part.WHOLE, throwaway, _ -> {})
                .run(RunClock.startingIn(Duration.ZERO));
    }

    /** From one second to six, since a small workload needs little and may be on a small machine. */
    private static Workload miniature(Plan plan) {
        Workload real = plan.workload();
        int bursts = Math.clamp((plan.arrivals().size() + plan.jobs().size()) / 50, 5, 30);
        int clients = Math.clamp(plan.arrivals().size() / 10, 1, MAX_CLIENTS_A_BURST);
        var schedule = new Schedule(0, BURST_MICROS, bursts);
        // A client decodes whole tables itself, and filtered reads mostly not.
        BaseRead read = real.checkpoints().stream()
                .map(Burst::read)
                .filter(each -> each != null && each.scope().lastMicros() == null)
                .map(each -> new BaseRead(Math.max(0.1, each.share()), new Scope(null, true)))
                .findFirst()
                .orElse(new BaseRead(0.1, new Scope(BURST_MICROS, true)));
        return new Workload(
                real.name(),
                real.seed(),
                bursts * BURST_MICROS,
                0,
                10_000_000,
                1,
                real.workers(),
                real.blobProfile(),
                Math.min(real.rowsPerSecond(), MAX_ROWS_PER_SECOND),
                real.groups().stream()
                        .limit(4)
                        .map(group ->
                                miniature(group, real.checkpoints().stream().anyMatch(burst -> burst.commit() != null)))
                        .toList(),
                List.of(),
                List.of(new Burst(
                        schedule,
                        clients,
                        0,
                        Pick.UNIFORM,
                        null,
                        new Range(1, 1),
                        null,
                        read,
                        real.checkpoints().stream()
                                .map(Burst::commit)
                                .filter(Objects::nonNull)
                                .findFirst()
                                .orElse(null))),
                List.of(new BackgroundRead(20, Pick.UNIFORM, null, new Scope(0L, false))),
                List.of());
    }

    /** Its batch jobs pick any table, and take none with a primary key. */
    private static Group miniature(Group real, boolean commits) {
        Jobs jobs = real.jobs();
        return new Group(
                real.name(),
                Math.min(real.tables(), MAX_TABLES),
                real.tablets(),
                real.share(),
                real.skew(),
                real.columns(),
                List.of(),
                jobs == null
                        ? null
                        : new Jobs(
                                Math.min(jobs.count(), MAX_JOBS),
                                FLUSH_MICROS,
                                1,
                                false,
                                jobs.maxBatchRows(),
                                List.of()),
                null,
                commits ? null : real.key());
    }
}
