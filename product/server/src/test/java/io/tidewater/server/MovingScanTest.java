package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Type;
import io.tidewater.blob.Ports;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A scan outlives the node that began it. */
class MovingScanTest {
    private static final String TABLE = "moving.rows";

    /** Enough that sockets and the client's buffer hold only a part. */
    private static final int MERGED = 60_000;

    private static final int ALL = MERGED + 500;
    private static final int PADDING_BYTES = 1000;

    @ParameterizedTest
    @EnumSource
    void scansCarryOnElsewhereThoughTheTableHasChanged(FileSource files, @TempDir Path dir) throws IOException {
        try (var cluster = new TestCluster(dir, Map.of())) {
            NodeServer first = cluster.startNode();
            TestCluster.awaitSettled(new Http(first.address()), 1);
            String later = "127.0.0.1:" + Ports.free();
            try (var client = Tidewater.builder(first.address() + ",http://" + later)
                    .files(files)
                    .build()) {
                client.createTable(TABLE, "id long, padding binary");
                append(client, 0, MERGED);
                client.checkpoint(TABLE);
                append(client, MERGED, ALL);
                List<Long> all = new Reader(client, ScanRequest.all()).finish();
                var readers = List.of(
                        new Reader(client, ScanRequest.all()),
                        new Reader(client, ScanRequest.all().withWhere("id != 5 and id != 50000")),
                        new Reader(client, ScanRequest.all().withLimit(MERGED + 7L)));
                var second = new Http(cluster.startNode(Map.of("listen", later)).address());
                TestCluster.awaitSettled(second, 2);
                client.addColumn(TABLE, "late", Type.INT);
                append(client, ALL, ALL + 100);
                client.checkpoint(TABLE);

                first.close();

                assertThat(all.stream().sorted())
                        .isEqualTo(LongStream.range(0, ALL).boxed().toList());
                assertThat(readers.get(0).finish()).isEqualTo(all);
                assertThat(readers.get(1).finish())
                        .isEqualTo(all.stream()
                                .filter(id -> id != 5 && id != 50_000)
                                .toList());
                assertThat(readers.get(2).finish()).isEqualTo(all.subList(0, MERGED + 7));
            }
        }
    }

    private static void append(Tidewater client, long from, long to) {
        try (var stream = client.stream(TABLE, "job")) {
            for (long start = from; start < to; start += 10_000) {
                var rows = RowBatch.builder(stream.schema());
                for (long id = start; id < Math.min(to, start + 10_000); id++) {
                    byte[] padding = new byte[PADDING_BYTES];
                    new SplittableRandom(id).nextBytes(padding);
                    rows.addRow(Map.of("id", id, "padding", padding));
                }
                stream.append(rows.build());
            }
        }
    }

    /** Takes one batch at once, and the rest later. */
    private static final class Reader {
        private final Iterator<RowBatch> batches;
        private final List<Long> ids = new ArrayList<>();

        Reader(Tidewater client, ScanRequest request) {
            batches = client.scan(TABLE, request).iterator();
            take(batches.next());
        }

        List<Long> finish() {
            batches.forEachRemaining(this::take);
            return ids;
        }

        private void take(RowBatch batch) {
            assertThat(batch.schema().size()).isEqualTo(2);
            batch.rows().forEach(row -> ids.add((Long) row.get("id")));
        }
    }
}
