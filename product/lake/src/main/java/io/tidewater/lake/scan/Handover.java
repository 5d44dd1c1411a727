package io.tidewater.lake.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;

/**
 * What a scan's reader takes in place of decoded rows.
 *
 * @param mostBytes the scan fails with {@link TooLarge} as soon as its manifests and files are known to be more
 */
public record Handover(Form form, long mostBytes) {
    public static final Handover NONE = of(Form.ROWS);

    public enum Form {
        ROWS,
        COPIES,
        /** Of large files. Small ones are copied. */
        RANGES,
        WHOLE_FILES
    }

    public static final class TooLarge extends TidewaterException {
        private static final long serialVersionUID = 1;

        public TooLarge() {
            super(ErrorCode.LIMIT_EXCEEDED, "the scan is too large for one reply");
        }
    }

    public static Handover of(Form form) {
        return new Handover(form, Long.MAX_VALUE);
    }
}
