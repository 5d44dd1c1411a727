package io.tidewater.api.table;

import java.util.List;

/** The files that hold generations {@code from} to {@code to}, inclusive, of one tablet. */
public record Merge(int tablet, long from, long to, List<DataFile> files) {}
