package io.tidewater.bench.workload;

/** The whole numbers from {@code low} to {@code high}, both included. */
public record Range(long low, long high) {}
