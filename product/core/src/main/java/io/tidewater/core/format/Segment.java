package io.tidewater.core.format;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a log that has one writer and lies in one bucket. It ends with a link, which names the next.
 *
 * @param bucket as in {@link LogFolder}
 * @param id no two links name the same
 */
public record Segment(@Nullable Integer bucket, String id) {
    /** Where every log begins. One of format 1 or 2 lies wholly in it. */
    public static final Segment FIRST = new Segment(null, "");

    public Segment {
        Objects.requireNonNull(id, "a segment has no id");
    }

    public LogFolder folderOf(String shard) {
        return new LogFolder(shard, bucket);
    }

    public LogPlace at(long position) {
        return new LogPlace(position, this);
    }
}
