package io.tidewater.core.shard.merge;

import io.tidewater.api.time.Futures;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.runtime.Copies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.store.Due;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A log that lost a published merge would give its generation to new rows, which no reader would see, and sweep its
 * files. With a mark from before the offer it is refused instead. Runs on the loop.
 */
final class OfferMarks {
    private final ShardContext context;
    private final HighWaterMarks highWater;
    private final String shard;
    private final List<Folder> folders;

    OfferMarks(ShardContext context) {
        this.context = context;
        this.highWater = new HighWaterMarks(context.env().store());
        this.shard = context.state().shard().name();
        this.folders = highWater.foldersOf(shard).stream().map(Folder::new).toList();
    }

    /** Ends once any folder has a mark of the log's present position, or of a later one. */
    CompletableFuture<Void> keep(Due due) {
        long position = context.state().position();
        return Copies.any(
                folders.stream().map(folder -> folder.keep(position, due)).toList());
    }

    /** It is sent one mark at a time, so offers that come together share one, and none pile up for a silent bucket. */
    private final class Folder {
        private final String prefix;
        private CompletableFuture<Void> marking = Futures.done();
        private long marked;

        Folder(String prefix) {
            this.prefix = prefix;
        }

        CompletableFuture<Void> keep(long position, Due due) {
            if (position <= marked) {
                return Futures.done();
            }
            if (marking.isDone()) {
                long now = context.state().position();
                marking = context.resume(highWater.keepIn(prefix, shard, now, due))
                        .thenRun(() -> marked = now);
            }
            return marking.thenCompose(_ -> keep(position, due));
        }
    }
}
