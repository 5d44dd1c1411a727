package io.tidewater.lake.scan;

import io.tidewater.parquet.RowGroupReader.Range;
import java.util.Iterator;
import java.util.List;

/** What a scan makes of a row group: its rows, or bytes that the scan's reader decodes. */
public sealed interface Piece {
    /** The iterator only computes. */
    record Decoded(Iterator<TableScan.Rows> rows) implements Piece {}

    /** The rows from position {@code start} to {@code end}, all of which pass. */
    record Stored(long start, long end, Content content) implements Piece {}

    sealed interface Content {}

    /** A Parquet file of the wanted columns. */
    @SuppressWarnings("ArrayRecordComponent")
    record Copied(byte[] file) implements Content {}

    /** The same in ranges of a stored file, and the footer that follows them. */
    @SuppressWarnings("ArrayRecordComponent")
    record Ranges(String location, List<Range> ranges, byte[] footer) implements Content {}

    /** A stored file, with all its row groups and columns. */
    record WholeFile(String location, long sizeBytes) implements Content {}
}
