package io.tidewater.core.merge;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.Generation;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.Counters;
import io.tidewater.core.Environment;
import io.tidewater.core.Settings;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.pack.ReadAhead;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fetches the packed rows of a node's passes. Runs on the loop. */
public final class Encoder {
    private final ReadAhead reader;

    public Encoder(Environment env, Settings settings, Counters counters, GenerationReader reader, WorkerPool pool) {
        pool.computeOn(env.workers());
        this.reader = new ReadAhead(reader, env.cache(), env.loop(), settings.memoryBytes() / 16);
    }

    /** Every pass copies, which is quicker than sending it anywhere. */
    public void help(Call.EncodePass pass, CompletableFuture<Reply> reply) {
        reply.complete(Reply.Failure.of(ErrorCode.BUSY, "this node takes no other's passes"));
    }

    /** A pass over these has been queued, and somebody waits for it. */
    void expect(List<Generation> generations) {
        reader.begin(GenerationReader.rangesOf(generations));
    }

    CompletableFuture<List<CheckedRange>> fetch(List<Generation.PackRange> ranges) {
        return reader.fetch(ranges);
    }
}
