package io.tidewater.lake.scan;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The result of each item's read, in order. Reads start ahead of their use only while memory is to spare, and a result's
 * bytes are given back when the next is asked for. It blocks.
 */
final class ReadAhead<A, B> implements Iterator<B> {
    private static final int MOST_READS = 32;
    private static final long MOST_BYTES = 32 << 20;

    private record Started<B>(CompletableFuture<B> result, long bytes) {}

    private final Iterator<A> source;
    private final ToLongFunction<A> sizeBytes;
    private final Function<A, CompletableFuture<B>> read;
    private final Allowance memory;
    private final Queue<Started<B>> started = new ArrayDeque<>();
    private long startedBytes;
    private long bytesInUse;
    private @Nullable A putOff;

    ReadAhead(
            Iterator<A> source, ToLongFunction<A> sizeBytes, Function<A, CompletableFuture<B>> read, Allowance memory) {
        this.source = source;
        this.sizeBytes = sizeBytes;
        this.read = read;
        this.memory = memory;
    }

    @Override
    public boolean hasNext() {
        return !started.isEmpty() || hasUnstarted();
    }

    @Override
    public B next() {
        memory.give(bytesInUse);
        while (started.size() < MOST_READS && startedBytes < MOST_BYTES && hasUnstarted()) {
            A item = putOff != null ? putOff : source.next();
            long bytes = sizeBytes.applyAsLong(item);
            if (started.isEmpty()) {
                memory.take(bytes);
            } else if (!memory.tryTake(bytes)) {
                putOff = item;
                break;
            }
            putOff = null;
            started.add(new Started<>(read.apply(item), bytes));
            startedBytes += bytes;
        }
        Started<B> oldest = started.remove();
        startedBytes -= oldest.bytes;
        bytesInUse = oldest.bytes;
        return memory.await(oldest.result);
    }

    private boolean hasUnstarted() {
        return putOff != null || source.hasNext();
    }
}
