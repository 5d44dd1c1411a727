package io.tidewater.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.workload.WorkloadFile;

/** Workloads for tests, each written as its differences from a plain one. Single quotes stand for double ones. */
public final class Workloads {
    private static final String PLAIN = """
            'format': 1, 'name': 'test', 'seed': 7, 'duration_s': 10, 'warmup_s': 0, 'nodes': 3, 'workers': 4,
            'blob': 'none', 'rows_per_s': 1000""";
    private static final String PLAIN_GROUP = """
            'name': 'events', 'tables': 4, 'share': 1, 'jobs': {'count': 2, 'flush_ms': 1000},
            'columns': [{'name': 'note', 'type': 'string', 'gen': 'text', 'len': [5, 40]}]""";

    /** Every type with every generator that it takes. */
    public static final String EVERY_COLUMN = """
            'columns': [
              {'name': 'n', 'type': 'int', 'gen': 'sequence'},
              {'name': 'small', 'type': 'int', 'gen': 'uniform', 'min': -2, 'max': 2},
              {'name': 'any', 'type': 'long', 'gen': 'uniform', 'min': -9223372036854775808, 'max': 9223372036854775807},
              {'name': 'rank', 'type': 'long', 'gen': 'zipf', 'size': 1000000, 'skew': 1},
              {'name': 'f', 'type': 'float', 'gen': 'uniform', 'min': 0, 'max': 1, 'repeat': 2},
              {'name': 'd', 'type': 'double', 'gen': 'uniform', 'min': -1e308, 'max': 1e308, 'null': 0.2},
              {'name': 'price', 'type': 'decimal(12,2)', 'gen': 'uniform', 'min': 0.01, 'max': 0.03},
              {'name': 'huge', 'type': 'decimal(38,4)', 'gen': 'uniform', 'min': -1e33, 'max': 1e33, 'null': 0.5},
              {'name': 'ok', 'type': 'boolean', 'gen': 'random', 'null': 0.1},
              {'name': 'visit', 'type': 'uuid', 'gen': 'random'},
              {'name': 'owner', 'type': 'uuid', 'gen': 'zipf', 'size': 3, 'skew': 0},
              {'name': 'blob', 'type': 'binary', 'gen': 'random', 'len': [0, 20]},
              {'name': 'code', 'type': 'string', 'gen': 'random', 'len': [3, 30]},
              {'name': 'country', 'type': 'string', 'gen': 'zipf', 'size': 5, 'skew': 1, 'len': [4, 10]},
              {'name': 'message', 'type': 'string', 'gen': 'text', 'len': [60, 130]},
              {'name': 'day', 'type': 'date', 'gen': 'clock', 'lag_s': [86400, 86400]},
              {'name': 'seen', 'type': 'timestamp', 'gen': 'clock', 'lag_s': [0, 60]},
              {'name': 'sent', 'type': 'timestamptz', 'gen': 'clock'},
              {'name': 'tags', 'type': 'list', 'len': [0, 3], 'null': 0.1,
               'of': {'type': 'string', 'gen': 'random', 'len': [8, 8], 'null': 0.3}},
              {'name': 'counts', 'type': 'map', 'len': [6, 6],
               'key': {'type': 'int', 'gen': 'uniform', 'min': 0, 'max': 3},
               'value': {'type': 'list', 'len': [1, 2], 'of': {'type': 'long', 'gen': 'sequence'}}},
              {'name': 'place', 'type': 'struct', 'null': 0.3, 'fields': [
                {'name': 'x', 'type': 'double', 'gen': 'uniform', 'min': 1, 'max': 2},
                {'name': 'inner', 'type': 'struct', 'fields': [{'name': 'id', 'type': 'uuid', 'gen': 'random'}]}]}]""";

    private Workloads() {}

    /** A plain workload of one plain group, with these keys of each replaced or added. */
    public static String json(String top, String group) {
        ObjectNode workload = object(PLAIN);
        workload.putArray("groups").add(object(PLAIN_GROUP).<ObjectNode>setAll(object(group)));
        return workload.setAll(object(top)).toString();
    }

    public static Plan plan(String top, String group) {
        return new Plan(WorkloadFile.parse(json(top, group)).workload());
    }

    private static ObjectNode object(String keys) {
        try {
            return (ObjectNode) Wire.JSON.readTree("{" + keys.replace('\'', '"') + "}");
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(e);
        }
    }
}
