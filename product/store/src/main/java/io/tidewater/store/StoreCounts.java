package io.tidewater.store;

/**
 * Requests sent since the start, by verb, every attempt included. Of those, {@code hedges} raced a slow attempt,
 * {@code throttles} were told to slow down, and {@code failures} failed in another way or timed out.
 */
public record StoreCounts(long put, long get, long list, long delete, long hedges, long throttles, long failures) {}
