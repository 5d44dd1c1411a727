package io.tidewater.core.shard.ingest;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tells of tables whose large batches are not being stored, through all their writers' retries. Runs on the loop. */
final class UploadWatch {
    /** A writer that has not tried again by then has given up. */
    private static final Duration BETWEEN_RETRIES = Duration.ofSeconds(10);

    private final ShardContext context;
    private final Map<TableName, Watched> tables = new HashMap<>();

    private static final class Watched {
        final Stalls.Work work;
        int uploads;

        Watched(Stalls.Work work) {
            this.work = work;
        }
    }

    UploadWatch(ShardContext context) {
        this.context = context;
    }

    <T> CompletableFuture<T> watch(TableName table, CompletableFuture<T> upload) {
        Watched watched = tables.computeIfAbsent(
                table, _ -> new Watched(context.stalls().begin("storing a large batch of " + table, table)));
        watched.uploads++;
        Runnable forget = () -> {
            if (--watched.uploads == 0) {
                tables.remove(table);
                watched.work.end();
            }
        };
        return upload.whenComplete((_, failure) -> {
            if (failure == null) {
                watched.work.progressed();
                forget.run();
            } else {
                watched.work.blame(
                        String.valueOf(TidewaterException.from(failure).getMessage()));
                context.env().loop().schedule(context.log().isOpen() ? BETWEEN_RETRIES : Duration.ZERO, forget);
            }
        });
    }
}
