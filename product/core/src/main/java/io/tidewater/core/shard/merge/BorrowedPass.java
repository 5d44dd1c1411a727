package io.tidewater.core.shard.merge;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.core.lease.PackReads;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A pass that this node runs for a late owner. It makes and stores the files under the keys that the owner chose. It needs no claim,
 * since only the owner's log can commit them (rule R8). Runs on the loop.
 */
public final class BorrowedPass implements Workers.Job {
    private final Call.RunPass call;
    private final PassFiles output;
    private final CompletableFuture<List<DataFile>> stored = Futures.pending();

    public BorrowedPass(Environment env, Settings settings, PackReads reader, Call.RunPass call) {
        this.call = call;
        this.output = new PassFiles(
                PassSite.of(env), reader, call::table, PassChunk.cut(call.generations(), PassChunk.mostBytes(settings)));
    }

    public CompletableFuture<List<DataFile>> stored() {
        return stored;
    }

    @Override
    public long bytes() {
        return call.generations().stream().mapToLong(Generation::bytes).sum();
    }

    @Override
    public boolean isTriggered() {
        return true;
    }

    @Override
    public CompletableFuture<?> run(Workers.Worker worker) {
        return output.make(call.keyPrefix(), worker)
                .thenCompose(files -> {
                    worker.encoded();
                    return output.stored().thenApply(_ -> files);
                })
                .whenComplete((files, failure) -> {
                    if (failure == null) {
                        stored.complete(files);
                    } else {
                        stored.completeExceptionally(failure);
                    }
                });
    }
}
