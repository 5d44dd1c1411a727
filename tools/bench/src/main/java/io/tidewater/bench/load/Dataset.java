package io.tidewater.bench.load;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableName;
import io.tidewater.bench.data.Inspection;
import io.tidewater.bench.data.RowMaker;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Read;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.workload.ColumnSpec;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.client.Tidewater;
import io.tidewater.client.scan.Scan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A plan's tables on one cluster. Thread-safe. */
final class Dataset {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    private final Access access;
    private final Map<String, RowMaker> makers;

    /** Whoever waits for a read. */
    interface Reader {
        Reader TIMED = Inspection::addForLater;

        /** Has the batch inspected. */
        void take(Inspection inspection, RowBatch batch);

        default void progressed() {}

        /** Whether to try again. */
        default boolean isPatient() {
            return true;
        }
    }

    Dataset(Plan plan, Access access) {
        this.access = access;
        this.makers = plan.workload().groups().stream()
                .collect(Collectors.toMap(Group::name, group -> new RowMaker(plan, group)));
    }

    Access access() {
        return access;
    }

    TableName nameOf(Table table) {
        return table.in(access.namespace());
    }

    RowMaker makerOf(Table table) {
        return Objects.requireNonNull(makers.get(table.group().name())).of(table);
    }

    Inspection read(Tidewater client, Read read, boolean baseOnly, Reader reader) throws InterruptedException {
        ScanRequest request = ScanRequest.all()
                .withBaseOnly(baseOnly)
                .withColumns(read.scope().allColumns() ? null : List.of(ColumnSpec.ROW_ID))
                .withWhere(read.scope().lastMicros() == null ? null : dueAt(">=", read.sinceMicros()));
        return scan(client, read.table(), request, reader);
    }

    /** A condition on the time at which a row was flushed. */
    static String dueAt(String comparison, long micros) {
        return ColumnSpec.DUE_AT + " " + comparison + " '" + RowMaker.dueAt(micros) + "'";
    }

    /** A scan that breaks off in a way that a retry may cure is run again from its start. */
    Inspection scan(Tidewater client, Table table, ScanRequest request, Reader reader) throws InterruptedException {
        while (true) {
            try (Scan scan = client.scan(nameOf(table).toString(), request)) {
                var inspection = new Inspection(makerOf(table), request.columns() == null);
                for (RowBatch batch : scan) {
                    reader.take(inspection, batch);
                    reader.progressed();
                }
                reader.progressed();
                return inspection;
            } catch (TidewaterException e) {
                if (!e.code().retryable() || !reader.isPatient()) {
                    throw e;
                }
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }
}
