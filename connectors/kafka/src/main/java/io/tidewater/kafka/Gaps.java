package io.tidewater.kafka;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The offsets before a stream's cursor at which it has stored nothing, though a record for it may be there. They follow the cursor
 * in its text, so that storing such a record and closing its gap are one step. {@code 120@3 7+2} lacks the offsets 7 and 8.
 */
final class Gaps {
    /** Every batch carries them all. */
    static final int MOST = 200;

    /** Begins a word that is no gap. */
    static final String NOTE = "^";

    private static final String INCOMPLETE = "...";

    private final NavigableMap<Long, Long> ends = new TreeMap<>();
    private boolean incomplete;

    static Gaps parse(@Nullable String cursor) {
        var gaps = new Gaps();
        String[] words = cursor == null ? new String[0] : cursor.split(" ", -1);
        for (int i = 1; i < words.length; i++) {
            if (words[i].equals(INCOMPLETE)) {
                gaps.incomplete = true;
            } else if (!words[i].startsWith(Stamp.SIGN) && !words[i].startsWith(NOTE)) {
                String[] parts = words[i].split("[+]", 2);
                long from = Long.parseLong(parts[0]);
                gaps.ends.put(from, from + Long.parseLong(parts[1]));
            }
        }
        return gaps;
    }

    boolean isIncomplete() {
        return incomplete;
    }

    /** Is {@link Long#MAX_VALUE} if there are none. */
    long first() {
        return ends.isEmpty() ? Long.MAX_VALUE : ends.firstKey();
    }

    boolean contains(long offset) {
        Map.Entry<Long, Long> gap = ends.floorEntry(offset);
        return gap != null && offset < gap.getValue();
    }

    void add(long from, long to) {
        if (from < to) {
            remove(from, to);
            Long end = ends.remove(to);
            ends.put(contains(from - 1) ? ends.lowerKey(from) : Long.valueOf(from), end == null ? to : end);
        }
    }

    void remove(long from, long to) {
        for (var gap = ends.lowerEntry(to); gap != null && gap.getValue() > from; gap = ends.lowerEntry(gap.getKey())) {
            if (gap.getValue() > to) {
                ends.put(to, gap.getValue());
            }
            if (gap.getKey() < from) {
                ends.put(gap.getKey(), from);
            } else {
                ends.remove(gap.getKey());
            }
        }
    }

    /** Forgets the shortest, and of those the oldest. */
    void trim() {
        while (ends.size() > MOST) {
            incomplete = true;
            ends.remove(Collections.min(ends.entrySet(), Comparator.comparingLong(gap -> gap.getValue() - gap.getKey()))
                    .getKey());
        }
    }

    String textAfter(Cursor cursor) {
        var text = new StringBuilder(cursor + (incomplete ? " " + INCOMPLETE : ""));
        ends.forEach((from, to) -> text.append(' ').append(from).append('+').append(to - from));
        return text.toString();
    }
}
