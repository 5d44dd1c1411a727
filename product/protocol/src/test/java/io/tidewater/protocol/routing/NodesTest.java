package io.tidewater.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodesTest {
    private final List<String> thirty =
            IntStream.range(0, 30).mapToObj(i -> "node-" + i).toList();
    private final Random random = new Random(1);

    @Test
    void aClientKeepsToOneNode() {
        var nodes = new Nodes(thirty, null);

        assertThat(Stream.generate(() -> nodes.choose(Set.of(), random))
                        .limit(100)
                        .distinct())
                .hasSize(1);
    }

    @Test
    void aCrowdSpreadsOverAllNodes() {
        assertThat(Stream.generate(() -> new Nodes(thirty, null).choose(Set.of(), random))
                        .limit(1000)
                        .distinct())
                .hasSize(30);
    }
}
