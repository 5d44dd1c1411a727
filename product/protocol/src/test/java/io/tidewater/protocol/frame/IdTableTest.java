package io.tidewater.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdTableTest {
    private record Entry(int id, int version) implements IdTable.Entry {}

    /** With the larger strides, ids want the same slot. */
    @ParameterizedTest
    @ValueSource(ints = {1, -3, 64, 1 << 20})
    void itAgreesWithAMap(int stride) {
        var random = new Random(stride);
        var table = new IdTable<Entry>();
        var map = new HashMap<Integer, Entry>();
        for (int step = 0; step < 5_000; step++) {
            var entry = new Entry(stride * random.nextInt(1 + step / 20), step);
            Entry known = map.remove(entry.id());
            assertThat(table.get(entry.id())).isSameAs(known);
            assertThat(table.remove(entry)).isFalse();
            if (known == null) {
                table.add(entry);
                map.put(entry.id(), entry);
            } else {
                assertThat(table.remove(known)).isTrue();
            }
            assertThat(table.size()).isEqualTo(map.size());
        }
        assertThat(table.values()).containsExactlyInAnyOrderElementsOf(map.values());
    }
}
