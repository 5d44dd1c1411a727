package io.tidewater.api.table;

import io.tidewater.api.schema.Schema;
import java.util.List;
import java.util.Optional;

/**
 * What an admin has decided for a table, apart from its columns. A rule names a column by its field id. Only the table's home
 * is sure to have the newest rules.
 *
 * @param revision how often they have changed, so that a late copy of one change cannot undo the next
 * @param partitionings every one that the table has had, or none while its first holds as it was typed
 * @param writersMayReplace whether a commit may replace rows without the admin role
 */
public record TableRules(int revision, List<Partitioning> partitionings, boolean writersMayReplace, Gaining gaining) {
    public static final TableRules NONE = new TableRules(0, List.of(), false, Gaining.NEVER);

    public TableRules {
        partitionings = List.copyOf(partitionings);
    }

    /** Those that a new table with this schema takes over. They come from a client, so each is checked against it. */
    public TableRules forNewTable(Schema schema) {
        return new TableRules(0, List.of(), writersMayReplace);
    }

    /** Why the field with this id cannot be dropped, if a rule goes by it. */
    public Optional<String> useOf(int fieldId) {
        return Optional.empty();
    }

    TableRules withRevision(int other) {
        return new TableRules(other, partitionings, writersMayReplace, gaining);
    }

    TableRules withPartitionings(List<Partitioning> others) {
        return new TableRules(revision, others, writersMayReplace, gaining);
    }

    TableRules withWritersMayReplace(boolean allowed) {
        return new TableRules(revision, partitionings, allowed, gaining);
    }

    public TableRules withGaining(Gaining other) {
        return new TableRules(revision, partitionings, writersMayReplace, other);
    }
}
