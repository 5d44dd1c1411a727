package io.tidewater.api.job;

import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster remembers of a job.
 *
 * @param token that of the copy which opened it last, or 0
 * @param commits the number of its last commit, or 0
 * @param problem why an output lacks that commit, if there is more to it than waiting
 */
public record JobState(
        JobName job,
        long token,
        long commits,
        List<JobInput> inputs,
        List<Output> outputs,
        @Nullable String problem) {
    /**
     * What the job has written to one table.
     *
     * @param commits how many of the job's commits had rows for this table
     * @param finishing the node has yet to confirm that the last of them is in the table
     */
    public record Output(TableName table, long commits, long rows, boolean finishing) {}

    /** How far the job has read this table. */
    public String positionIn(TableName table) {
        return inputs.stream()
                .filter(input -> input.table().equals(table))
                .map(JobInput::position)
                .findFirst()
                .orElse(Position.START);
    }
}
