package io.tidewater.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.routing.Transport.Health;
import java.time.Duration;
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
        var nodes = new Nodes(thirty, null, null);

        assertThat(Stream.generate(() -> nodes.choose(Set.of(), random))
                        .limit(100)
                        .distinct())
                .hasSize(1);
    }

    @Test
    void aCrowdSpreadsOverAllNodes() {
        assertThat(Stream.generate(() -> new Nodes(thirty, null, null).choose(Set.of(), random))
                        .limit(1000)
                        .distinct())
                .hasSize(30);
    }

    @Test
    void aDialThatIsRefusedIsGivenBackButNotOneThatTheClientDrops() {
        var nodes = new Nodes(List.of("a", "b", "c"), null, new TokenBucket(3, Duration.ofSeconds(20), () -> 0));
        var random = new Random(1);
        nodes.changed("a", Health.SLOW);

        nodes.contacting("b");
        nodes.changed("b", Health.UNREACHED);
        nodes.failed("b", new Transport.ConnectionRefused("b"));
        assertThat(nodes.choose(Set.of("a"), random)).isEqualTo("c");

        nodes.contacting("c");
        nodes.changed("c", Health.UNREACHED);
        assertThat(nodes.choose(Set.of("a"), random)).isNull();
    }
}
