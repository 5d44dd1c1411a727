package io.tidewater.server.metrics;

import io.tidewater.api.table.Activity;
import io.tidewater.api.table.Ranking;
import io.tidewater.api.wire.Call;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the few names that get series. Each new name is a new series for the scraper to keep, and among thousands of like
 * tables the first ten differ every time. So one that has a place keeps it against any but a clearly greater one.
 */
final class Spotlight {
    private static final int PLACES = 10;
    private static final int HOLDERS_ADVANTAGE = 2;

    private Set<String> holders = Set.of();

    /** The ranking must be longer than there are places, so that it shows what is usual. */
    synchronized List<Activity> choose(Ranking ranking) {
        List<Activity> chosen = Stream.of(
                        first(ranking.busiest(), Activity::bytesPerSecond),
                        first(ranking.slowest(), Activity::checkpointMillis),
                        first(ranking.stalest(), Activity::behindMillis))
                .flatMap(some -> some)
                .distinct()
                .toList();
        holders = chosen.stream().map(Activity::name).collect(Collectors.toSet());
        return chosen;
    }

    /** In a list that is full, a name must also stand clear of the last, or chance would bring it in and take it out. */
    private Stream<Activity> first(List<Activity> ranked, ToDoubleFunction<Activity> figure) {
        double usual = ranked.size() < Call.Top.MAX_LIMIT ? 0 : figure.applyAsDouble(ranked.getLast());
        ToDoubleFunction<Activity> score =
                each -> figure.applyAsDouble(each) * (holders.contains(each.name()) ? HOLDERS_ADVANTAGE : 1);
        return ranked.stream()
                .filter(each -> score.applyAsDouble(each) >= usual * HOLDERS_ADVANTAGE)
                .sorted(Comparator.comparingDouble(score).reversed())
                .limit(PLACES);
    }
}
