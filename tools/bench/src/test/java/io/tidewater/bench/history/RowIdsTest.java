package io.tidewater.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowIdsTest {
    @Test
    void runsAgreeWithAPlainSet() {
        var random = new Random(1);
        for (int trial = 0; trial < 300; trial++) {
            var plain = new TreeSet<Long>();
            var whole = new RowIds.Builder();
            int met = 0;
            for (int file = random.nextInt(4); file > 0; file--) {
                var part = new RowIds.Builder();
                for (int run = random.nextInt(30); run > 0; run--) {
                    for (long id = random.nextInt(300), end = id + random.nextInt(8); id < end; id++, met++) {
                        plain.add(id);
                        part.add(id);
                    }
                }
                whole.addAll(part.build());
            }
            RowIds ids = whole.build();
            long from = random.nextInt(300);
            long to = from + random.nextInt(40);

            assertThat(ids.repeats()).isEqualTo(met - plain.size());
            assertThat(ids.countIn(from, to)).isEqualTo(plain.subSet(from, to).size());
            assertThat(ids.firstMissingIn(from, to))
                    .isEqualTo(LongStream.range(from, to)
                            .filter(id -> !plain.contains(id))
                            .findFirst());
        }
    }
}
