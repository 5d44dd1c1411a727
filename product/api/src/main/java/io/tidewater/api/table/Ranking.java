package io.tidewater.api.table;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables or namespaces that stand out. Each list begins with the greatest, and leaves out those whose figure is 0.
 *
 * @param busiest by bytes written a second
 * @param slowest by the wait of the latest checkpoint
 * @param stalest by the age of the oldest row that is not in the base table
 */
public record Ranking(List<Activity> busiest, List<Activity> slowest, List<Activity> stalest) {

    /** Parts that share a name are added up first. */
    public static Ranking of(Stream<Activity> parts, int limit) {
        Collection<Activity> all = parts.collect(Collectors.toMap(Activity::name, part -> part, Activity::plus))
                .values();
        return new Ranking(
                greatest(all, Activity::bytesPerSecond, limit),
                greatest(all, Activity::checkpointMillis, limit),
                greatest(all, Activity::behindMillis, limit));
    }

    /** Those in any of the lists, once each. */
    public Stream<Activity> members() {
        return Stream.of(busiest, slowest, stalest).flatMap(List::stream).distinct();
    }

    private static List<Activity> greatest(Collection<Activity> all, ToDoubleFunction<Activity> figure, int limit) {
        return all.stream()
                .filter(each -> figure.applyAsDouble(each) > 0)
                .sorted(Comparator.comparingDouble(figure).reversed().thenComparing(Activity::name))
                .limit(limit)
                .toList();
    }
}
