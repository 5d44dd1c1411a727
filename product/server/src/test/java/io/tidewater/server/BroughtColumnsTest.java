package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import io.tidewater.client.Tidewater;
import io.tidewater.client.stream.StreamOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The Java client's writers, when rows bring columns. */
@ExtendWith(SharedCluster.Resolver.class)
class BroughtColumnsTest {
    @AutoClose
    final Tidewater tidewater;

    BroughtColumnsTest(SharedCluster shared) {
        tidewater = Tidewater.connect(shared.first.address());
    }

    @Test
    void aBatchKeepsItsOrderAndItsRowNumbersThoughItsSourceFillsOneMap() {
        tidewater.createTable("brought.order", "id long");
        var rejected = new ArrayList<String>();
        var options =
                StreamOptions.defaults().withOnRejected((row, why) -> rejected.add(why.row() + " " + row.get("id")));
        var shared = new HashMap<String, Object>();
        Iterable<Map<String, Object>> rows = () -> Stream.<Map<String, Object>>of(
                        Map.of("id", 0), Map.of("id", 1, "n", 1), Map.of("id", "two"), Map.of("id", 3, "n", 3.5))
                .map(row -> {
                    shared.clear();
                    shared.putAll(row);
                    return (Map<String, Object>) shared;
                })
                .iterator();

        try (var stream = tidewater.stream("brought.order", "job", options)) {
            tidewater.setAutoColumns("brought.order", true);
            stream.append(rows);
        }

        assertThat(rejected).containsExactly("2 two");
        assertThat(tidewater.scan("brought.order").readAll().rows())
                .hasToString("[{id=0, n=null}, {id=1, n=1.0}, {id=3, n=3.5}]");
    }

    @Test
    void aWriterThatCannotWaitIsToldToBringTheColumnAndSetsNothingAside() {
        tidewater.createTable("brought.async", "id long");
        tidewater.setAutoColumns("brought.async", true);
        var rows = List.of(Map.of("id", 1, "n", 2));

        try (var stream = tidewater.stream(
                "brought.async", "job", StreamOptions.defaults().withOnRejected((_, _) -> {}))) {
            assertThatThrownBy(() -> stream.async().append(rows, "moved"))
                    .hasMessageContaining("(n long): call bringColumns");
            tidewater.await(stream.async().bringColumns(Schema.parse("n long")));
            stream.async().append(rows, "moved");
        }

        assertThat(tidewater.scan("brought.async").readAll().rows()).hasToString("[{id=1, n=2}]");
    }
}
