package io.tidewater.lake.history;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When a table's snapshots that still reach removed rows must go, whether or not anybody writes to it. Other snapshots
 * only wait for a round that is due anyway.
 *
 * @param marks oldest first
 */
public record Purges(List<Mark> marks) {
    private static final String PROPERTY = "tidewater.purges";

    /** The snapshots before this sequence number go at that time. */
    public record Mark(long sequence, long atMillis) {}

    public static Purges in(Map<String, String> properties) {
        String listed = properties.get(PROPERTY);
        return new Purges(
                listed == null
                        ? List.of()
                        : Arrays.stream(listed.split(",", -1))
                                .map(entry -> entry.split(":", -1))
                                .map(parts -> new Mark(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
                                .toList());
    }

    public @Nullable Long nextAtMillis() {
        return marks.isEmpty() ? null : marks.getFirst().atMillis;
    }

    /** The sequence number of the oldest snapshot that may stay. */
    long oldestKeptAt(long nowMillis) {
        return marks.stream()
                .filter(mark -> mark.atMillis <= nowMillis)
                .mapToLong(Mark::sequence)
                .max()
                .orElse(0);
    }

    Purges after(long sequence) {
        return new Purges(
                marks.stream().filter(mark -> mark.sequence > sequence).toList());
    }

    /** Removals share a mark where they can, so that a table has only a few. No mark's time is ever put off. */
    Purges with(long sequence, long earliestMillis, long latestMillis) {
        var all = new ArrayList<>(marks);
        long atMillis = latestMillis;
        while (!all.isEmpty() && all.getLast().atMillis >= earliestMillis) {
            atMillis = Math.min(atMillis, all.removeLast().atMillis);
        }
        all.add(new Mark(sequence, atMillis));
        return new Purges(List.copyOf(all));
    }

    /** A segment expires whole, so one that starts at {@code first} must end before the sequence number that this gives. */
    long nextAfter(long first) {
        List<Mark> later = after(first).marks;
        return later.isEmpty() ? Long.MAX_VALUE : later.getFirst().sequence;
    }

    /** The properties, with these marks in place of their own. */
    Map<String, String> listedIn(Map<String, String> others) {
        var properties = new LinkedHashMap<>(others);
        properties.remove(PROPERTY);
        if (!marks.isEmpty()) {
            properties.put(
                    PROPERTY,
                    marks.stream()
                            .map(mark -> mark.sequence + ":" + mark.atMillis)
                            .collect(joining(",")));
        }
        return properties;
    }
}
