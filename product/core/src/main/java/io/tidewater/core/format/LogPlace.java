package io.tidewater.core.format;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.regex.Matcher;

/** Where a log object lies. Positions count on from one segment to the next. */
public record LogPlace(long position, Segment segment) {
    public static LogPlace of(String key) {
        Matcher parts = Keys.LOG_OBJECT.matcher(key);
        if (!parts.matches()) {
            throw new TidewaterException(ErrorCode.CORRUPT, "object " + key + " is not one that Tidewater writes");
        }
        String bucket = parts.group("bucket");
        String id = parts.group("id");
        return new Segment(bucket == null ? null : Integer.valueOf(bucket), id == null ? "" : id)
                .at(Keys.numberIn(key));
    }

    public String keyIn(String shard) {
        return segment.folderOf(shard).log()
                + Keys.position(position)
                + (segment.id().isEmpty() ? "" : "-" + segment.id());
    }

    /** The next position of the same segment. */
    public LogPlace next() {
        return segment.at(position + 1);
    }
}
