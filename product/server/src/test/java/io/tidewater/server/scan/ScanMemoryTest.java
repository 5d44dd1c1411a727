package io.tidewater.server.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.memory.MemoryPool;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScanMemoryTest {
    private static final long MIB = 1 << 20;

    private final ScanMemory memory = new ScanMemory(MemoryPool.of(400 * MIB), Duration.ofHours(1));

    /** One that gives up where it would have to wait. */
    private ScanMemory.Lease holding(long mebibytes) {
        var lease = memory.lease(_ -> {
            throw new CancellationException();
        });
        lease.take(mebibytes * MIB);
        return lease;
    }

    @Test
    void oneLargeScanMayOverdrawAndSmallOnesPassTheRest() {
        holding(300);
        holding(1000).take(MIB);

        assertThatThrownBy(() -> holding(20)).isInstanceOf(CancellationException.class);
        assertThat(holding(10).held()).isEqualTo(10 * MIB);
    }

    @Test
    void aScanThatParksMakesRoomForOneThatWaits() {
        holding(300);
        var slow = holding(300);
        var next = memory.lease(
                _ -> assertThat(memory.isWanted() && slow.park(MIB)).isTrue());

        next.take(200 * MIB);

        assertThat(next.held()).isEqualTo(200 * MIB);
    }

    @Test
    void ifParkedScansLeaveNoRoomTheLargestIsEvicted() {
        var smaller = holding(100);
        var larger = holding(200);
        smaller.park(100 * MIB);
        larger.park(200 * MIB);
        var next = memory.lease((CompletableFuture<?> _) -> {
            if (!larger.park(200 * MIB)) {
                larger.close();
            }
        });

        next.take(100 * MIB);

        assertThat(larger.held()).isZero();
        assertThat(smaller.park(100 * MIB)).isTrue();
    }
}
