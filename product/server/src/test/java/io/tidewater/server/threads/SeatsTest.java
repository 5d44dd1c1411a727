package io.tidewater.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class SeatsTest {
    @Test
    void eachThreadOfAPoolGetsACoreOfItsOwnAndNoOtherThreadIsConfined() {
        List<Integer> cores = KernelThreads.allowedCores();
        boolean ownsCores = cores.size() == Runtime.getRuntime().availableProcessors();
        var steps = new Phaser(cores.size() + 1);
        var seats = new ArrayList<CompletableFuture<List<Integer>>>();
        for (int core : cores) {
            seats.add(CompletableFuture.supplyAsync(
                    () -> {
                        steps.arriveAndAwaitAdvance();
                        steps.arriveAndAwaitAdvance();
                        return KernelThreads.allowedCores();
                    },
                    Thread.ofPlatform().name("seated-" + core).daemon()::start));
        }

        steps.arriveAndAwaitAdvance();
        Seats.deal("seated-");
        steps.arriveAndAwaitAdvance();

        assertThat(seats.stream().map(CompletableFuture::join))
                .containsExactlyInAnyOrderElementsOf(cores.stream()
                        .map(core -> ownsCores ? List.of(core) : cores)
                        .toList());
        assertThat(KernelThreads.allowedCores()).isEqualTo(cores);
    }
}
