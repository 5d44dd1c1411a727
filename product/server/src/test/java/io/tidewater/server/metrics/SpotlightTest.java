package io.tidewater.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.Activity;
import io.tidewater.api.table.Ranking;
import io.tidewater.api.wire.Call;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpotlightTest {
    private final Spotlight spotlight = new Spotlight();
    private final Random random = new Random(1);

    @Test
    void likeTablesDoNotTakeEachOthersPlaces() {
        assertThat(IntStream.range(0, 100)
                        .boxed()
                        .flatMap(_ -> choose(alike(50)).stream())
                        .distinct())
                .hasSize(10);
    }

    @Test
    void inACrowdOnlyWhatStandsOutIsNamed() {
        assertThat(choose(alike(5000))).isEmpty();
        assertThat(choose(Stream.concat(alike(5000), Stream.of(writing("a.hog", 9000)))))
                .containsExactly("a.hog");
    }

    private List<String> choose(Stream<Activity> tables) {
        return spotlight.choose(Ranking.of(tables, Call.Top.MAX_LIMIT)).stream()
                .map(Activity::name)
                .toList();
    }

    private Stream<Activity> alike(int count) {
        return IntStream.range(0, count).mapToObj(i -> writing("a.t" + i, 100 + random.nextInt(50)));
    }

    private static Activity writing(String name, double bytesPerSecond) {
        return new Activity(name, 1, bytesPerSecond, null, 0, 0, 0, 0);
    }
}
