package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Keeps writers from a table that is being restored. Its cursors and keys stand for rows that may never arrive, and the next run
 * drops it (journal/decisions/repair/a-restore-owns-its-table.md).
 */
final class UnfinishedRestores {
    private UnfinishedRestores() {}

    static @Nullable Outcome refusalFor(LogRecord.OfTablet record, TableDefinition table) {
        String source = table.rules().restoring();
        if (record instanceof LogRecord.Drop drop
                && drop.restoring() != null
                && !drop.restoring().equals(source)) {
            return new Outcome.Refused(
                    ErrorCode.TABLE_EXISTS, "the restore of " + table.name() + " has finished, so it was not dropped");
        }
        if (source == null || !admitsAWriter(record)) {
            return null;
        }
        return new Outcome.Refused(
                ErrorCode.BAD_REQUEST,
                table.name() + " takes no writes until its restore has finished. Send the same request again then."
                        + " If `tidewater restore --table` was stopped, run it again or drop the table");
    }

    /** Every other write needs a token that one of these gave. */
    private static boolean admitsAWriter(LogRecord.OfTablet record) {
        return switch (record) {
            case LogRecord.Open _ -> true;
            case LogRecord.Hold hold -> !RestoringTransaction.isNamed(hold.name());
            case LogRecord.Append append -> append.posted();
            case LogRecord.Uploaded uploaded -> uploaded.append().posted();
            case LogRecord.Staged staged -> staged.batch().token() == 0;
            default -> false;
        };
    }
}
