package io.tidewater.core.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells a lasting difference in load from a stall and the catching up that follows it, which look the same at first. */
public final class Unevenness {
    private final long lastingNanos;
    private final Map<String, Long> lightSinceNanos = new HashMap<>();
    private final Map<String, Long> givingSinceNanos = new HashMap<>();
    private long nowNanos;

    public Unevenness(Duration lasting) {
        this.lastingNanos = lasting.toNanos();
    }

    public void observe(Placement placement, List<Placement.Move> moves, long now) {
        nowNanos = now;
        keep(lightSinceNanos, placement.underMean());
        keep(givingSinceNanos, moves.stream().map(Placement.Move::from).collect(Collectors.toSet()));
    }

    /** Whether the move's giver has long had a shard to give, and its taker has long been light. */
    public boolean hasLasted(Placement.Move move) {
        return nowNanos - givingSinceNanos.getOrDefault(move.from(), nowNanos) > lastingNanos
                && nowNanos - lightSinceNanos.getOrDefault(move.to().address(), nowNanos) > lastingNanos;
    }

    private void keep(Map<String, Long> sinceNanos, Set<String> nodes) {
        sinceNanos.keySet().retainAll(nodes);
        nodes.forEach(node -> sinceNanos.putIfAbsent(node, nowNanos));
    }
}
