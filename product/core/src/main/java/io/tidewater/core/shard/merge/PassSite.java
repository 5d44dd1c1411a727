package io.tidewater.core.shard.merge;

import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.store.Due;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a pass runs: in a shard, whose work ends when its log closes, or on a node that only helps the owner. */
interface PassSite {
    Environment env();

    <T> CompletableFuture<T> resume(CompletableFuture<T> work);

    default CompletableFuture<Void> upload(List<Lake.Upload> objects, Due due) {
        return resume(Futures.allOf(objects.stream()
                .map(object -> env().store()
                        .upload(object.key(), object.body(), due)
                        .whenComplete((_, _) -> object.body().release()))
                .toArray(CompletableFuture[]::new)));
    }

    static PassSite of(ShardContext context) {
        return new PassSite() {
            @Override
            public Environment env() {
                return context.env();
            }

            @Override
            public <T> CompletableFuture<T> resume(CompletableFuture<T> work) {
                return context.resume(work);
            }
        };
    }

    static PassSite of(Environment env) {
        return new PassSite() {
            @Override
            public Environment env() {
                return env;
            }

            @Override
            public <T> CompletableFuture<T> resume(CompletableFuture<T> work) {
                return env.loop().resume(work);
            }
        };
    }
}
