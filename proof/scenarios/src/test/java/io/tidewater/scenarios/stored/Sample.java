package io.tidewater.scenarios.stored;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** What the sample bucket holds. The stored fixtures have these rows, so they may be added to and never changed. */
final class Sample {
    /** Iceberg metadata holds absolute locations, so a fixture can be opened only under this name. */
    static final String STORE = "s3://tidewater/sample";

    static final String TYPES = "sample.types";
    static final String SPREAD = "sample.spread";
    static final String COMPACTED = "sample.compacted";
    static final String EMPTY = "sample.empty";

    // These names put the second tablet of one, and the home of the other, in the two halves of the shard 001aa.
    static final String HASHED = "sample.hashed";
    static final String CONFLICTS = "sample.conflicts";

    /** Each table's rows are numbered from 0, and the first {@code baseRows} are in its base table. */
    record Table(String name, int rows, int baseRows) {}

    static final List<Table> TABLES = List.of(
            new Table(COMPACTED, 18, 18),
            new Table(CONFLICTS, 6, 0),
            new Table(EMPTY, 0, 0),
            new Table(HASHED, 8, 0),
            new Table(SPREAD, 16, 8),
            new Table(TYPES, 15, 6));

    static final String TYPES_COLUMNS = """
            id long not null, flag boolean, widened int, ratio float, mean double, price decimal(9,2),
            huge decimal(38,4), day date, seen timestamp, sent timestamptz, name string, bytes binary, visit uuid,
            tags list<string>, counts map<string, long>, place struct<x double, y double>""";

    /** From this row on, {@link #TYPES} was written with the column {@code added}, and a long {@code widened}. */
    static final int FIRST_AFTER_SCHEMA_CHANGE = 9;

    private Sample() {}

    /** The row in its table's last schema, without its nulls. */
    static Map<String, Object> row(String table, long id) {
        var row = new HashMap<String, Object>(Map.of("id", id));
        if (table.equals(SPREAD)) {
            row.put("region", id % 2 == 0 ? "north" : "south");
        } else if (table.equals(HASHED) && id % 3 != 1) {
            row.put("sent", Instant.parse("1969-12-31T23:00:00Z").plusSeconds(1800 * id));
            row.put("name", "naïve " + id);
        } else if (table.equals(TYPES) && id % 3 != 1) {
            row.put("flag", id % 2 == 0);
            row.put("widened", -id);
            row.put("ratio", id / 4f);
            row.put("mean", id / 3.0);
            row.put("price", BigDecimal.valueOf(199 * id, 2));
            row.put("huge", new BigDecimal("-123456789012345678901234567890.1234").add(BigDecimal.valueOf(id)));
            row.put("day", LocalDate.of(1969, 12, 30).plusDays(id));
            row.put("seen", LocalDateTime.parse("2030-01-01T00:00:00.000001").plusHours(id));
            row.put("sent", Instant.parse("2030-01-01T00:00:00.999999Z").plusSeconds(id));
            row.put("name", "naïve 潮 " + id);
            row.put("bytes", new byte[] {0, -1, (byte) id});
            row.put("visit", new UUID(-id, id));
            row.put("tags", List.of("a", "b" + id));
            row.put("counts", Map.of("n", id));
            row.put("place", Map.of("x", 1.5, "y", -1.0 * id));
            if (id >= FIRST_AFTER_SCHEMA_CHANGE) {
                row.put("added", "new " + id);
            }
        }
        return row;
    }

    /** What a stream saves with a batch that ends at this offset. */
    static String cursor(String stream, long offset) {
        return stream + "@" + offset;
    }
}
