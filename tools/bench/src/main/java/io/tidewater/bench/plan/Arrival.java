package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Workload.Abandon;
import io.tidewater.bench.workload.Workload.BaseRead;
import io.tidewater.bench.workload.Workload.Burst;
import io.tidewater.bench.workload.Workload.Commit;
import io.tidewater.bench.workload.Workload.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint client.
 *
 * @param number its place in {@link Plan#arrivals()}
 * @param vanishMicros when a {@link Role#VANISHES} client does so
 * @param read what it reads from the base tables once it has succeeded
 * @param commit present if it is a whole batch job
 */
public record Arrival(
        int number,
        int entry,
        int firing,
        Role role,
        long dueMicros,
        long vanishMicros,
        List<Table> tables,
        @Nullable Scope read,
        @Nullable Commit commit) {
    public enum Role {
        WAITS,
        VANISHES,
        REPLACES
    }

    static List<Arrival> all(Plan plan) {
        var arrivals = new ArrayList<Arrival>();
        List<Burst> bursts = plan.workload().checkpoints();
        for (int entry = 0; entry < bursts.size(); entry++) {
            Burst burst = bursts.get(entry);
            var picker = new TablePicker(burst.pick(), plan.tablesOf(burst.group()));
            for (int firing = 0; firing < burst.schedule().firings(); firing++) {
                Dice dice = plan.dice().of("checkpoint").of(entry).of(firing);
                var fired = new Firing(burst, entry, firing, picker.draws(dice));
                for (int client = 0; client < burst.count(); client++) {
                    fired.addClient(dice.of(client), arrivals);
                }
            }
        }
        return List.copyOf(arrivals);
    }

    private record Firing(Burst burst, int entry, int number, Function<Dice, Table> draws) {
        void addClient(Dice dice, List<Arrival> arrivals) {
            long due = burst.schedule().timeOf(number) + dice.of("moment").below(burst.spreadMicros());
            List<Table> tables = LongStream.range(0, dice.of("tables").within(burst.tablesEach()))
                    .mapToObj(draw -> draws.apply(dice.of("table").of(draw)))
                    .distinct()
                    .toList();
            Abandon abandon = burst.abandon();
            if (abandon == null || !dice.of("abandon").chance(abandon.share())) {
                arrivals.add(new Arrival(
                        arrivals.size(), entry, number, Role.WAITS, due, 0, tables, read(dice), burst.commit()));
                return;
            }
            long gone = due + dice.of("after").within(abandon.afterMicros());
            arrivals.add(new Arrival(
                    arrivals.size(), entry, number, Role.VANISHES, due, gone, tables, read(dice), burst.commit()));
            Dice retry = dice.of("retry");
            if (retry.chance(abandon.retryShare())) {
                long back = gone + retry.of("after").within(abandon.retryAfterMicros());
                arrivals.add(new Arrival(
                        arrivals.size(), entry, number, Role.REPLACES, back, 0, tables, read(retry), burst.commit()));
            }
        }

        private @Nullable Scope read(Dice client) {
            BaseRead read = burst.read();
            return read != null && client.of("read").chance(read.share()) ? read.scope() : null;
        }
    }
}
