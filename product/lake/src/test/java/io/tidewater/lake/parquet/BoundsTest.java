package io.tidewater.lake.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundsTest {
    private static final byte[] EDGES = {0, 0, 0, Byte.MAX_VALUE, Byte.MIN_VALUE, -1};

    private final Random random = new Random(1);

    /** The values share their starts, or end in zeros, and the last lies at the very end of its array. */
    @ParameterizedTest
    @ValueSource(strings = {"binary", "decimal(20,0)", "decimal(38,0)"})
    void theyAreTheLeastAndTheGreatestOfSimilarValues(String type) {
        Leaf leaf = WrittenSchema.of(Schema.parse("a " + type)).leaves().getFirst();
        boolean variable = leaf.width() == Leaf.VARIABLE;
        Comparator<byte[]> order = variable ? Arrays::compareUnsigned : Comparator.comparing(BigInteger::new);
        for (int trial = 0; trial < 3000; trial++) {
            byte[] model = edges(16);
            List<byte[]> values = Stream.generate(() -> like(model, variable ? random.nextInt(13) : leaf.width()))
                    .limit(random.nextInt(1, 6))
                    .toList();
            Bounds all = Bounds.of(leaf);
            for (List<byte[]> some :
                    List.of(values.subList(0, values.size() / 2), values.subList(values.size() / 2, values.size()))) {
                var plain = new ByteSink(1);
                for (byte[] value : some) {
                    if (variable) {
                        plain.writeInt(value.length);
                    }
                    plain.write(value, 0, value.length);
                }
                Bounds own = Bounds.of(leaf);
                own.add(plain.toArray(), 0, plain.size());
                all.add(own);
            }

            assertThat(all.lower()).isEqualTo(Collections.min(values, order));
            assertThat(all.upper()).isEqualTo(Collections.max(values, order));
        }
    }

    private byte[] like(byte[] model, int length) {
        byte[] value = edges(length);
        System.arraycopy(model, 0, value, 0, random.nextInt(length + 1));
        return value;
    }

    private byte[] edges(int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = EDGES[random.nextInt(EDGES.length)];
        }
        return bytes;
    }
}
