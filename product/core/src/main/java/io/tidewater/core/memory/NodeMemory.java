package io.tidewater.core.memory;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.runtime.Settings;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The root of a node's memory. The pools' limits add up to twice the heap, since few are full at once. So each is sure of a part
 * only, and takes the rest from one remainder while that lasts (journal/decisions/server/one-tree-of-memory.md). Thread-safe.
 */
public final class NodeMemory {
    /** The rest is for the collector, and for what is too small or short-lived to count. */
    private static final double SHARE_OF_HEAP = 5 / 6.0;

    private final Map<MemoryUse, MemoryPool> pools = new EnumMap<>(MemoryUse.class);

    /** Fails as {@link ErrorCode#BAD_REQUEST} if the settings cannot fit the heap. */
    public NodeMemory(MemoryUse.Sizes sizes) {
        double total = SHARE_OF_HEAP * (double) sizes.heap();
        double set = (double) sizes.rows() + (double) sizes.requests() + 2 * (double) sizes.metadata();
        if (set > total) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "row-memory (" + mebibytes((double) sizes.rows()) + "), request-memory ("
                            + mebibytes((double) sizes.requests()) + ") and twice metadata-memory ("
                            + mebibytes((double) sizes.metadata()) + ") come to " + mebibytes(set)
                            + ", but a heap of " + mebibytes((double) sizes.heap()) + " has room for "
                            + mebibytes(total) + ": lower them, or raise the heap with -Xmx in TIDEWATER_JAVA_OPTS");
        }
        long cached = MemoryUse.CACHES.mostBytes(sizes);
        double sure = Stream.of(MemoryUse.values())
                .mapToDouble(use -> (double) use.sureBytes(sizes))
                .sum();
        // Settings that take nearly the whole heap leave each use sure of less.
        double scale = Math.min(1, (total - (double) cached) / sure);
        var spare = new AtomicLong((long) (total - scale * sure));
        for (MemoryUse use : MemoryUse.values()) {
            pools.put(
                    use,
                    new MemoryPool(
                            spare, (long) (scale * (double) use.sureBytes(sizes)), use.mostBytes(sizes), sizes.heap()));
        }
        pool(MemoryUse.CACHES).holds(cached);
    }

    /** For a node whose heap has room for every pool to be full. */
    public static NodeMemory ample(Settings settings) {
        return new NodeMemory(new MemoryUse.Sizes(Long.MAX_VALUE / 2, settings.memoryBytes(), 0, 0));
    }

    public MemoryPool pool(MemoryUse use) {
        return Objects.requireNonNull(pools.get(use));
    }

    private static String mebibytes(double bytes) {
        return Math.round(bytes / (1 << 20)) + " MiB";
    }
}
