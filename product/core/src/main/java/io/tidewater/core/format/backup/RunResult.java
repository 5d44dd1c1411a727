package io.tidewater.core.format.backup;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a run of a backup or a restore has made.
 *
 * @param parts how many objects a backup's index has
 * @param losses those that a restore has accepted
 * @param logEnds how far a backup has read each shard
 * @param cursorsAhead those that a restore has found
 * @param superseded the entries of a backup's index that later ones replace
 * @param dropped further parts of its index, with tables that the cluster no longer has. The newest come first
 */
public record RunResult(
        long tables,
        long rows,
        int parts,
        List<Loss> losses,
        List<LogEnd> logEnds,
        List<CursorAhead> cursorsAhead,
        @Since(4) @Nullable List<Superseded> superseded,
        @Since(4) @Nullable List<DroppedPart> dropped) {
    public RunResult {
        // An empty list is stored as an absent one, so that the entry needs no later format than its contents do.
        superseded = superseded == null || superseded.isEmpty() ? null : superseded;
        dropped = dropped == null || dropped.isEmpty() ? null : dropped;
    }

    public record Superseded(int part, TableName table) {}

    /**
     * Some dropped tables.
     *
     * @param asOfMillis when the last run began that found them
     * @param missedAtMillis when the first run began that did not
     */
    public record DroppedPart(int part, long asOfMillis, long missedAtMillis) {}

    public List<DroppedPart> droppedParts() {
        return dropped == null ? List.of() : dropped;
    }

    public boolean supersedes(int part, TableName table) {
        return superseded != null && superseded.contains(new Superseded(part, table));
    }
}
