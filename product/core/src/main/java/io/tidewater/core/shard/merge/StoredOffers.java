package io.tidewater.core.shard.merge;

import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.MergeList;
import io.tidewater.core.shard.context.ShardContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Offers whose merges go through the store, as a {@link MergeList}. */
public final class StoredOffers {
    private static final long MOST_BYTES_IN_A_CALL = 1 << 20;

    private StoredOffers() {}

    static boolean fitsACall(List<Merge> merges) {
        return merges.stream()
                        .flatMap(merge -> merge.files().stream())
                        .mapToLong(file -> file.key().length() + file.details().length)
                        .sum()
                <= MOST_BYTES_IN_A_CALL;
    }

    /** The merges that a call offers, wherever they are. */
    public static CompletableFuture<List<Merge>> fetch(ShardContext context, Call.Offer offer) {
        String key = offer.listKey();
        return key == null
                ? Futures.completed(offer.merges())
                : context.resume(context.env()
                        .store()
                        .get(key)
                        .thenApplyAsync(
                                bytes -> MergeList.decode(key, bytes),
                                context.env().background()));
    }
}
