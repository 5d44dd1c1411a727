package io.tidewater.core.memory;

import io.tidewater.api.time.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Memory for rows that are far larger decoded than stored, which nobody knows until they are read. It is given in the
 * order of asking, and whoever wants more than there is gets it alone. Thread-safe.
 */
public final class DecodingMemory {
    private final MemoryPool pool;
    private final long sizeBytes;
    private final Queue<Lease> waiting = new ArrayDeque<>();
    private long heldBytes;

    public DecodingMemory(MemoryPool pool) {
        this(pool, pool.mostBytes());
    }

    /** A part of the pool. */
    public DecodingMemory(MemoryPool pool, long sizeBytes) {
        this.pool = pool;
        this.sizeBytes = sizeBytes;
    }

    public Lease lease() {
        return new Lease();
    }

    /** It is taken at most once. Whoever holds one must not wait for another. */
    public final class Lease {
        private final CompletableFuture<Void> granted = Futures.pending();
        private long bytes;
        private @Nullable Lease moved;

        private Lease() {}

        /** Runs the work on this thread if the memory is free, and otherwise on {@code later} once it is. */
        public <T> CompletableFuture<T> take(long wantedBytes, Supplier<T> work, Executor later) {
            synchronized (DecodingMemory.this) {
                bytes = wantedBytes;
                if (bytes > 0 && !(waiting.isEmpty() && fits(this))) {
                    waiting.add(this);
                    return granted.thenApplyAsync(_ -> work.get(), later);
                }
                hold(bytes);
            }
            return Futures.done().thenApply(_ -> work.get());
        }

        public boolean isWaiting() {
            synchronized (DecodingMemory.this) {
                return waiting.contains(this);
            }
        }

        /** Whether it counts against the memory that it was taken from. */
        public boolean isHeld() {
            synchronized (DecodingMemory.this) {
                return bytes > 0;
            }
        }

        /** Counts against {@code other} from now on, if that has room for all of it. Not while {@link #take} waits. */
        public void moveTo(DecodingMemory other) {
            synchronized (DecodingMemory.this) {
                if (bytes == 0 || moved != null || (moved = other.takeIfFree(bytes)) == null) {
                    return;
                }
            }
            release();
        }

        /** Not while {@link #take} waits. A repeat does nothing. */
        public void giveBack() {
            release();
            Lease elsewhere;
            synchronized (DecodingMemory.this) {
                elsewhere = moved;
            }
            if (elsewhere != null) {
                elsewhere.giveBack();
            }
        }

        private void release() {
            var next = new ArrayList<Lease>();
            synchronized (DecodingMemory.this) {
                hold(-bytes);
                bytes = 0;
                while (!waiting.isEmpty() && fits(waiting.element())) {
                    hold(waiting.element().bytes);
                    next.add(waiting.remove());
                }
            }
            next.forEach(lease -> lease.granted.complete(null));
        }
    }

    private synchronized @Nullable Lease takeIfFree(long bytes) {
        if (!hasRoomFor(bytes)) {
            return null;
        }
        var lease = new Lease();
        lease.bytes = bytes;
        hold(bytes);
        return lease;
    }

    private boolean fits(Lease lease) {
        return heldBytes == 0 || hasRoomFor(lease.bytes);
    }

    private boolean hasRoomFor(long bytes) {
        return bytes <= Math.min(sizeBytes - heldBytes, pool.freeBytes());
    }

    private void hold(long moreBytes) {
        heldBytes += moreBytes;
        pool.add(moreBytes);
    }
}
