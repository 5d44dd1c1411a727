package io.tidewater.core.shard.publish;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Says whether a base table is fit for a reader yet, and lets a reader wait until it is. Runs on the loop. */
public final class ReaderWaits {
    /** Past this a writer goes on without the version. */
    private static final Duration WRITER_PATIENCE = Duration.ofSeconds(3);

    /** Nearly as long as a call is held: each new try also waits for newer merges, which a busy table always has. */
    private static final Duration READER_PATIENCE = Deadlines.CALL.minusSeconds(5);

    private final ShardContext context;
    private final Demands demands;
    private final MergePublisher merges;
    private final SchemaRewrites schemaRewrites;

    ReaderWaits(ShardContext context, Demands demands, MergePublisher merges, SchemaRewrites schemaRewrites) {
        this.context = context;
        this.demands = demands;
        this.merges = merges;
        this.schemaRewrites = schemaRewrites;
    }

    /** Whether a ticket's generations are published: at the home every tablet's, and elsewhere the tablet's own. */
    public boolean covers(Tablet tablet, List<Long> generations) {
        return tablet.isHome()
                ? Receipt.reaches(tablet.home().published(), generations) && !holdsBack(tablet)
                : tablet.generations().retiredThrough() >= generations.get(tablet.index());
    }

    /** Whether a reader should wait for a later version, because of {@link SchemaRewrites}. Its demands are woken when that ends. */
    public boolean holdsBack(Tablet home) {
        return schemaRewrites.holdsBack(home);
    }

    /**
     * Completes once the base table has every merge that is committed now. If that fails or takes long, a caller that
     * {@code needs} them gets a retry signal, and any other goes on. The former is a reader, so it also waits while the
     * version is {@link #holdsBack held back}, unless it takes {@code anyFiles}. Fails if the log ends first, since the next owner can publish them.
     */
    public CompletableFuture<Void> catchUp(Tablet home, boolean needs, boolean anyFiles) {
        long merged = home.generations().mergedThrough();
        List<Merge> offered = needs ? merges.offeredTo(home) : List.of();
        BooleanSupplier caughtUp = () -> home.generations().retiredThrough() >= merged
                && offered.stream().allMatch(merge -> MergePublisher.isPublished(home, merge))
                && !(needs && !anyFiles && holdsBack(home));
        if (!home.isHome() || caughtUp.getAsBoolean()) {
            return Futures.done();
        }
        CompletableFuture<Void> published =
                demands.until(home, () -> caughtUp.getAsBoolean() || merges.causeOf(home) != null);
        Scheduler.Timer expiry = context.env()
                .loop()
                .schedule(needs ? READER_PATIENCE : WRITER_PATIENCE, () -> published.complete(null));
        merges.publishAll(home);
        return published.whenComplete((_, _) -> expiry.cancel()).thenRun(() -> {
            if (caughtUp.getAsBoolean() || home.isDropped()) {
                return;
            }
            if (!context.log().isOpen()) {
                throw context.log().moved();
            }
            if (needs) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "the next version of \"%s\" is not stored yet: %s"
                                .formatted(
                                        home.ref().table(),
                                        Objects.requireNonNullElse(
                                                merges.causeOf(home),
                                                "the store is slow, or older files are being written again")));
            }
        });
    }
}
