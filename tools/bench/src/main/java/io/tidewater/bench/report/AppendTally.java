package io.tidewater.bench.report;

import io.tidewater.bench.check.Ledger;
import io.tidewater.bench.history.AckLog;
import io.tidewater.bench.history.Latencies;
import io.tidewater.bench.plan.Job;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.plan.Table;
import java.util.ArrayList;
import java.util.List;

/** The appends of a run: overall, by the second in which they fell due, and by the bursts that they met. */
final class AppendTally {
    final Latencies overall = new Latencies();
    final List<Second> seconds = new ArrayList<>();
    long rowsAcknowledged;
    long unfinished;
    long longestTableGapMicros;
    long longestStreamGapMicros;

    private final Plan plan;
    private final Ledger ledger;
    private final Job[] jobsByStream;

    static final class Second {
        final Latencies waits = Latencies.rough();
        final List<Burst> bursts;
        long rows;

        Second(List<Burst> bursts) {
            this.bursts = bursts;
        }
    }

    /** Also adds to each burst's appends. */
    AppendTally(Plan plan, Ledger ledger, List<Burst> bursts) {
        this.plan = plan;
        this.ledger = ledger;
        for (long from = 0; from <= plan.workload().durationMicros(); from += 1_000_000) {
            long start = from;
            seconds.add(new Second(bursts.stream()
                    .filter(burst -> burst.waitingBetween(start, start + 1_000_000))
                    .toList()));
        }
        jobsByStream = new Job[plan.streams().size()];
        plan.jobs().forEach(job -> job.streams().forEach(stream -> jobsByStream[stream.number()] = job));
        plan.tables().stream().filter(table -> table.streams() > 0).forEach(this::addTable);
    }

    private void addTable(Table table) {
        var tableGaps = new WriteGaps();
        long flushMicros = plan.streamsOf(table).getFirst().flushes().everyMicros();
        for (Stream stream : plan.streamsOf(table)) {
            WriteGaps streamGaps = addStream(stream);
            longestStreamGapMicros = Math.max(longestStreamGapMicros, streamGaps.longestMicros(flushMicros));
            tableGaps.addAll(streamGaps);
        }
        longestTableGapMicros = Math.max(longestTableGapMicros, tableGaps.longestMicros(flushMicros));
    }

    private WriteGaps addStream(Stream stream) {
        Job job = jobsByStream[stream.number()];
        var gaps = new WriteGaps();
        long rows = 0;
        for (AckLog.Cursor ack = ledger.logOf(stream).cursor(); ack.advance(); rows = ack.rows()) {
            long due = stream.flushes().timeOf(ack.flush());
            Second second = seconds.get((int) (due / 1_000_000));
            second.waits.add(ack.micros() - due);
            second.rows += ack.rows() - rows;
            if (due >= plan.workload().warmupMicros()) {
                addMeasured(second, due, ack.micros() - due);
                gaps.add(Math.max(due, job.lastReturnBy(ack.micros())), ack.micros());
            }
        }
        rowsAcknowledged += rows;
        unfinished += appendsAfter(stream, rows, job.maxBatchRows());
        return gaps;
    }

    private void addMeasured(Second second, long due, long wait) {
        overall.add(wait);
        for (Burst burst : second.bursts) {
            if (burst.waitingBetween(due, due)) {
                burst.appends().add(wait);
            }
        }
    }

    private static long appendsAfter(Stream stream, long rows, int maxBatchRows) {
        long appends = 0;
        for (long from = rows; from < stream.totalRows(); ) {
            long to = stream.rowsBefore(stream.flushOf(from) + 1);
            appends += Math.ceilDiv(to - from, maxBatchRows);
            from = to;
        }
        return appends;
    }
}
