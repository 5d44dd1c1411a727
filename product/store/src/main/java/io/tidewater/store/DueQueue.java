package io.tidewater.store;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/**
 * The order in which a node serves whatever queues: the earliest due first, so that what was asked for together finishes
 * together, and nothing starves. A namespace that has had a whole turn goes behind all that is due by then, so its backlog
 * costs a neighbour one turn at most. Not thread-safe.
 */
public final class DueQueue<T> {
    private record Entry<T>(T item, Due due, long number, double share) {}

    /** One namespace's items. It is taken out of {@link #order} while it changes. */
    private static final class Line<T> {
        final TreeSet<Entry<T>> entries = new TreeSet<>(
                Comparator.<Entry<T>>comparingLong(entry -> entry.due().nanos()).thenComparingLong(Entry::number));
        long notBeforeNanos = Long.MIN_VALUE;
        long number;
        double used;

        long dueNanos() {
            return Math.max(notBeforeNanos, entries.first().due().nanos());
        }
    }

    private final Map<T, Entry<T>> entries = new HashMap<>();
    private final Map<String, Line<T>> lines = new HashMap<>();
    private final TreeSet<Line<T>> order =
            new TreeSet<>(Comparator.<Line<T>>comparingLong(Line::dueNanos).thenComparingLong(line -> line.number));
    private long numbered;

    /**
     * Queues the item, or moves it if it is queued.
     *
     * @param share how much of a turn it takes
     */
    public void add(T item, Due due, double share) {
        Entry<T> old = entries.get(item);
        var entry = new Entry<>(item, due, numbered++, share);
        Line<T> line = lines.get(due.namespace());
        if (line == null) {
            line = new Line<>();
            line.number = entry.number();
            lines.put(due.namespace(), line);
        } else {
            order.remove(line);
        }
        line.entries.add(entry);
        order.add(line);
        entries.put(item, entry);
        if (old != null) {
            unlink(old, 0, 0);
        }
    }

    public void remove(T item) {
        Entry<T> entry = entries.remove(item);
        if (entry != null) {
            unlink(entry, 0, 0);
        }
    }

    /** The next item, of which there must be one. */
    public T first() {
        return order.first().entries.first().item();
    }

    public Due firstDue() {
        return order.first().entries.first().due();
    }

    /** The next item's due time, or the end of its namespace's last turn if that is later. */
    public long nextTurnNanos() {
        return order.first().dueNanos();
    }

    /** Removes the next item, and counts it against its namespace's turn. */
    public T take(long nowNanos) {
        Entry<T> entry = order.first().entries.first();
        entries.remove(entry.item());
        unlink(entry, entry.share(), nowNanos);
        return entry.item();
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public int size() {
        return entries.size();
    }

    /** About how many items are ahead of this one, or 0 if it is not queued. */
    public int placeOf(T item) {
        Entry<T> entry = entries.get(item);
        return entry == null
                ? 0
                : Math.clamp(entry.number() - order.first().entries.first().number(), 0, size() - 1);
    }

    @SuppressWarnings("NullAway") // Every entry has a line.
    private void unlink(Entry<T> entry, double share, long nowNanos) {
        Line<T> line = lines.get(entry.due().namespace());
        order.remove(line);
        line.entries.remove(entry);
        if (line.entries.isEmpty()) {
            lines.remove(entry.due().namespace());
            return;
        }
        line.used += share;
        if (line.used >= 1) {
            line.used = 0;
            line.notBeforeNanos = nowNanos;
            line.number = numbered++;
        }
        order.add(line);
    }
}
