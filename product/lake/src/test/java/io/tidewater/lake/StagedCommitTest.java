package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.iceberg.Manifest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A transaction's staged files, as Iceberg's own reader and the audit find them. */
class StagedCommitTest {
    private static final int COLUMNS = 100;
    private static final int BATCHES = 80;
    private static final int PARTITIONS = 20;

    @Test
    void filesThatFillSeveralManifestsAreAddedByOneSnapshotAndThenJoined() {
        var table = new TestTable(
                IntStream.range(0, COLUMNS).mapToObj(i -> "c" + i + " long").collect(Collectors.joining(", ")), "c0");
        var batches = new ArrayList<Supplier<CompletableFuture<List<DataFile>>>>();
        var expected = new ArrayList<String>();
        for (long batch = 0; batch < BATCHES; batch++) {
            List<Long> rest = Collections.nCopies(COLUMNS - 1, batch);
            RowBatch rows = Rows.of(
                    table.schema(),
                    PARTITIONS,
                    i -> Stream.concat(Stream.of((long) i), rest.stream()).toList());
            List<DataFile> files = table.encode(rows);
            batches.add(() -> Futures.completed(files));
            expected.addAll(Rows.asText(rows));
        }
        table.changeOwner();

        table.publish(Futures.await(table.begin(new TableChange.Commit(batches))));

        assertThat(table.store.objects.keySet())
                .filteredOn(Manifest.Kind.FRESH::names)
                .hasSizeGreaterThan(1);
        assertThat(table.summary())
                .containsEntry("operation", "append")
                .containsEntry("added-records", Integer.toString(BATCHES * PARTITIONS));
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();

        table.maintain();

        assertThat(Long.parseLong(table.summary().get("total-data-files"))).isLessThan(BATCHES * PARTITIONS / 2);
        assertThat(table.stock().rows().stream().sorted())
                .containsExactlyElementsOf(expected.stream().sorted().toList());
    }
}
