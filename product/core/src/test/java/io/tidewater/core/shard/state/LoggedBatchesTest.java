package io.tidewater.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.Generation.LoggedRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LoggedBatchesTest {
    @Test
    void everyViewKeepsWhatWasThereWhenItWasTaken() {
        var random = new SplittableRandom(1);
        var slab = new byte[1000];
        random.nextBytes(slab);
        var batches = new LoggedBatches();
        var plain = new ArrayList<LoggedRows>();
        var views = new ArrayList<List<LoggedRows>>();
        var copies = new ArrayList<List<LoggedRows>>();

        for (int position = 0; position < 300; position++) {
            ByteBuffer batch =
                    ByteBuffer.wrap(slab).slice(random.nextInt(900), 100).position(random.nextInt(99));
            batches.add(position, position % 3 - 1, batch);
            plain.add(new LoggedRows(position, position % 3 - 1, batch));
            if (random.nextInt(10) == 0) {
                int through = position - random.nextInt(5);
                long before = sizeOf(plain);
                plain.removeIf(rows -> rows.position() <= through);
                assertThat(batches.removeWhile(rows -> rows.position() <= through))
                        .isEqualTo(before - sizeOf(plain));
            }
            assertThat(batches.sizeBytes()).isEqualTo(sizeOf(plain));
            views.add(batches.view());
            copies.add(List.copyOf(plain));
        }

        assertThat(views).isEqualTo(copies);
    }

    private static long sizeOf(List<LoggedRows> batches) {
        return batches.stream().mapToLong(LoggedRows::sizeBytes).sum();
    }
}
