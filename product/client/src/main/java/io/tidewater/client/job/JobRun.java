package io.tidewater.client.job;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.job.JobInput;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One run of a job: the job as it was opened, and a receipt of each input from after that. */
public record JobRun(JobState state, List<Receipt> receipts) {
    /** A run as the HTTP routes and the command line show it. */
    public record Shown(JobName job, String handle, long commits, Map<String, NewRows> inputs) {}

    /** An input's new rows are those of a scan of {@code pinnedName} with this {@code since}. */
    public record NewRows(String pinnedName, String since, String position) {}

    public JobHandle handle() {
        return new JobHandle(
                state.job(),
                state.token(),
                state.commits() + 1,
                receipts.stream()
                        .map(receipt -> new JobInput(receipt.table(), receipt.position()))
                        .toList());
    }

    public Shown shown() {
        var inputs = new LinkedHashMap<String, NewRows>();
        receipts.forEach(receipt -> inputs.put(
                receipt.table().toString(),
                new NewRows(PinnedName.of(receipt), state.positionIn(receipt.table()), receipt.position())));
        return new Shown(state.job(), handle().toString(), state.commits(), inputs);
    }
}
