package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidewater.api.job.JobInput;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobOutput;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls by which batch jobs commit, to one table or to several. Name them through {@link Call}. */
public interface CallsOnTransactions {
    /**
     * Takes a transaction's name, which fences its earlier holders.
     *
     * @param token drawn at random for each call, so that a repeat fences nobody
     * @param replaces the token of the only holder that it may fence, or 0 for none. So a late copy cannot fence a newer one
     */
    @JsonTypeName("open_transaction")
    record OpenTransaction(TableName table, String name, long token, long replaces)
            implements Call.ToTablet<Reply.Transaction> {}

    /**
     * Commits staged parts with a cursor. A commit that has none, and replaces nothing, is an {@link Call.Append}.
     *
     * @param replace a filter. The table's rows that pass it go in the same step, and all the parts' rows must pass it
     * @param schemaId the holder's, in whose names the filter is written. Absent for the current one
     * @param byWriter set by the first node if the sender is no admin, so that the table's rules decide whether it may replace
     */
    @JsonTypeName("commit_parts")
    record CommitParts(
            TableName table,
            String tableId,
            String name,
            long token,
            long number,
            @Nullable String cursor,
            List<Part> parts,
            @Nullable String replace,
            @Nullable Integer schemaId,
            @Nullable Boolean byWriter)
            implements Call.ToTablet<Reply.Done> {
        public CommitParts asWriter() {
            return new CommitParts(table, tableId, name, token, number, cursor, parts, replace, schemaId, true);
        }

        public boolean needsPermit() {
            return replace != null && Boolean.TRUE.equals(byWriter);
        }
    }

    /**
     * Makes a commit with {@code replace} only if the rows that pass its filter are exactly those of a receipt. It is a call of its
     * own because a node of 0.4 would ignore a new field, and replace the rows unchecked.
     *
     * @param read the receipt's pinned name
     */
    @JsonTypeName("commit_if_unchanged")
    record CommitIfUnchanged(CommitParts commit, String read) implements Call.ToTablet<Reply.Done> {
        public static final String NEEDS_REPLACE = "read says which rows a commit may replace, so it needs replace too";

        @Override
        public TableName table() {
            return commit.table();
        }
    }

    @JsonTypeName("list_transactions")
    record ListTransactions(TableName table) implements Call.ToTablet<Reply.Transactions> {}

    @JsonTypeName("delete_transaction")
    record DeleteTransaction(TableName table, String tableId, String name, long token)
            implements Call.ToTablet<Reply.Done> {}

    /** Takes a job's name as {@link OpenTransaction} does. It is answered once every output has the job's last commit. */
    @JsonTypeName("open_job")
    record OpenJob(JobName job, long token, long replaces) implements Call.ToJob<Reply.Job> {}

    /** The one commit that an opening allows. It is answered once every output has it. An input that is left out keeps its position. */
    @JsonTypeName("commit_job")
    record CommitJob(JobName job, long token, long number, List<JobInput> inputs, List<JobOutput> outputs)
            implements Call.ToJob<Reply.Done> {}

    @JsonTypeName("list_jobs")
    record ListJobs(String namespace) implements Call.ToJobs<Reply.Jobs> {}

    /** Takes a job's name as {@link OpenJob} does, and forgets the job, or {@code only} what it knows of one table. */
    @JsonTypeName("forget_job")
    record ForgetJob(
            JobName job,
            long token,
            long replaces,
            @Nullable TableName only) implements Call.ToJob<Reply.Done> {}
}
