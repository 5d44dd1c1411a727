package io.tidewater.core.format.record;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobInput;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A job after one of its commits. It is stored as JSON, in the cursor of the job's transaction, so snapshots, splits and backups carry
 * it like any other cursor.
 */
public record SavedJob(long commit, List<Input> inputs, List<Output> outputs) {
    private static final String COMMIT = "commit ";
    private static final Pattern NUMBER = Pattern.compile("^" + COMMIT + "(\\d{1,18})");
    private static final String BY = " by ";

    public record Input(TableName table, String position) {}

    /**
     * What the job has written to one table.
     *
     * @param commits how many of the job's commits had rows for this table
     * @param lastCommit the job's number for the last of those
     * @param lastRows that commit's rows for this table
     * @param token that commit's holder, for whom the table has reserved them
     */
    public record Output(TableName table, long commits, long rows, long lastCommit, long lastRows, long token) {}

    public static SavedJob parse(@Nullable String cursor) {
        try {
            return cursor == null ? new SavedJob(0, List.of(), List.of()) : Wire.JSON.readValue(cursor, SavedJob.class);
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.CORRUPT, "a job's record cannot be read", e);
        }
    }

    public String encode() {
        return Wire.JSON.valueToTree(this).toString();
    }

    public Output output(TableName table) {
        return outputs.stream()
                .filter(output -> output.table.equals(table))
                .findFirst()
                .orElse(new Output(table, 0, 0, 0, 0, 0));
    }

    /** The outputs that the last commit had rows for. All earlier commits were finished before it was decided. */
    public List<Output> lastOutputs() {
        return outputs.stream().filter(output -> output.lastCommit == commit).toList();
    }

    /**
     * What one of those outputs saves with its rows. The holder's token tells this commit from one with the same number before the
     * job was deleted. A backup finds the positions in it, and keeps the inputs from being behind them.
     */
    public String cursorFor(Output output) {
        return inputs.stream()
                .map(input -> " " + input.position)
                .collect(Collectors.joining("", COMMIT + commit, BY + output.token));
    }

    /** Whether an output's cursor was saved by the holder with this token. */
    public static boolean isBy(long token, @Nullable String outputsCursor) {
        return outputsCursor != null && outputsCursor.endsWith(BY + token);
    }

    /** The job's number for the commit that saved this {@linkplain #cursorFor cursor}. */
    public static Optional<Long> commitIn(@Nullable String outputsCursor) {
        return Optional.ofNullable(outputsCursor)
                .flatMap(cursor -> NUMBER.matcher(cursor).results().findFirst())
                .map(found -> Long.parseLong(found.group(1)));
    }

    /** After the next commit, which has read to these positions, and has so many rows for each table. */
    public SavedJob next(long token, List<JobInput> read, Map<TableName, Long> rows) {
        var positions = new TreeMap<TableName, Input>();
        inputs.forEach(input -> positions.put(input.table, input));
        read.forEach(input -> positions.put(input.table(), new Input(input.table(), input.position())));
        var written = new TreeMap<TableName, Output>();
        outputs.forEach(output -> written.put(output.table, output));
        rows.forEach((table, count) -> {
            Output old = output(table);
            written.put(table, new Output(table, old.commits + 1, old.rows + count, commit + 1, count, token));
        });
        return new SavedJob(commit + 1, List.copyOf(positions.values()), List.copyOf(written.values()));
    }

    /** After a commit that only forgets this table. */
    public SavedJob without(TableName table) {
        return new SavedJob(
                commit + 1,
                inputs.stream().filter(input -> !input.table.equals(table)).toList(),
                outputs.stream().filter(output -> !output.table.equals(table)).toList());
    }

    public int tables() {
        return inputs.size() + outputs.size();
    }
}
