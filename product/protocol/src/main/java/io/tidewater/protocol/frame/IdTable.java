package io.tidewater.protocol.frame;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One connection's unanswered calls, by their ids. Clients count their ids up, so each call has the slot that its id's low bits name,
 * and calls that follow each other lie side by side. A call whose slot is taken goes to an ordinary map, so that no choice of ids is slow.
 */
public final class IdTable<T extends IdTable.Entry> {
    private static final int FIRST_SLOTS = 8;

    public interface Entry {
        int id();
    }

    private @Nullable Entry[] slots = new Entry[FIRST_SLOTS];
    private @Nullable Map<Integer, T> displaced;
    private int size;

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public @Nullable T get(int id) {
        if (size == 0) {
            return null;
        }
        T entry = at(slotOf(id));
        return entry != null && entry.id() == id ? entry : displaced == null ? null : displaced.get(id);
    }

    /** No other entry may have its id. */
    public void add(T entry) {
        if (size == slots.length) {
            List<T> all = values();
            slots = new Entry[2 * size];
            displaced = null;
            all.forEach(this::place);
        }
        place(entry);
        size++;
    }

    /** Returns whether this very entry was there. */
    @SuppressWarnings("ReferenceEquality")
    public boolean remove(T entry) {
        int slot = slotOf(entry.id());
        if (slots[slot] == entry) {
            slots[slot] = null;
        } else if (displaced == null || !displaced.remove(entry.id(), entry)) {
            return false;
        } else if (displaced.isEmpty()) {
            displaced = null;
        }
        size--;
        return true;
    }

    /** A copy, in no useful order. */
    public List<T> values() {
        List<T> all = displaced == null ? new ArrayList<>(size) : new ArrayList<>(displaced.values());
        for (int slot = 0; all.size() < size; slot++) {
            T entry = at(slot);
            if (entry != null) {
                all.add(entry);
            }
        }
        return all;
    }

    private void place(T entry) {
        int slot = slotOf(entry.id());
        if (slots[slot] == null) {
            slots[slot] = entry;
        } else {
            displaced = displaced == null ? new HashMap<>() : displaced;
            displaced.put(entry.id(), entry);
        }
    }

    private int slotOf(int id) {
        return id & (slots.length - 1);
    }

    @SuppressWarnings("unchecked") // Only entries of that type are placed.
    private @Nullable T at(int slot) {
        return (T) slots[slot];
    }
}
