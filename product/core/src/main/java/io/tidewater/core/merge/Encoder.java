package io.tidewater.core.merge;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.Counters;
import io.tidewater.core.Environment;
import io.tidewater.core.Settings;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.pack.ReadAhead;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.Lake;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Turns generations into Parquet. In a burst of checkpoints it copies the packs' pages rather than encode them afresh, and
 * where that cannot be done it asks a node whose workers are idle. A helper only computes: it is sent the rows and sends
 * back the files, and the owner stores and commits them, so helping needs no claim.
 */
public final class Encoder {
    private final Environment env;
    private final Counters counters;
    private final Duration patience;
    private final ReadAhead reader;
    private final WorkerPool pool;

    public Encoder(Environment env, Settings settings, Counters counters, GenerationReader reader, WorkerPool pool) {
        this.env = env;
        this.counters = counters;
        this.patience = settings.failureTimeout().dividedBy(2);
        this.reader = new ReadAhead(reader, env.cache(), env.loop(), settings.memoryBytes() / 16);
        this.pool = pool;
    }

    /** Encodes another node's pass if a worker is free now, since the owner can otherwise do it as soon. On the loop. */
    public void help(Call.EncodePass pass, CompletableFuture<Reply> reply) {
        boolean started = pool.runIfIdle(() -> env.loop()
                .resume(encodeHere(pass, () -> check(pass)))
                .whenComplete((encoded, failure) ->
                        reply.complete(failure == null ? toReply(encoded) : Reply.Failure.of(failure))));
        if (!started) {
            reply.complete(Reply.Failure.of(ErrorCode.BUSY, "this node's workers are busy"));
        }
    }

    /** A pass over these has been queued, and somebody waits for it. */
    void expect(List<Generation> generations) {
        reader.begin(GenerationReader.rangesOf(generations));
    }

    /** A helper that fails, refuses or is slow costs only time: the pass is then encoded here. */
    CompletableFuture<Lake.Encoded> encode(
            TableDefinition table, List<Generation> generations, String keyPrefix, WorkerPool.Worker worker) {
        CompletableFuture<List<CheckedRange>> fetched = reader.fetch(GenerationReader.rangesOf(generations));
        boolean joinable = env.lake()
                .canJoin(
                        table, generations.stream().mapToLong(Generation::bytes).sum());
        // Copying is over sooner than a turn on a busy loop comes, and the pass would hold its worker meanwhile.
        if (joinable && worker.isPressed()) {
            return joinHere(table, generations, keyPrefix, fetched);
        }
        return env.loop().resume(fetched).thenCompose(ranges -> {
            if (joinable && worker.isPressed()) {
                return joinHere(table, generations, keyPrefix, fetched);
            }
            var pass = new Call.EncodePass(
                    table, generations, ranges.stream().map(CheckedRange::bytes).toList(), keyPrefix);
            String helper = worker.moveToHelper();
            return helper == null
                    ? encodeHere(pass, () -> ranges)
                    : encodeAt(helper, pass)
                            .exceptionallyComposeAsync(
                                    _ -> worker.moveBack().thenCompose(_ -> encodeHere(pass, () -> ranges)),
                                    env.loop());
        });
    }

    private CompletableFuture<Lake.Encoded> encodeHere(Call.EncodePass pass, Supplier<List<CheckedRange>> ranges) {
        return CompletableFuture.supplyAsync(
                () -> env.lake()
                        .encode(
                                pass.table(),
                                rowsOf(pass.table(), pass.generations(), ranges.get())
                                        .batches(),
                                pass.keyPrefix()),
                env.workers());
    }

    private CompletableFuture<Lake.Encoded> joinHere(
            TableDefinition table,
            List<Generation> generations,
            String keyPrefix,
            CompletableFuture<List<CheckedRange>> fetched) {
        counters.increment(Counters.Count.PASSES_COPIED);
        return fetched.thenApplyAsync(
                ranges -> rowsOf(table, generations, ranges).join(env.lake(), keyPrefix), env.workers());
    }

    private UnmergedRows rowsOf(TableDefinition table, List<Generation> generations, List<CheckedRange> ranges) {
        return new UnmergedRows(table, generations, ranges, env.lake().blocks());
    }

    /** The owner checked these bytes, but they have crossed the network since. */
    private static List<CheckedRange> check(Call.EncodePass pass) {
        Iterator<byte[]> sent = pass.ranges().iterator();
        return GenerationReader.rangesOf(pass.generations()).stream()
                .map(range -> new CheckedRange(range.key(), sent.next()))
                .toList();
    }

    private CompletableFuture<Lake.Encoded> encodeAt(String helper, Call.EncodePass pass) {
        CompletableFuture<List<Reply>> sent = env.transport().send(helper, List.of(pass));
        return env.loop().cancelAfter(patience, sent).thenApply(replies -> {
            if (!(replies.getFirst() instanceof Reply.Encoded encoded)) {
                throw new TidewaterException(ErrorCode.BUSY, helper + " did not take the pass");
            }
            counters.increment(Counters.Count.PASSES_HELPED);
            return new Lake.Encoded(
                    encoded.files(),
                    encoded.objects().entrySet().stream()
                            .map(object -> new Lake.Upload(object.getKey(), object.getValue()))
                            .toList());
        });
    }

    private static Reply toReply(Lake.Encoded encoded) {
        var objects = new LinkedHashMap<String, byte[]>();
        encoded.uploads().forEach(upload -> objects.put(upload.key(), upload.bytes()));
        return new Reply.Encoded(encoded.files(), objects);
    }
}
