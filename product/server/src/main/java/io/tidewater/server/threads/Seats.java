package io.tidewater.server.threads;

import java.util.List;

/**
 * Gives each thread of a pool a core of its own. A burst is over before the kernel has spread the threads that it wakes, so
 * some would queue for one core while the compiler had another to itself. A pool's threads share their work, so one on a
 * busy core just takes less. See journal/decisions/speed/cores-in-a-burst.md.
 */
public final class Seats {
    private Seats() {}

    /**
     * Seats the oldest threads whose names start so, one on each core. Under a quota of time the process has no cores of its
     * own, and nothing is done. Call it only once the threads have run their code: a seated thread counts one processor, and
     * passes its seat on to any thread that it starts.
     */
    public static void deal(String namePrefix) {
        List<Integer> cores = KernelThreads.allowedCores();
        if (cores.size() == Runtime.getRuntime().availableProcessors()) {
            List<Integer> threads = KernelThreads.named(namePrefix);
            for (int i = 0; i < Math.min(cores.size(), threads.size()); i++) {
                KernelThreads.confine(threads.get(i), cores.get(i));
            }
        }
    }
}
