package io.tidewater.scenarios.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A new table, written with rows of about 200 bytes that are numbered from 0. One thread writes. */
final class Feed {
    private static final Schema SCHEMA = Schema.parse("id long not null, note string");

    /** Enough that each tablet is likely to get one. */
    private static final int STREAMS_A_FURTHER_TABLET = 3;

    private final Tidewater client;
    private final String table;
    private final List<TableWriter> writers;
    private final AtomicLong acknowledged = new AtomicLong();
    private int batches;

    Feed(Tidewater client, String table, int tablets) {
        this.client = client;
        this.table = table;
        client.createTable(table, SCHEMA, tablets, List.of());
        writers = IntStream.rangeClosed(0, (tablets - 1) * STREAMS_A_FURTHER_TABLET)
                .mapToObj(stream -> client.stream(table, "stream-" + stream))
                .toList();
    }

    String table() {
        return table;
    }

    /** The rows numbered below this have been acknowledged. */
    long acknowledged() {
        return acknowledged.get();
    }

    /** Returns once the rows are acknowledged. */
    void append(int rows) {
        TableWriter writer = writers.get(batches++ % writers.size());
        writer.append(LongStream.range(acknowledged(), acknowledged() + rows)
                .mapToObj(id -> Map.of("id", id, "note", note()))
                .toList());
        writer.flush();
        acknowledged.addAndGet(rows);
    }

    void assertBaseTableHolds(long rows) {
        assertThat(client.count(table, ScanRequest.all().withBaseOnly(true).withWhere("id < " + rows)))
                .as("rows below %d in the base table of %s", rows, table)
                .isEqualTo(rows);
    }

    void assertEachRowAppearsOnce() {
        var rows =
                client.scan(table, ScanRequest.all().withColumns(List.of("id"))).readAll();
        assertThat(IntStream.range(0, rows.rowCount())
                        .mapToLong(row -> (Long) rows.get(row, 0))
                        .sorted()
                        .toArray())
                .as(table)
                .isEqualTo(LongStream.range(0, acknowledged()).toArray());
    }

    private static String note() {
        var bytes = new byte[96];
        ThreadLocalRandom.current().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
