package io.tidewater.bench.load;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.bench.data.Inspection;
import io.tidewater.bench.history.History;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.workload.Workload;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Transaction;
import io.tidewater.client.scan.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The whole of a batch job, as a user writes it: it checkpoints its tables, reads the rows since its last run, and commits some
 * of them to each table's output, together with its new position.
 */
record BatchJob(Arrival arrival, Workload.Commit commit, Stage stage) {
    static final String TRANSACTION = "bench";

    private static final long FIRST_BACKOFF_MILLIS = 200;

    /**
     * A run that another copy of the job fences, or whose read breaks off, begins again, as its scheduler would have it do.
     *
     * @param later takes the work that is not to be timed
     */
    void run(Tidewater client, Supplier<List<Receipt>> checkpoint, Consumer<Runnable> later)
            throws InterruptedException {
        for (int attempt = 0; ; attempt++) {
            var outputs = new ArrayList<Transaction>();
            try {
                arrival.tables()
                        .forEach(table -> outputs.add(client.transaction(
                                stage.dataset().nameOf(table.output()).toString(), TRANSACTION)));
                List<Receipt> receipts = checkpoint.get();
                for (int i = 0; i < outputs.size(); i++) {
                    later.accept(transform(client, arrival.tables().get(i), receipts.get(i), outputs.get(i)));
                }
                return;
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.TRANSACTION_FENCED && !e.code().retryable()) {
                    throw e;
                }
            } finally {
                outputs.forEach(Transaction::abandon);
            }
            Thread.sleep(ThreadLocalRandom.current().nextLong(FIRST_BACKOFF_MILLIS << Math.min(attempt, 6)));
        }
    }

    /** Gives what checks the values that were read, and records the commit. */
    private Runnable transform(Tidewater client, Table table, Receipt receipt, Transaction output) {
        String since = output.cursor();
        var read = new Inspection(stage.dataset().makerOf(table), true);
        try (Scan scan = client.scan(receipt, ScanRequest.all().withSince(since))) {
            for (RowBatch batch : scan) {
                long[] ids = Inspection.idsOf(batch);
                output.append(batch.select(IntStream.range(0, batch.rowCount())
                        .filter(row -> commit.keeps(ids[row]))
                        .toArray()));
                read.addForLater(batch);
            }
        }
        long number = output.commit(receipt.position());
        long ended = stage.clock().micros();
        return stage.lull()
                .after(() -> stage.recorder()
                        .add(new History.Commit(
                                arrival.number(),
                                table.number(),
                                number,
                                since,
                                Objects.requireNonNull(receipt.position()),
                                ended,
                                read.result())));
    }
}
