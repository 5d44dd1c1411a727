package io.tidewater.bench.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts what went wrong in a run, and keeps the first few descriptions of each kind. Thread-safe. */
public final class Findings {
    private static final int EXAMPLES_OF_A_KIND = 10;

    public enum Kind {
        LOST,
        DUPLICATED,
        WRONG,
        FALSE_CHECKPOINT,
        UNFINISHED,
        /** An error from the system that no retry would cure, or a process that died by itself. */
        FAILURE
    }

    private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
    private final Map<Kind, List<String>> examples = new EnumMap<>(Kind.class);
    private int wrongAnswers;

    /** Does nothing when {@code count} is 0. */
    public synchronized void add(Kind kind, long count, String description) {
        if (count == 0) {
            return;
        }
        wrongAnswers += kind == Kind.UNFINISHED || kind == Kind.FAILURE ? 0 : 1;
        counts.merge(kind, count, Long::sum);
        List<String> kept = examples.computeIfAbsent(kind, _ -> new ArrayList<>());
        if (kept.size() < EXAMPLES_OF_A_KIND) {
            kept.add(description);
        }
    }

    public synchronized long count(Kind kind) {
        return counts.getOrDefault(kind, 0L);
    }

    /** How often a read or a receipt was found wrong, by however many rows. */
    public synchronized int wrongAnswers() {
        return wrongAnswers;
    }

    public synchronized List<String> descriptions() {
        return examples.values().stream().flatMap(List::stream).toList();
    }
}
