package io.tidewater.core.format.backup;

import io.tidewater.core.format.Since;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedDefinition;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.SavedMerge;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.snapshot.SavedGeneration;
import io.tidewater.core.format.snapshot.SavedTablet.CommittedBatch;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.StreamEntry;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some tables of a backup, and where their objects are.
 *
 * @param packs those that any of these tables has rows in
 * @param namespaces the rules of all namespaces, in a part of their own
 */
public record IndexPart(List<IndexedTable> tables, List<Copy> packs, List<SavedNamespace> namespaces) {
    public static final String FOLDER = "index/";

    /**
     * A table.
     *
     * @param baseRows how many the base table holds
     * @param baseObjects all that the base table's current snapshot reaches
     * @param mergedFiles those of merges that are not in the base table, and the files and lists of staged parts
     */
    public record IndexedTable(
            SavedDefinition definition,
            SavedBase base,
            long baseRows,
            List<Copy> baseObjects,
            List<Copy> mergedFiles,
            List<IndexedTablet> tablets) {}

    /** A tablet. Its merges follow the generation that is {@code published}, and its other generations follow those. */
    public record IndexedTablet(
            List<StreamEntry> streams,
            long lastToken,
            List<SavedKey> keys,
            List<SavedTransaction> transactions,
            List<StagedBatch> staged,
            @Since(4) @Nullable List<CommittedBatch> committed,
            long published,
            List<SavedMerge> merges,
            List<SavedGeneration> generations,
            long sealedThrough) {
        public IndexedTablet {
            // An absent list is read as an empty one, which a backup of a cluster at level 3 must not have.
            committed = committed == null || committed.isEmpty() ? null : committed;
        }
    }

    public static String keyOf(long run, int part) {
        return keysOf(run) + part;
    }

    /** What the keys of a run's parts and notes start with. */
    public static String keysOf(long run) {
        return FOLDER + run + "-";
    }

    /** Release 0.4 stored a run's whole entry here, and left its superseded and dropped parts out of the one under {@code runs/}. */
    public static String keyOfNotes(long run) {
        return keysOf(run) + "notes";
    }

    public Stream<Copy> copies() {
        return Stream.concat(
                packs.stream(),
                tables.stream()
                        .flatMap(table -> Stream.concat(table.baseObjects.stream(), table.mergedFiles.stream())));
    }
}
