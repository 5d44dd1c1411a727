package io.tidewater.client;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import io.tidewater.client.job.JobRun;
import io.tidewater.client.scan.Scan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One run of a job with several inputs and outputs, for one thread that may block. Its commit stores the rows of all the outputs and
 * the inputs' positions, or nothing. So each input row counts in exactly one run, however runs are killed or overlap.
 *
 * <pre>{@code
 * try (var job = tidewater.job("enrich", List.of("air.flights", "air.weather"))) {
 *     RowBatch rows = transform(job.newRows("air.flights").readAll(), job.newRows("air.weather").readAll());
 *     job.append("air.detail", rows);
 *     job.append("air.summary", total(rows));
 *     job.commit();
 * }
 * }</pre>
 */
public final class Job implements AutoCloseable {
    private final Tidewater client;
    private final JobRun run;
    private final Map<TableName, Map<String, NewRows>> read = new LinkedHashMap<>();
    private final Set<TableName> marked = new HashSet<>();
    private final Map<TableName, StagedPart> own = new LinkedHashMap<>();
    private final Map<TableName, List<Part>> parts = new LinkedHashMap<>();
    private boolean appended;

    /** Why it takes nothing more, if it does not. */
    private @Nullable String unusable;

    /** The last scan of an input's new rows with one filter. */
    private record NewRows(Receipt receipt, ScanRequest request, Scan scan) {}

    Job(Tidewater client, JobRun run) {
        this.client = client;
        this.run = run;
    }

    /** The number of the job's last commit before this run, or 0. */
    public long commits() {
        return run.state().commits();
    }

    /** The version of an input that this run sees. Scan it to read a whole table, such as one to join with. */
    public Receipt receipt(String input) {
        TableName table = TableName.parse(input);
        return run.receipts().stream()
                .filter(receipt -> receipt.table().equals(table))
                .findFirst()
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.BAD_REQUEST, table + " is not among the inputs that " + this + " was opened with"));
    }

    /**
     * The input's rows that no earlier commit has read. The commit moves on only the inputs for which this was called, and is refused
     * unless their rows have been read to the end or {@linkplain #markRead marked as read}.
     */
    public Scan newRows(String input) {
        return newRows(input, ScanRequest.all());
    }

    /** The same with a choice of columns or a filter. The rows that it leaves out count as read. */
    public Scan newRows(String input, ScanRequest request) {
        Receipt receipt = receipt(input);
        if (request.limit() != null || request.since() != null) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "a job's new rows take no limit or since, which would skip some for ever");
        }
        checkUsable();
        ScanRequest since = request.withSince(run.state().positionIn(receipt.table()));
        Scan rows = client.scan(receipt, since);
        read.computeIfAbsent(receipt.table(), table -> new LinkedHashMap<>())
                .put(request.where() + " " + request.key(), new NewRows(receipt, since, rows));
        return rows;
    }

    /** Says that the job is done with this input's new rows, so that the commit moves past them whether or not it has read them. */
    public void markRead(String input) {
        checkUsable();
        TableName table = receipt(input).table();
        read.put(table, new LinkedHashMap<>());
        marked.add(table);
    }

    /** The schema in which this run writes to an output. */
    public Schema schema(String output) {
        checkUsable();
        return partOf(output).schema();
    }

    /** Adds rows to the commit. A failure ends the run, since a commit without them would leave this output behind the others. */
    public void append(String output, RowBatch batch) {
        add(() -> partOf(output).append(batch));
    }

    public void append(String output, Iterable<? extends Map<String, ?>> rows) {
        add(() -> partOf(output).append(rows));
    }

    /** See {@link TableWriter#deleteKeys}. */
    public void deleteKeys(String output, Iterable<? extends Map<String, ?>> keys) {
        add(() -> partOf(output).deleteKeys(keys));
    }

    /** Adds the parts that {@link StagedPart#finish} gave, in any process. */
    public void appendParts(String output, List<String> staged) {
        add(() -> {
            TableName table = TableName.parse(output);
            // In a table with a primary key, later rows win. So those that were appended before are listed before.
            StagedPart earlier = own.remove(table);
            if (earlier != null) {
                partsOf(table).add(client.await(earlier.finishLater()));
            }
            partsOf(table).addAll(staged.stream().map(Part::parse).toList());
        });
    }

    private void add(Runnable step) {
        checkUsable();
        unusable = "an append has failed";
        step.run();
        appended = true;
        unusable = null;
    }

    /** Ends the run, and returns the commit's number once every output has it. It is refused if it would skip unread rows. */
    public long commit() {
        checkUsable();
        unusable = "it has ended";
        read.values().forEach(scans -> scans.values().forEach(this::refuseIfUnread));
        var finishing = new LinkedHashMap<TableName, CompletableFuture<Part>>();
        own.forEach((table, part) -> finishing.put(table, part.finishLater()));
        finishing.forEach((table, part) -> partsOf(table).add(client.await(part)));
        return client.await(client.async().jobs().commit(run.handle().havingRead(read.keySet()), parts));
    }

    private void refuseIfUnread(NewRows rows) {
        TableName table = rows.receipt.table();
        String why;
        if (rows.scan.hasFailed()) {
            why = "reading " + table + " has failed, and a commit would skip its rows for good. Run it again";
        } else if (!marked.contains(table)
                && !rows.scan.hasGivenAllRows()
                && client.count(rows.receipt, rows.request) > 0) {
            String where = rows.request.where();
            why = "it has not read all the new rows of " + table + (where == null ? "" : " that pass " + where)
                    + ", and a commit would skip them for good. Read them to the end, or call markRead";
        } else {
            return;
        }
        abandon();
        throw new TidewaterException(ErrorCode.BAD_REQUEST, this + " stored nothing: " + why);
    }

    /** Ends the run on purpose without a commit. The next run reads the same rows. */
    public void abandon() {
        unusable = "it has ended";
        own.values().forEach(StagedPart::close);
    }

    /** Stores nothing, and throws if that leaves out rows. */
    @Override
    public void close() {
        boolean leftOut = unusable == null && appended;
        abandon();
        if (leftOut) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "rows were appended to " + this
                            + " and not committed, so they are not stored: call commit, or abandon");
        }
    }

    private StagedPart partOf(String output) {
        return own.computeIfAbsent(TableName.parse(output), table -> client.stage(output));
    }

    private List<Part> partsOf(TableName output) {
        return parts.computeIfAbsent(output, table -> new ArrayList<>());
    }

    private void checkUsable() {
        if (unusable != null) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "this run of " + this + " cannot be used: " + unusable + ". Run the job again");
        }
    }

    @Override
    public String toString() {
        return "job " + run.state().job();
    }
}
