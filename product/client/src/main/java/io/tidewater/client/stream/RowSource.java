package io.tidewater.client.stream;

import io.tidewater.api.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of one append, which are read only once, though those to come can be looked at. */
public final class RowSource implements Iterator<Map<String, ?>> {
    private static final long MOST_BYTES_AHEAD = 32 << 20;

    /** Roughly what a small object and the reference to it take. */
    private static final int OBJECT_BYTES = 32;

    private static final Set<Class<?>> IMMUTABLE_NUMBERS = Set.of(
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            BigInteger.class,
            BigDecimal.class);

    /** No column takes it, so a row that cannot be copied whole is refused. */
    private record TooManyValues() {}

    private record Copy(Map<String, ?> row, long bytes) {}

    private final Iterable<? extends Map<String, ?>> all;
    private final Iterator<? extends Map<String, ?>> unread;
    private final Deque<Copy> ahead = new ArrayDeque<>();
    private Map<String, ?> last = Map.of();

    public RowSource(Iterable<? extends Map<String, ?>> all) {
        this.all = all;
        this.unread = all.iterator();
    }

    @Override
    public boolean hasNext() {
        return !ahead.isEmpty() || unread.hasNext();
    }

    @Override
    public Map<String, ?> next() {
        last = ahead.isEmpty() ? unread.next() : ahead.remove().row();
        return last;
    }

    /** The row that {@link #next} gave, as it was then. */
    Map<String, ?> last() {
        return last;
    }

    /** All of a collection, or else a batch's worth of the rows that are to come when it is read. */
    public Iterable<? extends Map<String, ?>> upcoming() {
        if (all instanceof Collection) {
            return all;
        }
        Iterable<Map<String, ?>> lazily = this::readAhead;
        return lazily;
    }

    private Iterator<Map<String, ?>> readAhead() {
        last = copyOf(last);
        long bytes = ahead.stream().mapToLong(Copy::bytes).sum();
        while (bytes < MOST_BYTES_AHEAD && unread.hasNext()) {
            ahead.add(new Copier().ofRow(unread.next()));
            bytes += ahead.getLast().bytes();
        }
        return ahead.stream().<Map<String, ?>>map(Copy::row).iterator();
    }

    /** An iterator may fill the same containers again for its next row. */
    static Map<String, ?> copyOf(Map<String, ?> row) {
        return new Copier().ofRow(row).row();
    }

    /** Answers as a number such as an AtomicLong did, so that it is stored and typed as that would have been. */
    private static final class FrozenNumber extends Number {
        private static final long serialVersionUID = 1;

        private final String text;
        private final long asLong;
        private final float asFloat;
        private final double asDouble;

        FrozenNumber(Number number) {
            text = number.toString();
            asLong = number.longValue();
            asFloat = number.floatValue();
            asDouble = number.doubleValue();
        }

        @Override
        public int intValue() {
            return (int) asLong;
        }

        @Override
        public long longValue() {
            return asLong;
        }

        @Override
        public float floatValue() {
            return asFloat;
        }

        @Override
        public double doubleValue() {
            return asDouble;
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private static final class Copier {
        private long bytes;

        @SuppressWarnings("unchecked") // The keys are kept.
        Copy ofRow(Map<String, ?> row) {
            return new Copy((Map<String, ?>) ofMap(row, 0), bytes);
        }

        private Map<?, ?> ofMap(Map<?, ?> map, int depth) {
            var copy = new LinkedHashMap<@Nullable Object, @Nullable Object>();
            bytes += 2 * OBJECT_BYTES;
            map.forEach(
                    (key, value) -> copy.put(key instanceof String ? key : of(key, depth + 1), of(value, depth + 1)));
            return copy;
        }

        @SuppressWarnings("UnnecessaryStringBuilder") // It is wanted for its identity.
        private @Nullable Object of(@Nullable Object value, int depth) {
            bytes += 2 * OBJECT_BYTES;
            if (bytes > Limits.MAX_FILE_BATCH_BYTES) {
                return new TooManyValues();
            } else if (depth > Limits.MAX_NESTING) {
                // It may hold itself. No batch takes such a row.
                return value;
            } else if (value instanceof Map<?, ?> map) {
                return ofMap(map, depth);
            } else if (value instanceof Collection<?> list) {
                var copy = new ArrayList<@Nullable Object>();
                list.forEach(item -> copy.add(of(item, depth + 1)));
                return copy;
            } else if (value instanceof CharSequence text) {
                bytes += text.length();
                // Two keys that spell the same must stay two.
                return text instanceof String ? text : new StringBuilder(text);
            } else if (value instanceof Number number && !IMMUTABLE_NUMBERS.contains(number.getClass())) {
                return new FrozenNumber(number);
            } else if (value instanceof byte[] array) {
                bytes += array.length;
                return array.clone();
            }
            return value;
        }
    }
}
