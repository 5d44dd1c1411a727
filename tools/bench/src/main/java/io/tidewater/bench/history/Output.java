package io.tidewater.bench.history;

import org.jspecify.annotations.Nullable;

/** What the jobs of one table have left in its output: the number and cursor of the last commit, and the rows of all. */
public record Output(long commits, @Nullable String cursor, Sighting rows) {}
