package io.tidewater.kafka;

import java.util.NavigableSet;
import java.util.TreeSet;

/** What a run knows of records that were refused or skipped before they reached any table. Each table may lack those. */
final class Strays {
    private final Ledger ledger;
    private final long earlierRunsBefore;
    private final long firstSeen;
    private final NavigableSet<Long> offsets = new TreeSet<>();

    /** From {@code firstSeen} on, the run offers every record to its table. */
    Strays(Ledger ledger, long firstSeen) {
        this.ledger = ledger;
        this.earlierRunsBefore = ledger.straysBefore();
        this.firstSeen = firstSeen;
    }

    void add(long offset) {
        offsets.add(offset);
        ledger.addStray(offset);
    }

    /** Of those before this offset, only the last still matters. */
    void tookUpTo(long offset) {
        Long last = offsets.lower(offset);
        if (last != null) {
            offsets.headSet(last).clear();
        }
    }

    /** Whether a table may lack a record between its cursor and its next one. */
    boolean mayBeIn(long cursor, long record, boolean isFirstOfRun) {
        return (isFirstOfRun && cursor < earlierRunsBefore) || anyIn(cursor, record);
    }

    /** Notes that a table lacks nothing between two of its records, if the run has seen that. */
    void closeGap(Gaps gaps, long afterLast, long record) {
        long from = Math.max(afterLast, firstSeen);
        if (from < record && !anyIn(from, record)) {
            gaps.remove(from, record);
        }
    }

    private boolean anyIn(long from, long to) {
        Long first = offsets.ceiling(from);
        return first != null && first < to;
    }
}
