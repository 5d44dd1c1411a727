package io.tidewater.core.shard.state;

import io.tidewater.core.format.record.FlatRecords;
import io.tidewater.core.format.record.StreamLabel;
import io.tidewater.core.format.record.TabletRef;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tablet and the stream that a flat log object's label names, without parsing a label that it has seen before. It is only a
 * cache: whatever it lacks is looked up by name, with the same result, and it knows nothing of tokens or offsets.
 */
final class KnownStreams {
    private static final int LEAST_SLOTS = 16;

    /** A label that finds no slot this near its own is not kept, so labels with equal hashes cannot make a search slow. */
    private static final int MOST_PROBES = 16;

    /**
     * A label's meaning, which holds until its tablet is dropped.
     *
     * @param stream the same string for every batch, by which {@link Streams} is quickest
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Known(byte[] label, int hash, Tablet tablet, String stream) {}

    private final Function<TabletRef, @Nullable Tablet> byName;
    private @Nullable Known[] slots = new Known[LEAST_SLOTS];

    /** Beside the slots, so that a search touches no other stream's objects. */
    private int[] hashes = new int[LEAST_SLOTS];

    private int count;
    private boolean holdsRemoved;

    KnownStreams(Function<TabletRef, @Nullable Tablet> byName) {
        this.byName = byName;
    }

    /** Gives nothing if there is no such tablet. */
    @Nullable
    Known find(FlatRecords object, int stream) {
        int hash = object.hashOfLabel(stream);
        for (int probe = 0; probe < MOST_PROBES; probe++) {
            int slot = (hash + probe) & (slots.length - 1);
            Known known = slots[slot];
            if (known == null) {
                break;
            }
            if (hashes[slot] == hash
                    && object.hasLabel(stream, known.label())
                    && !known.tablet().isDropped()) {
                return known;
            }
        }
        StreamLabel label = object.label(stream);
        Tablet tablet = byName.apply(label.tablet());
        if (tablet == null) {
            return null;
        }
        if (2 * count >= slots.length) {
            keepThoseInUse();
        }
        var learned = new Known(object.copyOfLabel(stream), hash, tablet, label.stream());
        put(learned);
        return learned;
    }

    /** The tablet's memory is freed at the next {@link #tidy}. */
    void noteRemoved(Tablet tablet) {
        holdsRemoved |= tablet.hasKnownStreams;
    }

    /** Called after each log object, which may have removed many tablets. */
    void tidy() {
        if (holdsRemoved) {
            keepThoseInUse();
        }
    }

    /** So the cache grows with the streams that are being written, and not with all that ever were. */
    private void keepThoseInUse() {
        @Nullable Known[] old = slots;
        int kept = 0;
        for (Known known : old) {
            if (known != null && isInUse(known)) {
                old[kept++] = known;
            }
        }
        slots = new Known[Math.max(LEAST_SLOTS, 2 * Integer.highestOneBit(3 * kept))];
        hashes = new int[slots.length];
        count = 0;
        holdsRemoved = false;
        for (int i = 0; i < kept; i++) {
            put(Objects.requireNonNull(old[i]));
        }
    }

    private static boolean isInUse(Known known) {
        Tablet tablet = known.tablet();
        return !tablet.isDropped() && tablet.meter() != null && tablet.streams().has(known.stream());
    }

    private void put(Known known) {
        for (int probe = 0; probe < MOST_PROBES; probe++) {
            int slot = (known.hash() + probe) & (slots.length - 1);
            if (slots[slot] == null) {
                slots[slot] = known;
                hashes[slot] = known.hash();
                known.tablet().hasKnownStreams = true;
                count++;
                return;
            }
        }
    }
}
