package io.tidewater.server.threads;

import java.util.BitSet;
import java.util.List;

/**
 * Keeps some threads to one core for a while. Niceness is not enough: a core that runs a nice thread counts as busy, so
 * it takes no waiting thread from the others. The idle scheduling class would do, but leaving it needs privilege.
 */
final class Corner {
    private final List<Integer> threads;

    Corner(List<Integer> threads) {
        this.threads = threads;
        // The first call of a native function takes milliseconds to set up.
        confine(false);
    }

    /** Chooses among the caller's cores, and gives those back, since a container's can change. */
    void confine(boolean confined) {
        BitSet cores = KernelThreads.coresOf(KernelThreads.CALLER);
        if (cores.isEmpty()) {
            return;
        }
        if (confined) {
            cores.clear(0, cores.length() - 1);
        }
        threads.forEach(thread -> KernelThreads.setCores(thread, cores));
    }
}
