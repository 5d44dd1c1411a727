package io.tidewater.client.job;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobInput;
import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The right to make one commit of a job, with the positions that it saves. As text, it serves a job that keeps no client open. */
public record JobHandle(JobName job, long token, long number, List<JobInput> inputs) {
    private static final int FIELDS_BEFORE_INPUTS = 3;

    /** Fails unless the text is a handle of that job. A name without a namespace is enough. */
    public static JobHandle parse(String text, String job) {
        JobHandle handle;
        try {
            String[] words =
                    new String(Base64.getUrlDecoder().decode(text.strip()), StandardCharsets.UTF_8).split(" ", -1);
            var inputs = new ArrayList<JobInput>();
            for (int at = 0; at < words.length - FIELDS_BEFORE_INPUTS; at += 2) {
                inputs.add(new JobInput(TableName.parse(words[at]), words[at + 1]));
            }
            // The name comes last, so that a handle which was cut short is refused, and does not lose an input.
            int at = 2 * inputs.size();
            handle = new JobHandle(
                    JobName.parse(words[at + 2]), Long.parseLong(words[at]), Long.parseLong(words[at + 1]), inputs);
        } catch (IllegalArgumentException | IndexOutOfBoundsException | TidewaterException e) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "this is not a job's handle: give the one from opening the job", e);
        }
        if (!handle.job.toString().equals(job) && !handle.job.name().equals(job)) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "this is a handle of another job, " + handle.job);
        }
        return handle;
    }

    /** The same right, but the other inputs keep their positions. */
    public JobHandle havingRead(Set<TableName> read) {
        return new JobHandle(
                job,
                token,
                number,
                inputs.stream().filter(input -> read.contains(input.table())).toList());
    }

    @Override
    public String toString() {
        String words = inputs.stream()
                        .map(input -> input.table() + " " + input.position() + " ")
                        .collect(Collectors.joining())
                + token + " " + number + " " + job;
        return Base64.getUrlEncoder().withoutPadding().encodeToString(words.getBytes(StandardCharsets.UTF_8));
    }
}
