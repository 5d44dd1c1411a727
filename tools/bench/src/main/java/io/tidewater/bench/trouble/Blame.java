package io.tidewater.bench.trouble;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.wire.Reply;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.load.Access;
import io.tidewater.bench.load.InFlight;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.rig.OwnRig;
import io.tidewater.client.Tidewater;
import io.tidewater.core.format.Keys;
import io.tidewater.store.cloud.CloudStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sorts the tables into classes by where they are just before the trouble begins. A table keeps its class wherever its shard or
 * its log goes later, so the figures show what the move did for it.
 */
sealed interface Blame {
    String OTHERS = "others";

    /** Called at time 0, and returns when it has looked. */
    Function<Table, String> look(OwnRig rig, Plan plan, RunClock clock) throws InterruptedException;

    /** The trouble strikes all tables alike. */
    record Nobody() implements Blame {
        @Override
        public Function<Table, String> look(OwnRig rig, Plan plan, RunClock clock) {
            return _ -> Tally.ALL;
        }
    }

    record Surge() implements Blame {
        @Override
        public Function<Table, String> look(OwnRig rig, Plan plan, RunClock clock) {
            return table -> table.group().name().startsWith(Offer.SURGE) ? Offer.SURGE : OTHERS;
        }
    }

    record Nodes(List<Integer> nodes, int troubleSecond) implements Blame {
        @Override
        public Function<Table, String> look(OwnRig rig, Plan plan, RunClock clock) throws InterruptedException {
            List<Route> routes = routesBefore(troubleSecond, rig, clock);
            return table -> nodes.stream()
                            .anyMatch(node -> rig.cluster()
                                    .node(node)
                                    .address()
                                    .equals(routeOf(table, routes).address()))
                    ? "affected"
                    : OTHERS;
        }
    }

    record OneBucket(int bucket) implements Blame {
        private static final Pattern LOG_OBJECT = Pattern.compile(Keys.SHARDS + "(\\w+)/(?:[^/]+/)?log/(\\d+)");

        @Override
        public Function<Table, String> look(OwnRig rig, Plan plan, RunClock clock) throws InterruptedException {
            // Describing every table costs the nodes something, so it is done in the warm-up.
            clock.sleepUntil(plan.workload().warmupMicros() - 2_000_000);
            String location = rig.cluster().store().split(",", -1)[bucket] + "/";
            List<Reply.Table> described;
            try (Tidewater client = Access.of(rig.urls(), Map.of(), OwnRig.NAMESPACE, rig.httpOptions())
                    .connect()) {
                described = InFlight.map(
                        plan.tables(), 500, table -> client.async().tables().describe(table.in(OwnRig.NAMESPACE)));
            }

            List<Route> routes = routesBefore(Offer.START, rig, clock);
            Map<String, Integer> logs = bucketsOfLogs(rig);
            return table -> {
                if (Objects.requireNonNull(logs.get(routeOf(table, routes).shard()), "a shard has no log") == bucket) {
                    return "log_there";
                }
                return described
                                .get(table.number())
                                .receipt()
                                .metadataLocation()
                                .startsWith(location)
                        ? "files_there"
                        : OTHERS;
            };
        }

        /** For each shard, the bucket that has its newest log object. */
        private static Map<String, Integer> bucketsOfLogs(OwnRig rig) {
            var ends = new HashMap<String, Long>();
            var buckets = new HashMap<String, Integer>();
            try (CloudStore store = rig.openStore(rig.cluster().store())) {
                for (int number = 0; number < store.stripes().size(); number++) {
                    for (String key : Probes.keysIn(store.stripes().get(number), Keys.SHARDS)) {
                        Matcher object = LOG_OBJECT.matcher(key);
                        if (object.lookingAt()
                                && Long.parseLong(object.group(2)) > ends.getOrDefault(object.group(1), -1L)) {
                            ends.put(object.group(1), Long.valueOf(object.group(2)));
                            buckets.put(object.group(1), number);
                        }
                    }
                }
            }
            return buckets;
        }
    }

    private static List<Route> routesBefore(int second, OwnRig rig, RunClock clock) throws InterruptedException {
        clock.sleepUntil((second - 3) * 1_000_000L);
        return Probes.status(rig.cluster(), rig.pages()).routes();
    }

    private static Route routeOf(Table table, List<Route> routes) {
        return Probes.routeOf(table.in(OwnRig.NAMESPACE), routes);
    }
}
