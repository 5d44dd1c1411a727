package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.client.StagedPart;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that a Java writer is given, or already holds, in another schema than its table's newest. */
@ExtendWith(SharedCluster.Resolver.class)
class FormerNamesTest {
    private static final Schema FIRST = Schema.parse("id long, price float");
    private static final double FINE = 16_777_217.25;

    private final Tidewater client;

    FormerNamesTest(SharedCluster shared) {
        client = Tidewater.builder(shared.first.address()).abandonWritersAtEnd().build();
    }

    @AfterEach
    void close() {
        client.close();
    }

    private String create(String name) {
        String table = "former." + name;
        client.createTable(table, FIRST.toString());
        client.gainColumns(table, true);
        return table;
    }

    private static RowBatch priced(double price) {
        return RowBatch.builder(FIRST).addRow(1, price).build();
    }

    private static void assertRefused(ErrorCode code, ThrowingCallable write) {
        assertThatThrownBy(write).hasFieldOrPropertyWithValue("code", code);
    }

    @ParameterizedTest
    @ValueSource(strings = {"renamed", "dropped"})
    void aWriterTakesNoBatchWithNamesFromBeforeItsOpening(String change) {
        String table = create(change);
        if (change.equals("renamed")) {
            client.renameColumn(table, "price", "old_price");
            client.addColumn(table, "price", Type.FLOAT);
        } else {
            client.dropColumn(table, "price");
        }

        try (TableWriter stream = client.stream(table, "job");
                Transaction out = client.transaction(table, "job");
                StagedPart part = client.stage(table)) {
            for (RowBatch batch : List.of(priced(2), priced(FINE))) {
                assertRefused(ErrorCode.BAD_ROWS, () -> stream.append(batch));
                assertRefused(ErrorCode.BAD_ROWS, () -> out.append(batch));
                assertRefused(ErrorCode.BAD_ROWS, () -> part.append(batch));
                assertRefused(
                        ErrorCode.BAD_ROWS, () -> stream.async().appendEncoded(FIRST, BatchCodec.encode(batch), null));
            }
        }
    }

    @Test
    void theSchemaOfItsOpeningStaysValidAfterAWriterHasMovedOn() {
        String table = create("kept");
        try (TableWriter stream = client.stream(table, "job");
                Transaction out = client.transaction(table, "job")) {
            client.renameColumn(table, "price", "cost");
            stream.append(List.of(Map.of("cost", 2, "late", 1)));
            stream.append(priced(2));
            out.append(List.of(Map.of("cost", 2, "late", 1)));
            out.commit(null);
            out.append(priced(2));
            out.append(List.of(Map.of("cost", 2)));
            out.commit(null);
        }
        assertThat(client.scan(table).readAll().rows())
                .extracting(row -> row.get("cost"))
                .containsExactly(2f, 2f, 2f, 2f, 2f);
    }

    @Test
    void joiningBatchesDoesNotHideThatTheirColumnWasReplaced() {
        String table = create("joined");
        try (Transaction out = client.transaction(table, "job")) {
            client.dropColumn(table, "price");
            out.append(List.of(Map.of("one", 1)));
            client.addColumn(table, "price", Type.FLOAT);
            out.append(List.of(Map.of("two", 2)));
            assertRefused(ErrorCode.SCHEMA_CONFLICT, () -> {
                out.append(priced(2));
                out.commit(null);
            });
            out.abandon();
        }
        assertThat(client.scan(table).readAll().rows()).isEmpty();
    }

    @Test
    void rowsBeforeOneThatBringsAColumnKeepTheirDigits() {
        String table = create("digits");
        List<Map<String, ?>> rows = List.of(Map.of("price", FINE), Map.of("price", FINE, "one", 1));
        try (TableWriter stream = client.stream(table, "job");
                Transaction out = client.transaction(table, "job")) {
            out.append(rows);
            client.widenColumn(table, "price", Type.DOUBLE);
            stream.append(rows);
            out.commit(null);
        }
        assertThat(client.scan(table).readAll().rows())
                .extracting(row -> row.get("price"))
                .containsExactly(FINE, FINE, FINE, FINE);
    }

    @Test
    void laterRowsOfAnIteratorHaveASayInAType() {
        String table = create("ahead");
        var refilled = new HashMap<String, Object>();
        Iterable<Map<String, ?>> rows = () -> Stream.of(1, 2, 2.5)
                .<Map<String, ?>>map(amount -> {
                    refilled.put("amount", amount);
                    return refilled;
                })
                .iterator();
        try (Transaction out = client.transaction(table, "job")) {
            out.append(rows);
            out.commit(null);
        }
        assertThat(client.scan(table).readAll().rows())
                .extracting(row -> row.get("amount"))
                .containsExactly(1.0, 2.0, 2.5);
    }

    @Test
    void readingAheadKeepsNumbersAndKeysThatChangeLater() {
        client.createTable("former.counted", "seen map<string, long>");
        client.gainColumns("former.counted", true);
        var counter = new AtomicInteger();
        var label = new StringBuilder();
        Iterable<Map<String, ?>> rows = () -> Stream.of("a", "b")
                .<Map<String, ?>>map(letter -> {
                    counter.addAndGet(10);
                    return Map.of("seen", Map.of(label.append(letter), counter), "total", counter);
                })
                .iterator();
        try (TableWriter stream = client.stream("former.counted", "job")) {
            stream.append(rows);
        }
        assertThat(client.scan("former.counted").readAll().rows())
                .containsExactly(
                        Map.of("seen", Map.of("a", 10L), "total", 10L),
                        Map.of("seen", Map.of("ab", 20L), "total", 20L));
    }

    @Test
    void aWriterStopsWhenTheColumnWithAStrayBlankTakesTheOthersName() {
        client.createTable("former.twin", "city string, \"city \" string");
        TableWriter stream = client.stream("former.twin", "job");
        try (Transaction out = client.transaction("former.twin", "job")) {
            client.dropColumn("former.twin", "city");
            client.renameColumn("former.twin", "city ", "city");
            assertRefused(ErrorCode.SCHEMA_CONFLICT, () -> {
                try (stream) {
                    stream.append(List.of(Map.of("city", "Oslo")));
                }
            });
            assertRefused(ErrorCode.SCHEMA_CONFLICT, () -> {
                out.append(List.of(Map.of("city", "Oslo")));
                out.commit(null);
            });
            out.abandon();
        }
        assertThat(client.scan("former.twin").readAll().rows()).isEmpty();
    }

    @Test
    void aBusyWriterCarriesOnWhenAColumnWithAStrayBlankIsDropped() {
        for (int round = 0; round < 10; round++) {
            String table = "former.busy_blank" + round;
            client.createTable(table, "city string, \"city \" string");
            int rows = 0;
            try (TableWriter stream = client.stream(table, "job")) {
                var drop = CompletableFuture.runAsync(() -> client.dropColumn(table, "city "));
                for (; !drop.isDone(); rows++) {
                    stream.append(List.of(Map.of("city", "Oslo")));
                    LockSupport.parkNanos(100_000);
                }
                drop.join();
            }
            assertThat(client.scan(table).count()).isEqualTo(rows);
        }
    }

    @Test
    void aWriterCarriesOnWhenAColumnWithAStrayBlankIsDropped() {
        client.createTable("former.blank", "city string, \"city \" string");
        try (TableWriter stream = client.stream("former.blank", "job")) {
            client.dropColumn("former.blank", "city ");
            stream.append(List.of(Map.of("city", "Oslo")));
        }
        assertThat(client.scan("former.blank").readAll().rows()).containsExactly(Map.of("city", "Oslo"));
    }
}
