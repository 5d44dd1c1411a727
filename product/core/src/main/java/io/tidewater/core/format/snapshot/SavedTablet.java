package io.tidewater.core.format.snapshot;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Since;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.SavedMerge;
import io.tidewater.core.format.record.SavedPrimaryKey;
import io.tidewater.core.format.record.SavedRules;
import io.tidewater.core.format.record.StagedBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tablet in a snapshot.
 *
 * @param schemas indexes into the snapshot's schemas, since thousands of tables may share one
 */
public record SavedTablet(
        TableName table,
        String tableId,
        int index,
        int tablets,
        List<Integer> schemas,
        List<String> partitionBy,
        @Nullable Integer folderSalt,
        @Nullable SavedRules rules,
        @Since(5) @Nullable SavedPrimaryKey primaryKey,
        @Nullable SavedHome home,
        List<StreamEntry> streams,
        List<FormerWriter> formerWriters,
        long lastToken,
        List<SavedKey> keys,
        List<SavedTransaction> transactions,
        List<StagedBatch> staged,
        @Since(4) @Nullable List<CommittedBatch> committed,
        long retiredThrough,
        List<SavedMerge> merges,
        List<SavedGeneration> generations,
        long openGeneration,
        List<SavedCut> cuts,
        @Nullable Long ticketBase,
        @Nullable Long lastWriteMillis) {
    public SavedTablet {
        // An absent list is read as an empty one, which level 3 may not write.
        committed = committed == null || committed.isEmpty() ? null : committed;
    }

    /**
     * What only a table's first tablet holds.
     *
     * @param published for each tablet, the generation through which {@code base} holds its rows
     */
    public record SavedHome(SavedBase base, List<Long> published, int installedSchemas, boolean dropped) {}

    /**
     * A part's batch that has been committed.
     *
     * @param place a hash of its part's id and its index
     * @param hash of its digest and its count of rows
     * @param schemaId in which its rows were read, if that is known
     */
    public record CommittedBatch(
            long place,
            long hash,
            long atMillis,
            @Since(4) @Nullable Integer schemaId) {}

    /** An open whose writer has since been replaced or deleted. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"fingerprint", "ended_at_millis"})
    public record FormerWriter(long fingerprint, long endedAtMillis) {}

    SavedTablet withoutRows() {
        return new SavedTablet(
                table,
                tableId,
                index,
                tablets,
                schemas,
                partitionBy,
                folderSalt,
                rules,
                primaryKey,
                home,
                streams,
                formerWriters,
                lastToken,
                keys,
                transactions,
                staged,
                committed,
                retiredThrough,
                merges,
                generations.stream().map(SavedGeneration::withoutRows).toList(),
                openGeneration,
                cuts,
                ticketBase,
                lastWriteMillis);
    }
}
