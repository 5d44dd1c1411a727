package io.tidewater.core.shard.deletion;

import io.tidewater.api.time.Futures;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.store.ObjectStore;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Deletes what is found under many prefixes, a few at a time. Runs on the loop. */
final class Prefixes {
    /** On S3 that is about 100 listings a second, which nothing else notices. */
    private static final int AT_ONCE = 4;

    /** The keys under {@code prefix} that sort after {@code startAfter} and pass the test, if {@code lastCheck} then succeeds. */
    record Garbage(
            String prefix, String startAfter, Predicate<String> test, Supplier<CompletableFuture<Void>> lastCheck) {
        Garbage(String prefix, String startAfter, Predicate<String> test) {
            this(prefix, startAfter, test, Futures::done);
        }

        static Garbage allUnder(String prefix) {
            return new Garbage(prefix, "", _ -> true);
        }
    }

    private final ShardContext context;
    private final Counters.Count count;
    private final Iterator<Garbage> left;
    private final Runnable stepped;

    private Prefixes(ShardContext context, Counters.Count count, Iterator<Garbage> left, Runnable stepped) {
        this.context = context;
        this.count = count;
        this.left = left;
        this.stepped = stepped;
    }

    /** Succeeds only if every listing and deletion did. */
    static CompletableFuture<Void> delete(
            ShardContext context, Counters.Count count, Stream<Garbage> garbage, Runnable stepped) {
        var prefixes = new Prefixes(context, count, garbage.iterator(), stepped);
        return Futures.allOf(Stream.generate(() -> prefixes.deleteRest(Futures.pending()))
                .limit(AT_ONCE)
                .toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Void> deleteRest(CompletableFuture<Void> done) {
        if (!left.hasNext()) {
            done.complete(null);
            return done;
        }
        context.resume(delete(left.next())).whenComplete((_, failure) -> {
            if (failure == null) {
                stepped.run();
                deleteRest(done);
            } else {
                done.completeExceptionally(failure);
            }
        });
        return done;
    }

    private CompletableFuture<Void> delete(Garbage garbage) {
        ObjectStore store = context.env().store();
        return store.list(garbage.prefix(), garbage.startAfter(), Integer.MAX_VALUE)
                .thenCompose(keys -> {
                    List<String> found = keys.stream().filter(garbage.test()).toList();
                    return garbage.lastCheck()
                            .get()
                            .thenCompose(_ -> store.delete(found))
                            .thenRun(() -> context.counters().add(count, found.size()));
                });
    }
}
