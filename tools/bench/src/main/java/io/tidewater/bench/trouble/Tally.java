package io.tidewater.bench.trouble;

import io.tidewater.bench.history.AckLog;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Latencies;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.plan.Table;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** What the load saw, by class of table and by second. Work that did not finish counts as waiting until the run's deadline. */
final class Tally {
    /** The class that every table is in, besides its own. */
    static final String ALL = "all";

    private static final long SECOND = 1_000_000;
    private static final long BEHIND_MICROS = 3 * SECOND;
    private static final double FEW_STREAMS = 0.005;

    private final Plan plan;
    private final long deadline;
    private final Map<String, Tables> classes = new TreeMap<>();
    private final NavigableMap<Integer, Integer> streamsBehind = new TreeMap<>();
    private final Map<String, Long> unfinished = new TreeMap<>();

    /** Waits are filed under the second in which they fell due. */
    private static final class Tables {
        final NavigableMap<Integer, Latencies> appends = new TreeMap<>();
        final NavigableMap<Integer, Latencies> checkpoints = new TreeMap<>();
        final NavigableMap<Integer, Long> offered = new TreeMap<>();
        final NavigableMap<Integer, Long> stored = new TreeMap<>();
        int count;
    }

    Tally(Plan plan, List<History> histories, Function<Table, String> classOf) {
        this.plan = plan;
        this.deadline = plan.workload().deadlineMicros();
        Function<Table, List<Tables>> classesOf = table -> new TreeSet<>(List.of(ALL, classOf.apply(table)))
                .stream()
                        .map(name -> classes.computeIfAbsent(name, _ -> new Tables()))
                        .toList();
        plan.tables().forEach(table -> classesOf.apply(table).forEach(tables -> tables.count++));

        var ends = new HashMap<Integer, Long>();
        for (History history : histories) {
            for (AckLog log : history.acks()) {
                Stream stream = plan.streams().get(log.stream());
                addStream(stream, log.cursor(), classesOf.apply(stream.table()));
            }
            for (History.Checkpoint checkpoint : history.checkpoints()) {
                if (checkpoint.success() != null) {
                    ends.put(checkpoint.arrival(), checkpoint.success().endedMicros());
                }
            }
        }
        for (Arrival arrival : plan.arrivals()) {
            long ended = ends.computeIfAbsent(arrival.number(), _ -> giveUp("checkpoints"));
            classesOf
                    .apply(arrival.tables().getFirst())
                    .forEach(tables -> addWait(tables.checkpoints, arrival.dueMicros(), ended));
        }
    }

    static double rounded(double figure) {
        return Math.round(figure * 100) / 100.0;
    }

    Map<String, Integer> tables() {
        return byClass(tables -> Optional.of(tables.count));
    }

    Map<String, Long> unfinished() {
        return unfinished;
    }

    /** The p50, p99 and longest wait, in seconds. */
    Map<String, List<Double>> appendWaits(int from, int to) {
        return byClass(tables -> spread(tables.appends.subMap(from, to).values()));
    }

    Map<String, List<Double>> checkpointWaits(int from, int to) {
        return byClass(tables -> spread(tables.checkpoints.subMap(from, to).values()));
    }

    /** Rows acknowledged over rows offered. */
    Map<String, Double> served(int from, int to) {
        return byClass(tables -> Optional.of(sum(tables.offered, from, to))
                .filter(offered -> offered > 0)
                .map(offered -> rounded((double) sum(tables.stored, from, to) / offered)));
    }

    /** Rows acknowledged a second. */
    long rate(int from, int to) {
        return sum(Objects.requireNonNull(classes.get(ALL)).stored, from, to) / (to - from);
    }

    int streamsBehind(int second) {
        return streamsBehind.getOrDefault(second, 0);
    }

    /** The second from which, for good, under 0.5% of the streams are 3 s behind. */
    int normalFrom() {
        return streamsBehind.entrySet().stream()
                .filter(second -> second.getValue() > plan.streams().size() * FEW_STREAMS)
                .mapToInt(second -> second.getKey() + 1)
                .max()
                .orElse(0);
    }

    private void addStream(Stream stream, AckLog.Cursor ack, List<Tables> into) {
        var behind = new BitSet();
        long before = 0;
        for (int flush = 0; flush < stream.flushes().count(); flush++) {
            long through = stream.rowsBefore(flush + 1);
            long rows = through - before;
            before = through;
            if (rows == 0) {
                continue;
            }
            boolean finished = true;
            while (finished && ack.rows() < through) {
                finished = ack.advance();
            }

            long due = stream.flushes().timeOf(flush);
            long ended = finished ? ack.micros() : giveUp("appends");
            for (Tables tables : into) {
                addWait(tables.appends, due, ended);
                tables.offered.merge(secondOf(due), rows, Long::sum);
                tables.stored.merge(secondOf(ended), finished ? rows : 0, Long::sum);
            }
            if (ended > due + BEHIND_MICROS) {
                behind.set(secondOf(due + BEHIND_MICROS) + 1, secondOf(ended) + 1);
            }
        }
        behind.stream().forEach(second -> streamsBehind.merge(second, 1, Integer::sum));
    }

    private long giveUp(String kind) {
        unfinished.merge(kind, 1L, Long::sum);
        return deadline;
    }

    private <T> Map<String, T> byClass(Function<Tables, Optional<T>> figure) {
        var figures = new TreeMap<String, T>();
        classes.forEach((name, tables) -> figure.apply(tables).ifPresent(found -> figures.put(name, found)));
        return figures;
    }

    private static void addWait(Map<Integer, Latencies> waits, long due, long ended) {
        waits.computeIfAbsent(secondOf(due), _ -> Latencies.rough()).add(ended - due);
    }

    private static Optional<List<Double>> spread(Collection<Latencies> seconds) {
        var waits = Latencies.rough();
        seconds.forEach(second -> waits.addEncoded(second.encode()));
        return Optional.of(waits.summary()).filter(millis -> millis.count() > 0).map(Tally::inSeconds);
    }

    static List<Double> inSeconds(Latencies.Summary millis) {
        return List.of(rounded(millis.p50() / 1e3), rounded(millis.p99() / 1e3), rounded(millis.max() / 1e3));
    }

    private static long sum(NavigableMap<Integer, Long> rows, int from, int to) {
        return rows.subMap(from, to).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static int secondOf(long micros) {
        return (int) (micros / SECOND);
    }
}
