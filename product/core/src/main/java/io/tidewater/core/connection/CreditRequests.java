package io.tidewater.core.connection;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One stream's asks for credit, in order. Only the first of them are put to the stream's owner, so a stream that asks for
 * thousands of batches costs little more than remembering them.
 */
final class CreditRequests<T> {
    /** Enough to fill a turn with the smallest batches. */
    private static final int MOST_OPEN = 256;

    private final Consumer<T> put;
    private final SequencedSet<T> heldBack = new LinkedHashSet<>();
    private final Set<T> open = new HashSet<>();

    CreditRequests(Consumer<T> put) {
        this.put = put;
    }

    void add(T ask) {
        heldBack.add(ask);
        putNext();
    }

    /** It has been granted, refused or cancelled. */
    void remove(T ask) {
        heldBack.remove(ask);
        open.remove(ask);
        putNext();
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    private void putNext() {
        if (open.size() < MOST_OPEN && !heldBack.isEmpty()) {
            T next = heldBack.removeFirst();
            open.add(next);
            put.accept(next);
        }
    }
}
