package io.tidewater.core.format.backup;

import java.util.List;

/**
 * What a run of a backup or a restore has made.
 *
 * @param parts how many objects a backup's index has
 * @param losses those that a restore has accepted
 * @param logEnds how far a backup has read each shard
 * @param cursorsAhead those that a restore has found
 */
public record RunResult(
        long tables, long rows, int parts, List<Loss> losses, List<LogEnd> logEnds, List<CursorAhead> cursorsAhead) {}
