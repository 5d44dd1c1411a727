package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Nodes in a circle, in the order of their addresses' hashes, so that machines of one rack are not neighbours. */
public final class Ring {
    /** A node is watched by this many on each side, and its standbys are those after it. */
    public static final int REACH = 6;

    private static final Comparator<String> ORDER = Comparator.<String>comparingInt(
                    address -> HashSpace.mix(address.hashCode()))
            .thenComparing(Comparator.naturalOrder());

    /** A node looks this far for one of another zone. Without a bound, a zone's only node would stand by for all the rest. */
    private static final int LONGEST_REACH = 4 * REACH;

    private final NavigableSet<String> addresses = new TreeSet<>(ORDER);
    private final Map<String, String> zones;

    /** {@code zones} has the zones that are known, by address. */
    public Ring(Stream<String> members, Map<String, String> zones) {
        members.forEach(addresses::add);
        this.zones = zones;
    }

    /** The nearest members after an address, which need not be one and is never among them. */
    public List<String> after(String address, int count) {
        return after(address, zones.get(address), count);
    }

    /** The same for a node of this zone. If none of them is in another zone, the nearest member that is joins them. */
    public List<String> after(String address, @Nullable String zone, int count) {
        List<String> near = next(addresses, address, count);
        Predicate<String> isApart = other -> Zones.areApart(zone, zones.get(other));
        if (zone != null && near.stream().noneMatch(isApart)) {
            next(addresses, address, LONGEST_REACH).stream()
                    .filter(isApart)
                    .findFirst()
                    .ifPresent(near::add);
        }
        return near;
    }

    /** The members that have this one {@link #after} them. */
    public List<String> before(String address, int count) {
        if (!zones.containsKey(address)) {
            return next(addresses.descendingSet(), address, count);
        }
        List<String> behind = next(addresses.descendingSet(), address, LONGEST_REACH);
        return Stream.concat(
                        behind.stream().limit(count),
                        behind.stream()
                                .skip(count)
                                .filter(other -> after(other, count).contains(address)))
                .toList();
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
