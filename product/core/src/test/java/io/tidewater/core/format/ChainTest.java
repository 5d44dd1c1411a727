package io.tidewater.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChainTest {
    private static final int OWNERS = 2000;

    private int looks;

    @Test
    void eachFenceIsFoundWithoutWalkingThroughEveryOwner() {
        List<LogPlace> starts = new AbstractList<>() {
            @Override
            public LogPlace get(int owner) {
                looks++;
                return segmentOf(owner).at(2L * owner + 2);
            }

            @Override
            public int size() {
                return OWNERS;
            }
        };
        List<Long> fences = LongStream.rangeClosed(1, 2 * OWNERS + 1).boxed().toList();

        List<LogPlace> kept = new Chain(starts, List.of()).kept(fences);

        assertThat(kept)
                .isEqualTo(
                        fences.stream().map(at -> segmentOf(at / 2 - 1).at(at)).toList());
        assertThat(looks).isLessThan(20 * fences.size());
    }

    private static Segment segmentOf(long owner) {
        return owner < 0 ? Segment.FIRST : new Segment(null, "%016x".formatted(owner));
    }
}
