package io.tidewater.core.format.snapshot;

import io.tidewater.core.format.record.LogRecord;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's uploads: all below {@code next} are committed or swept, except the {@code gaps}.
 *
 * @param uploads the prefix of their keys
 * @param endedAtMillis when a claim or a split ended the epoch; nothing in it can be committed after that
 * @param swept whether it has been swept since it ended
 * @param hadTablets whether the shard had any at the end, in whose folders the epoch may have left orphans
 * @param creating uploads for new tables that have not been committed, and the folders of tables that were dropped after the end
 */
public record UploadEpoch(
        String uploads,
        long next,
        List<Long> gaps,
        @Nullable Long endedAtMillis,
        boolean swept,
        boolean hadTablets,
        List<LogRecord.Creating> creating) {
    public UploadEpoch with(boolean nowSwept, List<LogRecord.Creating> folders) {
        return new UploadEpoch(uploads, next, gaps, endedAtMillis, nowSwept, hadTablets, folders);
    }

    public boolean isUncommitted(long number) {
        return number >= next || Collections.binarySearch(gaps, number) >= 0;
    }
}
