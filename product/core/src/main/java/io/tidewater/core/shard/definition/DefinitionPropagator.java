package io.tidewater.core.shard.definition;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Carries a table's creation, schema change or drop from its home to every tablet, whoever began it. */
public final class DefinitionPropagator {
    /** How many columns may be on their way to a table's tablets at once, which keeps any request to a few megabytes. */
    private static final int COLUMNS_AT_ONCE = 20_000;

    private final ShardContext context;
    private final Tombstones tombstones;
    private final Map<Tablet, CompletableFuture<Void>> underWay = new LinkedHashMap<>();

    public DefinitionPropagator(ShardContext context, Tombstones tombstones) {
        this.context = context;
        this.tombstones = tombstones;
        context.log()
                .onClose(() -> underWay.values()
                        .forEach(
                                done -> done.completeExceptionally(context.log().moved())));
        List.copyOf(context.state().tablets()).forEach(this::finish);
    }

    /** Completes once the tablet has no intent left. */
    public CompletableFuture<Void> finish(Tablet home) {
        if (!home.hasIntent()) {
            return Futures.done();
        }
        if (context.log().isClosed()) {
            return Futures.failed(context.log().moved());
        }
        CompletableFuture<Void> done = underWay.get(home);
        if (done == null) {
            done = Futures.pending();
            underWay.put(home, done);
            step(home, 0);
        }
        return done;
    }

    private void step(Tablet home, int failures) {
        if (!home.hasIntent()) {
            Objects.requireNonNull(underWay.remove(home)).complete(null);
            return;
        }
        (home.isDropped() ? remove(home) : install(home)).whenComplete((_, failure) -> {
            if (failure == null) {
                context.failures().recovered(home);
                step(home, 0);
            } else {
                context.failures().report("changing " + home.ref().table(), home, failure);
                context.chores().retry(failures, () -> step(home, failures + 1));
            }
        });
    }

    /** Sends only the schemas that some tablet may lack. */
    private CompletableFuture<Void> install(Tablet home) {
        TableDefinition table = home.definition();
        int first = home.home().installedSchemas();
        TableDefinition news =
                table.withSchemas(table.schemas().subList(first, table.schemas().size()));
        int columns = news.schemas().stream().mapToInt(Schema::highestId).sum();
        return toTablets(
                        1,
                        table.tablets(),
                        Math.ceilDiv(COLUMNS_AT_ONCE, columns),
                        index -> new Call.InstallTablet(
                                table.name(),
                                index,
                                news,
                                first,
                                context.state().incarnation()))
                .thenCompose(_ -> context.log()
                        .submit(
                                new LogRecord.Installed(
                                        home.ref(), table.schemas().size()),
                                ShardLog.Pace.NOW))
                .thenAccept(_ -> {});
    }

    private CompletableFuture<Void> remove(Tablet home) {
        TableDefinition table = home.definition();
        return toTablets(
                        1,
                        table.tablets(),
                        table.tablets(),
                        index -> new Call.RemoveTablet(
                                table.name(), table.id(), index, context.state().incarnation()))
                .thenCompose(_ -> filesOf(home))
                .thenCompose(files -> tombstones.commit(
                        new LogRecord.Remove(table.name(), table.id(), 0, withFolders(table, files))));
    }

    /** The folders go whole, orphans and all. Only format 1 put files elsewhere. */
    private static List<String> withFolders(TableDefinition table, List<String> files) {
        String folders = TableFolders.of(table).stem();
        return Stream.concat(Stream.of(folders), files.stream().filter(key -> !key.startsWith(folders)))
                .toList();
    }

    /**
     * Nothing is read unless the cluster began in format 1, so a table whose bucket is down can be dropped. So can a damaged
     * one, whose files outside its folders then stay (rule R12).
     */
    private CompletableFuture<List<String>> filesOf(Tablet home) {
        if (!ShardStriping.beganInFormat1(context.env().store().buckets())) {
            return Futures.completed(List.of());
        }
        return context.resume(context.env().lake().keysOf(home.home().base())).exceptionally(failure -> {
            TidewaterException cause = TidewaterException.from(failure);
            if (cause.code() != ErrorCode.CORRUPT) {
                throw cause;
            }
            context.failures().report("listing the files of " + home.ref().table(), failure);
            return List.of();
        });
    }

    private CompletableFuture<Void> toTablets(
            int from, int end, int atOnce, IntFunction<Call.Routed<Reply.Done>> call) {
        if (from >= end) {
            return Futures.done();
        }
        return Futures.all(IntStream.range(from, Math.min(end, from + atOnce))
                        .mapToObj(index -> context.call(call.apply(index)))
                        .toList())
                .thenCompose(_ -> toTablets(from + atOnce, end, atOnce, call));
    }
}
