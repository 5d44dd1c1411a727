package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.HashSpace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Nodes in a circle, in the order of their addresses' hashes, so that machines of one rack are not neighbours. */
public final class Ring {
    /** A node is watched by this many on each side, and its standbys are those after it. */
    public static final int REACH = 6;

    private static final Comparator<String> ORDER = Comparator.<String>comparingInt(
                    address -> HashSpace.mix(address.hashCode()))
            .thenComparing(Comparator.naturalOrder());

    private final NavigableSet<String> addresses = new TreeSet<>(ORDER);

    public Ring(Stream<String> members) {
        members.forEach(addresses::add);
    }

    /** The nearest members after an address, which need not be one and is never among them. */
    public List<String> after(String address, int count) {
        return next(addresses, address, count);
    }

    public List<String> before(String address, int count) {
        return next(addresses.descendingSet(), address, count);
    }

    private static List<String> next(NavigableSet<String> circle, String address, int count) {
        var found = new ArrayList<String>();
        for (var arc : List.of(circle.tailSet(address, false), circle.headSet(address, false))) {
            for (Iterator<String> members = arc.iterator(); members.hasNext() && found.size() < count; ) {
                found.add(members.next());
            }
        }
        return found;
    }
}
