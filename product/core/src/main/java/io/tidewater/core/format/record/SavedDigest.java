package io.tidewater.core.format.record;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.rows.BatchDigest;

/** A {@link BatchDigest} as it is stored. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"all", "first_row", "last_row"})
public record SavedDigest(long all, long firstRow, long lastRow) {
    public static SavedDigest of(BatchDigest digest) {
        return new SavedDigest(digest.all(), digest.firstRow(), digest.lastRow());
    }

    /** Whether the last row adds nothing to the hashes, so that they would be the same without it. */
    public boolean endsInNulls() {
        return lastRow == 0;
    }

    /** For a commit, whose count of rows is not kept beside its hash. */
    SavedDigest counting(int rows) {
        return endsInNulls() ? new SavedDigest(all + ((long) rows << Integer.SIZE), firstRow, lastRow) : this;
    }
}
