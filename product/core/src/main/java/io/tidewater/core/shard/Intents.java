package io.tidewater.core.shard;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.record.LogRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Carries a table's creation, schema change or drop from its home to every tablet, whoever began it. */
final class Intents {
    private final Tenure tenure;
    private final Map<Tablet, CompletableFuture<Void>> underWay = new LinkedHashMap<>();

    Intents(Tenure tenure) {
        this.tenure = tenure;
        tenure.log()
                .onClose(() -> underWay.values()
                        .forEach(done -> done.completeExceptionally(tenure.log().moved())));
        List.copyOf(tenure.manifest().tablets()).forEach(this::finish);
    }

    /** Completes once the tablet has no intent left. */
    CompletableFuture<Void> finish(Tablet home) {
        if (!home.hasIntent()) {
            return Futures.done();
        }
        if (tenure.log().isClosed()) {
            return CompletableFuture.failedFuture(tenure.log().moved());
        }
        CompletableFuture<Void> done = underWay.get(home);
        if (done == null) {
            done = new CompletableFuture<>();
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
                step(home, 0);
            } else {
                tenure.report("changing " + home.ref().table(), failure);
                tenure.retry(failures, () -> step(home, failures + 1));
            }
        });
    }

    private CompletableFuture<Void> install(Tablet home) {
        TableDefinition table = home.definition();
        return toOtherTablets(table, index -> new Call.InstallTablet(table.name(), index, table))
                .thenCompose(_ -> tenure.log()
                        .submit(
                                new LogRecord.Installed(
                                        home.ref(), table.schemas().size()),
                                ShardLog.Pace.NOW))
                .thenAccept(_ -> {});
    }

    private CompletableFuture<Void> remove(Tablet home) {
        TableDefinition table = home.definition();
        return toOtherTablets(table, index -> new Call.RemoveTablet(table.name(), table.id(), index))
                .thenCompose(_ -> filesOf(home))
                .thenCompose(files -> tenure.log()
                        .commit(new LogRecord.Remove(table.name(), table.id(), 0, files), ShardLog.Pace.NOW));
    }

    /** A damaged table can still be dropped. Its files then stay, since a partial look deletes nothing (rule R12). */
    private CompletableFuture<List<String>> filesOf(Tablet home) {
        return tenure.resume(tenure.env().lake().keysOf(home.home().base())).exceptionally(failure -> {
            TidewaterException cause = TidewaterException.from(failure);
            if (cause.code() != ErrorCode.CORRUPT) {
                throw cause;
            }
            tenure.report("listing the files of " + home.ref().table(), failure);
            return List.of();
        });
    }

    private CompletableFuture<Void> toOtherTablets(TableDefinition table, IntFunction<Call.Routed<Reply.Done>> call) {
        return CompletableFuture.allOf(IntStream.range(1, table.tablets())
                .mapToObj(index -> tenure.call(call.apply(index)))
                .toArray(CompletableFuture[]::new));
    }
}
