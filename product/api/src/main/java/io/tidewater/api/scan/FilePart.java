package io.tidewater.api.scan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a scan that its reader decodes: a Parquet file of one stored row group, with only the wanted columns. Its
 * columns are found by field id, and may be narrower than the scan's, or missing.
 *
 * @param rows how many the file holds, of which those in {@code [from, to)} belong to the scan
 * @param url without one, {@code bytes} is the file. With one, the file is {@code PAR1}, the URL's {@code ranges}, and then
 *     {@code bytes}
 */
@SuppressWarnings("ArrayRecordComponent")
public record FilePart(
        long rows, long from, long to, @Nullable String url, List<Range> ranges, byte[] bytes) {
    public record Range(long offset, int length) {}

    public FilePart withBytes(byte[] others) {
        return new FilePart(rows, from, to, url, ranges, others);
    }

    /** A URL lets anyone read its file, so it stays out of logs. */
    @Override
    public String toString() {
        return "rows " + from + " to " + to + " of a file";
    }
}
