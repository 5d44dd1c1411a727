package io.tidewater.simulator.world;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** How often each thing of note has happened. A run that passes proves little about what never happened in it. */
public final class Coverage {
    private final SortedMap<String, Long> counts = new TreeMap<>();

    public void count(String what) {
        add(what, 1);
    }

    public void add(String what, long times) {
        counts.merge(what, times, Long::sum);
    }

    public void addAll(Coverage other) {
        other.counts.forEach(this::add);
    }

    public long timesOf(String what) {
        return counts.getOrDefault(what, 0L);
    }

    public SortedMap<String, Long> counts() {
        return Collections.unmodifiableSortedMap(counts);
    }
}
