package io.tidewater.client.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The addresses that a router knows, and how each has behaved lately. */
final class Nodes {
    private static final int FAVOURITES = 4;

    private final List<String> seeds;
    private final Deque<String> favourites = new ArrayDeque<>();
    private final Map<String, Integer> failuresInARow = new HashMap<>();
    private List<String> live = List.of();
    private boolean everAnswered;
    private String lastFault = "";

    Nodes(List<String> seeds) {
        if (seeds.isEmpty()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "at least one node's URL is needed");
        }
        this.seeds = List.copyOf(seeds);
    }

    List<String> seeds() {
        return seeds;
    }

    void learn(List<String> liveNodes) {
        live = liveNodes;
    }

    void answered(String address) {
        everAnswered = true;
        failuresInARow.remove(address);
    }

    /** Returns how many times in a row the node has now failed. */
    int failed(String address, TidewaterException fault) {
        lastFault = String.valueOf(fault.getMessage());
        return failuresInARow.merge(address, 1, Integer::sum);
    }

    boolean everAnswered() {
        return everAnswered;
    }

    String lastFault() {
        return lastFault;
    }

    /**
     * The likeliest node to answer that has not been tried, or null when all have been. Equals are chosen at random, so
     * that a crowd of clients spreads over them. The choice is kept, or each client would end up connected to all.
     */
    @Nullable
    String choose(Set<String> tried, Predicate<String> doubted, RandomGenerator random) {
        var candidates = new ArrayList<>(live);
        seeds.stream().filter(seed -> !live.contains(seed)).forEach(candidates::add);
        candidates.removeAll(tried);
        if (candidates.isEmpty()) {
            return null;
        }
        Map<Integer, List<String>> byRisk = new HashMap<>();
        for (String address : candidates) {
            int risk = (failuresInARow.containsKey(address) ? 4 : 0)
                    + (doubted.test(address) ? 2 : 0)
                    + (live.contains(address) ? 0 : 1);
            byRisk.computeIfAbsent(risk, any -> new ArrayList<>()).add(address);
        }
        List<String> best = byRisk.getOrDefault(Collections.min(byRisk.keySet()), candidates);
        for (String favourite : favourites) {
            if (best.contains(favourite)) {
                return favourite;
            }
        }
        String drawn = best.get(random.nextInt(best.size()));
        favourites.addLast(drawn);
        if (favourites.size() > FAVOURITES) {
            favourites.removeFirst();
        }
        return drawn;
    }

    /** Whether the node is a poor one to wait on for long. */
    boolean shaky(String address) {
        return failuresInARow.containsKey(address) || (!live.isEmpty() && !live.contains(address));
    }
}
