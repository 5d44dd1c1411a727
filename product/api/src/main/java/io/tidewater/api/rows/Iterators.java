package io.tidewater.api.rows;

import io.tidewater.api.time.Futures;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lazy pipelines. A stream will not do: its iterator buffers the whole of each inner stream of a flat map. */
public final class Iterators {
    private static final int AHEAD_READS = 32;
    private static final long AHEAD_BYTES = 32 << 20;

    private Iterators() {}

    public static <A, B> Iterator<B> map(Iterator<A> source, Function<A, B> convert) {
        return flatMap(source, item -> List.of(convert.apply(item)).iterator());
    }

    /** The next items, of which it takes no more than that from the source. */
    public static <A> Iterator<A> limit(Iterator<A> source, int most) {
        return map(
                IntStream.iterate(0, taken -> taken < most && source.hasNext(), taken -> taken + 1)
                        .iterator(),
                taken -> source.next());
    }

    public static <A, B> Iterator<B> flatMap(Iterator<A> source, Function<A, Iterator<B>> expand) {
        return new Iterator<>() {
            private Iterator<B> current = Collections.emptyIterator();

            @Override
            public boolean hasNext() {
                while (!current.hasNext() && source.hasNext()) {
                    current = expand.apply(source.next());
                }
                return current.hasNext();
            }

            @Override
            public B next() {
                return hasNext()
                        ? current.next()
                        : Collections.<B>emptyIterator().next();
            }
        };
    }

    /** The same items, each made by the executor while the last is in use. It blocks. */
    public static <A> Iterator<A> oneAhead(Iterator<A> source, Executor executor) {
        return new Iterator<>() {
            private @Nullable CompletableFuture<A> ahead = start();

            private @Nullable CompletableFuture<A> start() {
                return source.hasNext() ? CompletableFuture.supplyAsync(source::next, executor) : null;
            }

            @Override
            public boolean hasNext() {
                return ahead != null;
            }

            @Override
            public A next() {
                if (ahead == null) {
                    throw new NoSuchElementException();
                }
                A item = Futures.await(ahead);
                ahead = start();
                return item;
            }
        };
    }

    /** The result of each item's read, in order, with a bounded number of reads and bytes under way. It blocks. */
    public static <A, B> Iterator<B> readAhead(
            Iterator<A> source, ToLongFunction<A> sizeBytes, Function<A, CompletableFuture<B>> read) {
        record Started<B>(CompletableFuture<B> result, long bytes) {}
        return new Iterator<>() {
            private final Queue<Started<B>> started = new ArrayDeque<>();
            private long startedBytes;

            @Override
            public boolean hasNext() {
                return !started.isEmpty() || source.hasNext();
            }

            @Override
            public B next() {
                while (started.size() < AHEAD_READS && startedBytes < AHEAD_BYTES && source.hasNext()) {
                    A item = source.next();
                    long bytes = sizeBytes.applyAsLong(item);
                    started.add(new Started<>(read.apply(item), bytes));
                    startedBytes += bytes;
                }
                Started<B> oldest = started.remove();
                startedBytes -= oldest.bytes;
                return Futures.await(oldest.result);
            }
        };
    }
}
