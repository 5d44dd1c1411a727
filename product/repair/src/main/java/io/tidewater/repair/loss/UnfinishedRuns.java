package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Wire;
import io.tidewater.core.format.Envelope;
import io.tidewater.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What runs that were cut short had to report. Repairing a shard removes the signs by which the next run would find that out. */
final class UnfinishedRuns {
    private static final String FOLDER = Repair.GIVEN_UP + "unfinished/";

    /** See {@link Repair.Plan}. */
    record Report(
            Set<TableName> tables,
            Set<TableName> vanished,
            Set<TableName> holed,
            Set<TableName> ahead,
            Map<TableName, Retention.ByName> retentions,
            Map<String, Retention.ByName> defaultRetentions) {}

    private final ObjectStore store;

    UnfinishedRuns(ObjectStore store) {
        this.store = store;
    }

    void add(Repair.Plan plan, long nowMillis) {
        var report = new Report(
                plan.tables(),
                plan.vanished(),
                plan.holed(),
                plan.ahead(),
                plan.retentions(),
                plan.defaultRetentions());
        try {
            await(store.upload(FOLDER + nowMillis, Wire.JSON.writeValueAsBytes(report)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<Report> fetch() {
        return await(store.list(FOLDER)).stream()
                .flatMap(key -> await(store.find(key)).map(json -> parse(key, json)).stream())
                .toList();
    }

    void clear() {
        await(store.delete(await(store.list(FOLDER))));
    }

    private static Report parse(String key, byte[] json) {
        try {
            return Wire.JSON.readValue(json, Report.class);
        } catch (IOException e) {
            throw Envelope.unreadable(key, e);
        }
    }
}
