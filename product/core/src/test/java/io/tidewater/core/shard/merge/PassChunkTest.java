package io.tidewater.core.shard.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.runtime.Settings;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PassChunkTest {
    @Test
    void aTabletThatIsSealedForItsSizeMakesOneFile() {
        assertThat(mebibytesOfPieces(17)).containsExactly(17);
    }

    @Test
    void aLittleMoreLeavesNoTinyFile() {
        assertThat(mebibytesOfPieces(21)).containsExactly(11, 10);
    }

    @Test
    void aBacklogIsSharedAmongTheCores() {
        assertThat(mebibytesOfPieces(64)).containsExactly(16, 16, 16, 16);
    }

    private static List<Integer> mebibytesOfPieces(int mebibytes) {
        var ranges = Collections.nCopies(mebibytes, new PackRange("pack", 0, 1 << 20));
        var rows = new Generation(1, mebibytes, (long) mebibytes << 20, 0, ranges, List.of());
        return PassChunk.cut(
                        List.of(rows), PassChunk.mostBytes(Settings.builder().build()))
                .stream()
                .map(piece -> piece.packed().size())
                .toList();
    }
}
