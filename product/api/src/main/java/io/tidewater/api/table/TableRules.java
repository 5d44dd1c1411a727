package io.tidewater.api.table;

import io.tidewater.api.schema.Schema;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What an admin has decided for a table, apart from its columns. A rule names a column by its field id. Only the table's home
 * is sure to have the newest rules.
 *
 * @param revision how often they have changed, so that a late copy of one change cannot undo the next
 * @param partitionings every one that the table has had, or none while its first holds as it was typed
 * @param writersMayReplace whether a commit may replace rows without the admin role
 * @param gainsColumns whether the table gains the columns that writers bring
 * @param restoring names the source of a table whose restore has not finished. It takes no other writer, and may be dropped unasked
 * @param keepDeletesMillis absent if {@link #keepDeletes} is the usual
 * @param publishesEveryMerge whether background merges get a version although nobody has asked for one. If absent, the namespace says
 */
public record TableRules(
        int revision,
        List<Partitioning> partitionings,
        boolean writersMayReplace,
        boolean gainsColumns,
        @Nullable Retention retention,
        Sorting sorting,
        @Nullable String restoring,
        @Nullable Long keepDeletesMillis,
        @Nullable Boolean publishesEveryMerge)
        implements Rules {
    public static final TableRules NONE =
            new TableRules(0, List.of(), false, false, null, Sorting.NONE, null, null, null);

    private static final Duration USUAL_KEEP_DELETES = Duration.ofDays(7);

    /** The rules that an admin sets one at a time, in the order of {@link #each}. */
    public enum Rule {
        PARTITIONING,
        ALLOW_REPLACE,
        GAIN_COLUMNS,
        RETENTION,
        SORTING,
        KEEP_DELETES,
        PUBLISHING
    }

    public TableRules {
        partitionings = List.copyOf(partitionings);
    }

    /** Partitionings are only ever added, and a rename may list the first without changing it. */
    @Override
    public List<?> each() {
        return Arrays.asList(
                Math.max(1, partitionings.size()),
                writersMayReplace,
                gainsColumns,
                retention,
                sorting,
                keepDeletesMillis,
                publishesEveryMerge);
    }

    /**
     * Those that a new table with this schema takes over. They come from a client, so each is checked against it. A retention is
     * not among them: the new table may be an archive of this one, and nobody has asked to have its rows erased.
     */
    public TableRules forNewTable(Schema schema) {
        return new TableRules(
                0,
                List.of(),
                writersMayReplace,
                gainsColumns,
                null,
                sorting.forNewTable(schema),
                null,
                null,
                publishesEveryMerge);
    }

    /** Why the field with this id cannot be dropped, if a rule goes by it. */
    public Optional<String> useOf(int fieldId) {
        if (retention != null && retention.fieldId() == fieldId) {
            return Optional.of("the table's retention goes by it");
        }
        if (sorting.keys().stream().anyMatch(key -> key.fieldId() == fieldId)) {
            return Optional.of("the table is sorted by it, so change its sort order first");
        }
        return Optional.empty();
    }

    public TableRules withRetention(@Nullable Retention other) {
        return new TableRules(
                revision,
                partitionings,
                writersMayReplace,
                gainsColumns,
                other,
                sorting,
                restoring,
                keepDeletesMillis,
                publishesEveryMerge);
    }

    public TableRules withRestoring(@Nullable String source) {
        return new TableRules(
                revision,
                partitionings,
                writersMayReplace,
                gainsColumns,
                retention,
                sorting,
                source,
                keepDeletesMillis,
                publishesEveryMerge);
    }

    @Override
    public TableRules withRevision(int other) {
        return new TableRules(
                other,
                partitionings,
                writersMayReplace,
                gainsColumns,
                retention,
                sorting,
                restoring,
                keepDeletesMillis,
                publishesEveryMerge);
    }

    public TableRules withPartitionings(List<Partitioning> others) {
        return new TableRules(
                revision,
                others,
                writersMayReplace,
                gainsColumns,
                retention,
                sorting,
                restoring,
                keepDeletesMillis,
                publishesEveryMerge);
    }

    TableRules withWritersMayReplace(boolean allowed) {
        return new TableRules(
                revision,
                partitionings,
                allowed,
                gainsColumns,
                retention,
                sorting,
                restoring,
                keepDeletesMillis,
                publishesEveryMerge);
    }

    public TableRules withGainsColumns(boolean other) {
        return new TableRules(
                revision,
                partitionings,
                writersMayReplace,
                other,
                retention,
                sorting,
                restoring,
                keepDeletesMillis,
                publishesEveryMerge);
    }

    /** How long a table with a key remembers that a key was deleted, so that followers hear of it and older versions stay out. */
    public Duration keepDeletes() {
        return keepDeletesMillis == null ? USUAL_KEEP_DELETES : Duration.ofMillis(keepDeletesMillis);
    }

    TableRules withKeepDeletes(@Nullable Long millis) {
        return new TableRules(
                revision,
                partitionings,
                writersMayReplace,
                gainsColumns,
                retention,
                sorting,
                restoring,
                millis,
                publishesEveryMerge);
    }

    TableRules withPublishesEveryMerge(@Nullable Boolean other) {
        return new TableRules(
                revision,
                partitionings,
                writersMayReplace,
                gainsColumns,
                retention,
                sorting,
                restoring,
                keepDeletesMillis,
                other);
    }

    TableRules withSorting(Sorting other) {
        return new TableRules(
                revision,
                partitionings,
                writersMayReplace,
                gainsColumns,
                retention,
                other,
                restoring,
                keepDeletesMillis,
                publishesEveryMerge);
    }
}
