package io.tidewater.core.shard.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Tablets in the order of a time that each is given. */
public final class TabletQueue {
    /** The time of a tablet that is not in the queue. */
    public static final long NEVER = Long.MAX_VALUE;

    private record Place(long millis, Tablet tablet) {}

    private final Map<Tablet, Place> places = new HashMap<>();
    private final TreeSet<Place> earliestFirst =
            new TreeSet<>(Comparator.comparingLong(Place::millis).thenComparing(Place::tablet, Tablet.MANIFEST_ORDER));

    public void put(Tablet tablet, long millis) {
        Place old = places.get(tablet);
        if (millis == (old == null ? NEVER : old.millis())) {
            return;
        }
        if (old != null) {
            places.remove(tablet);
            earliestFirst.remove(old);
        }
        if (millis != NEVER) {
            var place = new Place(millis, tablet);
            places.put(tablet, place);
            earliestFirst.add(place);
        }
    }

    public long earliestMillis() {
        return earliestFirst.isEmpty() ? NEVER : earliestFirst.getFirst().millis();
    }

    /** Those whose time is this one or earlier. They stay in the queue. */
    Stream<Tablet> through(long millis) {
        return earliestFirst.stream()
                .takeWhile(place -> place.millis() <= millis)
                .map(Place::tablet);
    }
}
