package io.tidewater.server.files;

import java.util.concurrent.atomic.LongAdder;

/** The rows that a node's scans have given, by the way that they went. Thread-safe. */
public record ScanCounts(LongAdder decoded, LongAdder copied, LongAdder linked) {
    public ScanCounts() {
        this(new LongAdder(), new LongAdder(), new LongAdder());
    }
}
