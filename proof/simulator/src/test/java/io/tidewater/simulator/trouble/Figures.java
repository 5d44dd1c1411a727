package io.tidewater.simulator.trouble;

import io.tidewater.api.table.TableName;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the jobs of one {@link Rig} saw. Times are in seconds since the load began. What never ended took infinitely long. */
final class Figures {
    /** The time that a cluster gets to react, before the share that it serves is counted. */
    static final int GRACE_SECONDS = 5;

    private static final double NEVER = Double.POSITIVE_INFINITY;

    private final World world;
    private final Map<TableName, Tables> classes = new HashMap<>();
    private final Map<String, Double> lastAcknowledgements = new HashMap<>();
    private final Map<String, String> formerOwners = new HashMap<>();
    private final Map<String, Double> movedAt = new HashMap<>();
    private final List<Wait> appends = new ArrayList<>();
    private final List<Wait> checkpoints = new ArrayList<>();
    private Events events = new Events(0, 0, 0, 0);
    private long originNanos;
    private int troubleEnd;
    private double calmSince;

    /** The classes of table. */
    enum Tables {
        AFFECTED,
        SURGE,
        OTHERS
    }

    /** @param dials the connections that jobs have tried to open */
    record Events(long dials, long connectionsShed, long takeovers, long claimsLost) {
        Events since(Events earlier) {
            return new Events(
                    dials - earlier.dials,
                    connectionsShed - earlier.connectionsShed,
                    takeovers - earlier.takeovers,
                    claimsLost - earlier.claimsLost);
        }
    }

    /** One append or checkpoint. */
    final class Wait {
        final TableName table;
        final double due = now();
        double ended = NEVER;

        private Wait(TableName table) {
            this.table = table;
        }

        void end() {
            ended = now();
        }
    }

    Figures(World world) {
        this.world = world;
    }

    /** Batches acknowledged over batches offered, during the trouble. */
    double served(Tables which) {
        int from = Rig.START + GRACE_SECONDS;
        return (double) of(appends, which)
                        .filter(wait -> within(wait.ended, from, troubleEnd))
                        .count()
                / of(appends, which)
                        .filter(wait -> within(wait.due, from, troubleEnd))
                        .count();
    }

    /** Batches acknowledged a second, for all tables. */
    double stored(double from, double to) {
        return appends.stream().filter(wait -> within(wait.ended, from, to)).count() / (to - from);
    }

    /** Of the appends that fell due during the trouble. */
    double appendP99(Tables which) {
        return appendP99(which, 0);
    }

    /** The same, without the trouble's first seconds. */
    double appendP99(Tables which, int afterSeconds) {
        return p99(of(appends, which).filter(wait -> within(wait.due, Rig.START + afterSeconds, troubleEnd)));
    }

    double burstP99(Tables which) {
        return p99(of(checkpoints, which));
    }

    double burstP99() {
        return p99(checkpoints.stream());
    }

    /** From the trouble's end until under 0.5% of streams are 3 s behind, for good. */
    double backIn() {
        return calmSince - troubleEnd;
    }

    /** For how much of the trouble this node went on taking appends. */
    double relievedIn(Machine node) {
        return Math.max(0, lastAcknowledgements.getOrDefault(node.address(), 0.0) - Rig.START);
    }

    /** From the trouble's start until other nodes had logged rows in every shard that this one had. */
    double replacedIn(Machine node) {
        return formerOwners.entrySet().stream()
                .filter(shard -> shard.getValue().equals(node.address()))
                .mapToDouble(shard -> movedAt.getOrDefault(shard.getKey(), NEVER) - Rig.START)
                .max()
                .orElseThrow();
    }

    void rowsLogged(String shard, String node) {
        if (now() < Rig.START) {
            formerOwners.put(shard, node);
            movedAt.remove(shard);
        } else if (!node.equals(formerOwners.get(shard))) {
            movedAt.putIfAbsent(shard, now());
        }
    }

    /** Since the trouble began. */
    Events events() {
        return events;
    }

    void begin(int endOfTrouble) {
        troubleEnd = endOfTrouble;
        calmSince = endOfTrouble;
        originNanos = world.nowNanos();
    }

    double now() {
        return (world.nowNanos() - originNanos) / 1e9;
    }

    Duration until(int second) {
        return Duration.ofSeconds(second).minusNanos(world.nowNanos() - originNanos);
    }

    void classify(List<TableName> tables, Tables as) {
        tables.forEach(table -> classes.put(table, as));
    }

    Wait appendDue(TableName table) {
        appends.add(new Wait(table));
        return appends.getLast();
    }

    Wait checkpointDue(TableName table) {
        checkpoints.add(new Wait(table));
        return checkpoints.getLast();
    }

    void acknowledgedBy(String node) {
        if (now() < troubleEnd) {
            lastAcknowledgements.put(node, now());
        }
    }

    void sample(boolean isBehind) {
        if (now() >= troubleEnd) {
            calmSince = isBehind ? NEVER : Math.min(calmSince, now());
        }
    }

    /** For how long since the trouble nothing has been behind. A checkpoint that still waits is behind too. */
    double calmSeconds() {
        return burstP99() == NEVER ? 0 : now() - calmSince;
    }

    void end(Events seen) {
        events = seen;
    }

    @Override
    public String toString() {
        var text = new StringBuilder("stored %.0f batches/s, back in %.0f s, %s"
                .formatted(stored(Rig.START + GRACE_SECONDS, troubleEnd), backIn(), events));
        for (Tables which : EnumSet.copyOf(classes.values())) {
            if (of(appends, which).findAny().isPresent()) {
                text.append("%n  %-8s served %.2f, append p99 %.2f s, burst p99 %.2f s"
                        .formatted(which, served(which), appendP99(which), burstP99(which)));
            }
        }
        return text.toString();
    }

    private Stream<Wait> of(List<Wait> waits, Tables which) {
        return waits.stream().filter(wait -> classes.get(wait.table) == which);
    }

    private static boolean within(double time, double from, double to) {
        return from <= time && time < to;
    }

    /** Not a number if there are none, which passes no limit. */
    private static double p99(Stream<Wait> waits) {
        double[] sorted =
                waits.mapToDouble(wait -> wait.ended - wait.due).sorted().toArray();
        return sorted.length == 0 ? Double.NaN : sorted[(int) (0.99 * sorted.length)];
    }
}
