package io.tidewater.core.log;

import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.manifest.UploadLedger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Gives each of an epoch's uploads its number, and knows which of them may yet be committed. Runs on the loop. */
public final class Uploads {
    /** A number, and what the keys of its objects start with. */
    public record Lot(long number, String keyPrefix) {}

    private final String uploadsOfEpoch;
    private final Set<Long> active = new HashSet<>();
    private long next;

    public Uploads(ShardId shard, long epoch) {
        this.uploadsOfEpoch = Keys.uploadsOf(shard, epoch);
    }

    /**
     * Runs work that uploads objects and commits them. Its future must complete on the loop, and not before every record
     * that names the lot has been applied or the log has closed.
     */
    public <T> CompletableFuture<T> withLot(Function<Lot, CompletableFuture<T>> work) {
        long number = next++;
        active.add(number);
        return CompletableFuture.completedFuture(new Lot(number, Keys.upload(uploadsOfEpoch, number)))
                .thenCompose(work)
                .whenComplete((_, _) -> active.remove(number));
    }

    /** The numbers in this epoch's ledger that were given out, and can no longer be committed. */
    public List<Long> abandoned(UploadLedger.Epoch ledger) {
        return Stream.concat(
                        ledger.gaps().stream(),
                        LongStream.range(ledger.next(), next).boxed())
                .filter(number -> !active.contains(number))
                .toList();
    }
}
