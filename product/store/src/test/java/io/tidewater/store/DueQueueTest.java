package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DueQueueTest {
    private static final double QUARTER = 0.25;

    private final DueQueue<String> queue = new DueQueue<>();

    @Test
    void whatWasAskedForTogetherLeavesTogetherWhateverTheOrderOfItsArrival() {
        for (int table = 0; table < 3; table++) {
            queue.add("second" + table, new Due(2, "b"), QUARTER);
            queue.add("first" + table, new Due(1, "a"), QUARTER);
        }

        assertThat(take(6, 10)).containsExactly("first0", "first1", "first2", "second0", "second1", "second2");
    }

    @Test
    void aBacklogCostsAnotherNamespaceOneTurn() {
        IntStream.range(0, 100).forEach(i -> queue.add("big" + i, new Due(1, "big"), QUARTER));
        queue.add("small", new Due(5, "small"), QUARTER);

        assertThat(take(6, 10)).containsExactly("big0", "big1", "big2", "big3", "small", "big4");
    }

    @Test
    void backloggedNamespacesShareEvenlyByCost() {
        IntStream.range(0, 100).forEach(i -> {
            queue.add("heavy" + i, new Due(1, "heavy"), 1);
            queue.add("light" + i, new Due(2, "light"), QUARTER);
        });

        assertThat(take(50, 10)).filteredOn(item -> item.startsWith("heavy")).hasSize(10);
    }

    @Test
    void workThatIsNotDueGetsNoTurnFromWorkThatIs() {
        IntStream.range(0, 20).forEach(i -> queue.add("now" + i, new Due(1, "a"), QUARTER));
        queue.add("later", new Due(50, "b"), QUARTER);

        assertThat(take(12, 10)).doesNotContain("later");
        assertThat(take(5, 60)).contains("later");
    }

    @Test
    void anItemThatIsAddedAgainMoves() {
        queue.add("a", new Due(9, "n"), QUARTER);
        queue.add("b", new Due(5, "n"), QUARTER);
        queue.add("c", new Due(6, "n"), QUARTER);
        queue.add("a", new Due(1, "n"), QUARTER);
        queue.remove("b");

        assertThat(take(queue.size(), 10)).containsExactly("a", "c");
        assertThat(queue.isEmpty()).isTrue();
    }

    private List<String> take(int count, long now) {
        return Stream.generate(() -> queue.take(now)).limit(count).toList();
    }
}
