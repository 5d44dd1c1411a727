package io.tidewater.core.control.placement;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells a node that is full from one that is broken. Both answer late, but the full one still stores its rows. Emptying it takes
 * a working node from a cluster that has too few, and makes the next one late. So while the others lack room, a node keeps its
 * shards until its rows fall behind. Every node keeps track, since any may become the placer. Runs on the loop.
 */
final class ThroughputCheck {
    /** A steady load measures this much less from time to time. */
    private static final double KEEPING_PACE = 0.9;

    /** A shard's count of rows begins anew with each claim. */
    private record Tenure(String shard, long epoch) {}

    private static final class Account {
        Map<Tenure, Double> usualRows = Map.of();
        long behindNanos;
        long crampedUntilNanos;

        Account(long now) {
            crampedUntilNanos = now;
        }
    }

    private final Timing timing;
    private Map<String, Account> accounts = Map.of();
    private Set<String> spared = Set.of();
    private long reviewedNanos;
    private long sharedUntilNanos;

    ThroughputCheck(Timing timing, long now) {
        this.timing = timing;
        this.reviewedNanos = now;
        this.sharedUntilNanos = now;
    }

    /** The nodes that keep their shards, however late they answer. */
    Set<String> spared() {
        return spared;
    }

    void review(ClusterView view, long now) {
        var outliers = new Outliers(view, timing);
        boolean mostAreBehind = outliers.areMost(outliers::isBehind);
        if (mostAreBehind) {
            sharedUntilNanos = now + timing.catchingUp().toNanos();
        }
        long lately = timing.discovery().toNanos();
        var next = new HashMap<String, Account>();
        var cramped = new HashSet<String>();
        var inArrears = new HashSet<String>();
        for (NodeStatus node : view.live()) {
            Account account = accounts.getOrDefault(node.address(), new Account(now));
            next.put(node.address(), account);
            boolean hasRoom = outliers.hasRoom(node);
            int shardsBefore = account.usualRows.size();
            long lost = notePace(account, node, now - reviewedNanos, hasRoom ? timing.isolation() : timing.usualPace());
            account.behindNanos = hasRoom || mostAreBehind ? 0 : Math.max(0, account.behindNanos + lost);
            if (account.behindNanos >= timing.throughputCheck().toNanos()) {
                inArrears.add(node.address());
            }
            // The waits of a node that has just been given a shard do not show its new load yet.
            if (!hasRoom || account.usualRows.size() > shardsBefore) {
                account.crampedUntilNanos = now + lately;
            }
            // Several nodes that turn late together, and keep pace, are the first of a full cluster.
            boolean broken = outliers.isOutlier(node)
                    && account.behindNanos > timing.tick().toNanos();
            if (now - account.crampedUntilNanos < 0 && !broken && !view.map().drains(node)) {
                cramped.add(node.address());
            }
        }
        accounts = next;
        reviewedNanos = now;

        var sparing = new HashSet<String>();
        for (NodeStatus node : view.live()) {
            int crampedOthers = cramped.size() - (cramped.contains(node.address()) ? 1 : 0);
            boolean hardToReplace = outliers.areTooMany(crampedOthers);
            if (now - sharedUntilNanos < 0 || (hardToReplace && !inArrears.contains(node.address()))) {
                sparing.add(node.address());
            }
        }
        spared = sparing;
    }

    /** Gives the time that the node has lost against its shards' usual rows, which is negative while it catches up. */
    private static long notePace(Account account, NodeStatus node, long elapsedNanos, Duration memory) {
        double weight = Math.min(1, (double) elapsedNanos / memory.toNanos());
        var usualRows = new HashMap<Tenure, Double>();
        double allRows = 0;
        double allUsual = 0;
        for (ShardStatus shard : node.shards()) {
            var tenure = new Tenure(shard.id(), shard.epoch());
            double rows = (double) shard.rowsPerSecond();
            double usual = account.usualRows.getOrDefault(tenure, rows);
            usualRows.put(tenure, usual + weight * (rows - usual));
            allRows += rows;
            allUsual += usual;
        }
        account.usualRows = usualRows;
        return (long) (elapsedNanos * (KEEPING_PACE - allRows / Math.max(1, allUsual)));
    }
}
