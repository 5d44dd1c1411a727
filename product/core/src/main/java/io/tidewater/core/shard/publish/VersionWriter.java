package io.tidewater.core.shard.publish;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedRules;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.context.Uploads;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one version of a base table in two steps: it stores the version's metadata, and then logs the record that points the table at it
 * (rule R9). The caller must have the table's {@linkplain CommitQueues turn}. Runs on the loop.
 */
final class VersionWriter {
    /**
     * What one version changes.
     *
     * @param otherUploads those that the change's own objects were stored under before its turn
     */
    record Step(
            TableChange change,
            List<Long> otherUploads,
            @Nullable StagedCommit staged,
            Due due) {
        List<Merge> added() {
            return switch (change) {
                case TableChange.Append append -> append.merges();
                case TableChange.Commit _, TableChange.Alter _, TableChange.Replace _, TableChange.Remove _ ->
                    List.of();
            };
        }

        @Nullable
        Schema schema() {
            return switch (change) {
                case TableChange.Alter alter -> alter.newSchema();
                case TableChange.Append _, TableChange.Commit _, TableChange.Replace _, TableChange.Remove _ -> null;
            };
        }
    }

    private final ShardContext context;
    private final Lake lake;
    private final Demands demands;
    private final SchemaRewrites schemaRewrites;
    private final Consumer<Tablet> onUpkeep;

    VersionWriter(ShardContext context, Demands demands, SchemaRewrites schemaRewrites, Consumer<Tablet> onUpkeep) {
        this.context = context;
        this.lake = context.env().lake();
        this.demands = demands;
        this.schemaRewrites = schemaRewrites;
        this.onUpkeep = onUpkeep;
    }

    /** Takes both steps. */
    CompletableFuture<Void> commit(Tablet home, Step step) {
        return context.uploads()
                .withUploadId(
                        home.definition(),
                        uploadId ->
                                store(home, step, uploadId).thenCompose(version -> swap(home, version, step.added())));
    }

    /** Builds a version and stores it, and gives the record that would publish it. */
    CompletableFuture<LogRecord.Published> store(Tablet home, Step step, Uploads.UploadId uploadId) {
        BaseTable parent = home.home().base();
        CompletableFuture<Lake.Version> built = lake.commit(
                home.definition(),
                parent,
                step.change(),
                uploadId.keyPrefix(),
                context.commitTimeMillis(),
                objects -> context.upload(objects, step.due()));
        // The thread that built the version starts its uploads, so that they do not wait for a turn on the loop.
        CompletableFuture<Lake.Version> stored = built.thenCompose(version ->
                context.uploadElsewhere(version.uploads(), step.due()).thenApply(_ -> version));
        return context.resume(stored).thenApply(version -> {
            var uploads = new ArrayList<>(step.otherUploads());
            uploads.add(uploadId.number());
            return new LogRecord.Published(
                    home.ref(),
                    parent.metadataKey(),
                    SavedBase.of(version.base()),
                    step.added().stream().map(LogRecord.Span::of).toList(),
                    step.schema(),
                    version.obsolete(),
                    uploads,
                    step.staged(),
                    step.change() instanceof TableChange.Alter alter && alter.changesRules()
                            ? SavedRules.of(alter.to().rules())
                            : null,
                    step.change() instanceof TableChange.Remove remove
                            ? new LogRecord.Removed(remove.cut(), version.removedRows())
                            : null);
        });
    }

    /** Logs a version that is stored, and wakes those who waited for it. */
    CompletableFuture<Void> swap(Tablet home, LogRecord.Published version, List<Merge> added) {
        StagedCommit staged = version.commit();
        long rows = staged != null
                ? staged.rows()
                : added.stream()
                        .flatMap(merge -> merge.files().stream())
                        .mapToLong(DataFile::rows)
                        .sum();
        // Somebody always waits for a new schema.
        ShardLog.Pace pace = version.schema() != null ? ShardLog.Pace.NOW : demands.paceFor(home);
        return context.log().commit(version, pace).thenRun(() -> {
            context.counters().increment(Counters.Count.PUBLISHES);
            context.counters().add(Counters.Count.MERGED_ROWS, rows);
            schemaRewrites.published(home, version.schema() != null);
            demands.changed(home);
            if (!added.isEmpty() || staged != null) {
                // In a turn of its own, so that the checkpoints which waited for this version are answered first.
                context.chores().after(Duration.ZERO, () -> onUpkeep.accept(home));
            }
        });
    }
}
