package io.tidewater.lake.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.LittleEndian;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryTest {
    private final Dictionary dictionary = new Dictionary();

    /** Most bytes are zero, so that values differ in one place only, or only in their length. */
    @ParameterizedTest
    @ValueSource(ints = {Leaf.VARIABLE, 4, 8, 9, 16})
    void eachDistinctValueHasOneEntryAndTheIndexesGiveTheValuesBack(int width) {
        var random = new Random(width);
        var distinct = new HashSet<ByteBuffer>();
        dictionary.clear();
        for (int count : new int[] {1, 255, 256, 257, 9000}) {
            var values = new ByteSink(16);
            for (int i = 0; i < count; i++) {
                byte[] value = new byte[width == Leaf.VARIABLE ? random.nextInt(80) : width];
                if (value.length > 0) {
                    value[random.nextInt(value.length)] = (byte) random.nextInt(width == Leaf.VARIABLE ? 2 : 256);
                }
                if (width == Leaf.VARIABLE) {
                    values.writeInt(value.length);
                }
                values.write(value, 0, value.length);
                distinct.add(ByteBuffer.wrap(value));
            }
            int[] indexes = new int[count];

            assertThat(dictionary.lookUp(values.array(), 0, count, width, indexes))
                    .isTrue();

            var expanded = new ByteSink(16);
            dictionary.expand(indexes, count, expanded);
            assertThat(expanded.toArray()).isEqualTo(values.toArray());
            assertThat(dictionary.size()).isEqualTo(distinct.size());
        }
    }

    /** The hash multiplies by a value's first word less a constant, so values that start with that constant collide. */
    @Test
    void valuesWithOneHashAreNotTakenForEachOther() {
        byte[] values = new byte[32];
        LittleEndian.putLong(values, 0, Dictionary.MIX);
        LittleEndian.putLong(values, 16, Dictionary.MIX);
        values[31] = 1;
        assertThat(Dictionary.hash(values, 0, 16)).isEqualTo(Dictionary.hash(values, 16, 32));
        dictionary.clear();

        assertThat(dictionary.lookUp(values, 0, 2, 16, new int[2])).isFalse();
    }
}
