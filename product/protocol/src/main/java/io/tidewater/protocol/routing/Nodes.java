package io.tidewater.protocol.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.routing.Transport.Health;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The addresses that a router knows, and how each has behaved lately. */
final class Nodes {
    private final List<String> seeds;
    private final Set<String> connected = new LinkedHashSet<>();
    private final Set<String> silent = new HashSet<>();
    private final Map<String, Integer> failuresInARow = new HashMap<>();
    private final Set<String> refusing = new HashSet<>();
    private final Set<String> gone = new HashSet<>();
    private List<String> live = List.of();
    private @Nullable String favourite;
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
        gone.addAll(live);
        liveNodes.forEach(gone::remove);
        live = liveNodes;
    }

    /** Whether the node was once listed as live, and no longer is. */
    boolean isGone(@Nullable String address) {
        return gone.contains(address);
    }

    void changed(String address, Health health) {
        connected.remove(address);
        silent.remove(address);
        if (health == Health.UP) {
            connected.add(address);
            everAnswered = true;
        } else if (health == Health.SILENT) {
            silent.add(address);
        }
    }

    /** Only a reply clears a node's failures, or one that greets and then drops each call would get no pause. */
    void answered(String address) {
        everAnswered = true;
        failuresInARow.remove(address);
        refusing.remove(address);
    }

    /** Returns how many times in a row the node has now failed. */
    int failed(String address, TidewaterException fault) {
        lastFault = String.valueOf(fault.getMessage());
        return failuresInARow.merge(address, 1, Integer::sum);
    }

    /** The node has refused a call that any node can answer, so it is passed over until it answers another. */
    void distrust(String address) {
        refusing.add(address);
    }

    boolean everAnswered() {
        return everAnswered;
    }

    String lastFault() {
        return lastFault;
    }

    boolean isConnected(String address) {
        return connected.contains(address);
    }

    boolean hasConnection() {
        return !connected.isEmpty();
    }

    boolean isSilent(String address) {
        return silent.contains(address);
    }

    boolean isTroubled(String address) {
        return silent.contains(address) || (failuresInARow.containsKey(address) && !connected.contains(address));
    }

    /**
     * The likeliest node to answer without a new connection, or null if all are to be avoided. Equals are chosen at
     * random, so that a crowd of clients spreads over them. The choice is kept, or a client would connect to them all.
     */
    @Nullable
    String choose(Set<String> avoided, RandomGenerator random) {
        var candidates = new LinkedHashSet<>(connected);
        candidates.addAll(live);
        candidates.addAll(seeds);
        candidates.removeAll(avoided);
        int least = candidates.stream().mapToInt(this::risk).min().orElse(0);
        List<String> best = new ArrayList<>(candidates);
        best.removeIf(address -> risk(address) > least);
        if (!best.isEmpty() && !best.contains(favourite)) {
            favourite = best.get(random.nextInt(best.size()));
        }
        return best.isEmpty() ? null : favourite;
    }

    private int risk(String address) {
        if (isTroubled(address) || refusing.contains(address)) {
            return 3 + failuresInARow.getOrDefault(address, 0);
        }
        return connected.contains(address) ? 0 : live.contains(address) ? 1 : 2;
    }
}
