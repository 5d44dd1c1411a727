package io.tidewater.bench.plan;

import io.tidewater.api.table.TableName;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.Workload.Past;

/**
 * One table of a plan.
 *
 * @param number counts through all groups
 * @param rowsPerSecond before rate changes
 * @param streams how many streams write to it, numbered from {@code firstStream}
 */
public record Table(int number, Group group, String name, double rowsPerSecond, int firstStream, int streams) {
    /** Where batch jobs commit what they make of this table. It has the same columns and number, and no streams. */
    public Table output() {
        return new Table(number, group, name + "_out", 0, firstStream, 0);
    }

    /** How many rows it has before time 0. */
    public int pastRows() {
        Past past = group.past();
        return past == null ? 0 : past.leastRows() + number % Past.STAGES;
    }

    public TableName in(String namespace) {
        return new TableName(namespace, name);
    }
}
