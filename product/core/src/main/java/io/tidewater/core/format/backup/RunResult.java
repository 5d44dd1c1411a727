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
 * @param earlier the runs before this one that a backup still holds, newest first
 * @param through the last change that its index includes, if a follower made the run
 */
public record RunResult(
        long tables,
        long rows,
        int parts,
        List<Loss> losses,
        List<LogEnd> logEnds,
        List<CursorAhead> cursorsAhead,
        @Since(4) @Nullable List<Superseded> superseded,
        @Since(4) @Nullable List<DroppedPart> dropped,
        @Since(5) @Nullable List<EarlierRun> earlier,
        @Since(5) @Nullable ChangePlace through) {
    public RunResult {
        // An empty list is stored as an absent one, so that the entry needs no later format than its contents do.
        superseded = superseded == null || superseded.isEmpty() ? null : superseded;
        dropped = dropped == null || dropped.isEmpty() ? null : dropped;
        earlier = earlier == null || earlier.isEmpty() ? null : earlier;
    }

    public record Superseded(int part, TableName table) {}

    /**
     * Some dropped tables.
     *
     * @param asOfMillis when the last run began that found them
     * @param missedAtMillis when the first run began that did not
     */
    public record DroppedPart(int part, long asOfMillis, long missedAtMillis) {}

    /**
     * A run that a later one has replaced, and that can still be restored.
     *
     * @param asOfMillis when it began
     * @param replacedAtMillis when the next run that finished began
     */
    public record EarlierRun(
            long run,
            long asOfMillis,
            long replacedAtMillis,
            long tables,
            long rows,
            int parts,
            @Nullable List<Superseded> superseded) {
        /** The same, but replaced no later than this. */
        public EarlierRun replacedBy(long millis) {
            return new EarlierRun(run, asOfMillis, Math.min(replacedAtMillis, millis), tables, rows, parts, superseded);
        }

        public RunResult result() {
            return new RunResult(tables, rows, parts, List.of(), List.of(), List.of(), superseded, null, null, null);
        }
    }

    public List<EarlierRun> earlierRuns() {
        return earlier == null ? List.of() : earlier;
    }

    public List<DroppedPart> droppedParts() {
        return dropped == null ? List.of() : dropped;
    }

    public boolean supersedes(int part, TableName table) {
        return superseded != null && superseded.contains(new Superseded(part, table));
    }
}
