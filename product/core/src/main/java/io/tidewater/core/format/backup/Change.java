package io.tidewater.core.format.backup;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Since;
import io.tidewater.core.format.record.SavedNamespace;
import java.util.List;

/**
 * One step by which a backup follows its cluster between runs. It counts whole, once it is stored.
 *
 * @param id random, so that no two followers store the same bytes or use the same keys for parts
 * @param asOfMillis when the reading of the cluster began
 * @param first some of the tables that have changed
 * @param parts how many further objects hold the rest of them
 * @param gone the tables that the cluster no longer has
 * @param namespaces the rules that are new
 */
@Since(5)
public record Change(
        String id,
        long asOfMillis,
        Part first,
        int parts,
        List<TableName> gone,
        List<SavedNamespace> namespaces,
        List<LogEnd> logEnds) {
    public static final String FOLDER = "changes/";

    /**
     * Some tables of a change.
     *
     * @param packs those that these tables have rows in, and that the backup did not name before
     */
    @Since(5)
    public record Part(List<Edit> tables, List<Copy> packs) {
        public static final Part EMPTY = new Part(List.of(), List.of());
    }

    /**
     * A table's new entry, without the long lists that its last one had.
     *
     * @param table lists only the copies that it has gained, and only the merges after those that it keeps
     * @param lostFromBase with {@code lostFromMerged}, the copies that it no longer names
     * @param keptMerges for each tablet, how many of the last entry's newest merges come first. Empty if there was no last entry
     */
    public record Edit(
            IndexPart.IndexedTable table,
            List<Copy> lostFromBase,
            List<Copy> lostFromMerged,
            List<Integer> keptMerges) {}
}
