package io.tidewater.simulator.check;

import io.tidewater.api.job.JobInput;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobState;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The runs of jobs with several outputs. Of the runs that tried for one commit number, exactly one must be in all its outputs, and the
 * others in none. The next run must start from that one's positions, so that each input row is read once.
 */
public final class JobRuns {
    private final World world;
    private final Ledger ledger;
    private final Map<JobName, List<Run>> tried = new LinkedHashMap<>();

    /** One commit that a copy of a job is about to send. Each of its batches has rows. */
    public final class Run {
        private final long number;
        private final Set<JobInput> positions;
        private final List<Batch> batches;
        private long acknowledgedAt = Batch.NEVER;
        private boolean fenced;

        private Run(long number, Set<JobInput> positions, List<Batch> batches) {
            this.number = number;
            this.positions = positions;
            this.batches = batches;
        }

        public void acknowledged() {
            acknowledgedAt = world.steps();
            batches.forEach(ledger::acknowledged);
        }

        public void fenced() {
            fenced = true;
        }

        private boolean isInAnOutput() {
            return batches.stream().anyMatch(Batch::isSurelyStored);
        }

        private boolean isInAllOutputs() {
            return batches.stream()
                    .allMatch(batch -> batch.isSurelyStored() || ledger.mayBeDropped(batch.session.tableId));
        }

        @Override
        public String toString() {
            return "commit " + number + " of " + batches;
        }
    }

    JobRuns(World world, Ledger ledger) {
        this.world = world;
        this.ledger = ledger;
    }

    /** Notes a commit that is about to be sent. If it is stored, the job has these positions in all its inputs. */
    public Run prepare(JobName job, long number, List<JobInput> positions, List<Batch> batches) {
        var run = new Run(number, Set.copyOf(positions), batches);
        tried.computeIfAbsent(job, _ -> new ArrayList<>()).add(run);
        return run;
    }

    Set<JobName> names() {
        return tried.keySet();
    }

    /** An opening that began at that step has been given this state. */
    public void opened(JobState state, long began) {
        if (ledger.losses().anySince(0)) {
            return;
        }
        List<Run> runs = tried.getOrDefault(state.job(), List.of());
        for (Run run : runs) {
            require(run.number <= state.commits() || run.acknowledgedAt >= began, state + " is behind " + run);
        }
        for (long number = 1; number <= state.commits(); number++) {
            long wanted = number;
            List<Run> rivals = runs.stream().filter(run -> run.number == wanted).toList();
            List<Run> stored = rivals.stream().filter(Run::isInAnOutput).toList();
            require(stored.size() <= 1, "the outputs hold each of " + stored);
            require(
                    (stored.isEmpty() ? rivals : stored)
                            .stream()
                                    .anyMatch(run -> run.isInAllOutputs()
                                            && !run.fenced
                                            && (wanted < state.commits()
                                                    || run.positions.equals(Set.copyOf(state.inputs())))),
                    state + " does not follow from a whole commit among " + rivals);
        }
    }

    /** The runs that are in some of their outputs and not in others. With no client left, the nodes must finish them. */
    public List<Run> torn() {
        return ledger.losses().anySince(0)
                ? List.of()
                : tried.values().stream()
                        .flatMap(List::stream)
                        .filter(run -> run.isInAnOutput() && (run.fenced || !run.isInAllOutputs()))
                        .toList();
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            world.fail(Promise.JobsReachEveryOutputOnce.broken(otherwise));
        }
    }
}
