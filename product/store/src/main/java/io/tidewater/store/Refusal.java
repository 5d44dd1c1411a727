package io.tidewater.store;

import java.time.Duration;

/** A write or a read of one object, or a listing of one folder, that has been sent again and again, for this long, and has not got through. */
public record Refusal(String key, long sizeBytes, boolean writes, Duration lasted) {}
