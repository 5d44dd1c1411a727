package io.tidewater.core.port;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableName;

/**
 * The rows that pass a replacement's filter in the version that its job read.
 *
 * @param position that version's
 * @param sequence no row of that version has a later stamp
 */
public record RowsRead(Position position, long sequence, long rows) {
    /**
     * Fails unless the rows that are about to be removed are these. Rows up to a stamp can only leave a table, so if none is newer
     * and their number is the same, they are the same rows.
     */
    public void requireSame(TableName table, long rowsNow, long newestStamp) {
        if (newestStamp > sequence || rowsNow != rows) {
            throw new TidewaterException(
                    ErrorCode.ROWS_CHANGED,
                    "rows of %s that pass the filter have been %s since the job read them (%d then, %d now), so nothing was replaced or stored. Run the job again, so that it reads them afresh"
                            .formatted(table, newestStamp > sequence ? "added" : "removed", rows, rowsNow));
        }
    }
}
