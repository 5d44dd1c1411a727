package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Workload.BackgroundRead;
import io.tidewater.bench.workload.Workload.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One read of one table. */
public record Read(Table table, long dueMicros, Scope scope) {
    static List<Read> background(Plan plan) {
        var reads = new ArrayList<Read>();
        List<BackgroundRead> entries = plan.workload().reads();
        for (int entry = 0; entry < entries.size(); entry++) {
            BackgroundRead spec = entries.get(entry);
            Dice dice = plan.dice().of("read").of(entry);
            Function<Dice, Table> draws = new TablePicker(spec.pick(), plan.tablesOf(spec.group())).draws(dice);
            long due = 0;
            for (int read = 0;
                    due < plan.workload().durationMicros();
                    due = Math.round(++read * 1e6 / spec.perSecond())) {
                reads.add(new Read(draws.apply(dice.of(read)), due, spec.scope()));
            }
        }
        return List.copyOf(reads);
    }

    public long sinceMicros() {
        return scope.sinceMicros(dueMicros);
    }
}
