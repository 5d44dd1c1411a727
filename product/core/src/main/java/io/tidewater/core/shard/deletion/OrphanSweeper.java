package io.tidewater.core.shard.deletion;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.UploadEpoch;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.context.Uploads;
import io.tidewater.core.shard.deletion.Prefixes.Garbage;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Deletes uploads that were never committed and never can be (rule R12): those of an ended epoch that its log does not
 * name, and those that this owner gave up on. Time only lets stragglers land first; it proves nothing. The
 * {@link LateUploadSweeper} looks for those that land later still.
 *
 * <p>An ended epoch may have uploaded for any of its tablets without a trace in the log, since a checkpoint's files go up
 * beside its seal. So the folders of all are listed, each from the epoch's first uncommitted number.
 */
public final class OrphanSweeper {
    /** The first look comes after this fraction of the retention period. */
    private static final int GRACE_DIVISOR = 12;

    private final ShardContext context;
    private final Duration grace;
    private final LateUploadSweeper late;
    private Set<Uploads.UploadId> abandonedBefore = Set.of();
    private long ownDueNanos;
    private Runnable stepped = () -> {};

    public OrphanSweeper(ShardContext context, TrashCollector trash) {
        this.late = new LateUploadSweeper(context, trash);
        this.context = context;
        this.grace = context.settings().retention().dividedBy(GRACE_DIVISOR);
        this.ownDueNanos = context.env().loop().nanoTime();
    }

    public void start() {
        context.chores().repeatInSteps(context.settings().sweepInterval(), this::round);
    }

    private CompletableFuture<Void> round(Runnable onStep) {
        stepped = onStep;
        CompletableFuture<Void> firstLooks = Futures.allOf(context.state().ledger().epochs().stream()
                .map(epoch -> epoch.endedAtMillis() == null ? sweepOwn() : sweepEnded(epoch, epoch.endedAtMillis()))
                .toArray(CompletableFuture[]::new));
        return Futures.allOf(firstLooks, late.round(onStep));
    }

    private CompletableFuture<Void> sweepOwn() {
        long now = context.env().loop().nanoTime();
        if (now - ownDueNanos < 0) {
            return Futures.done();
        }
        ownDueNanos = now + grace.toNanos();
        List<Uploads.UploadId> abandoned = context.uploads().abandoned().stream()
                .filter(upload -> !late.watches(upload))
                .toList();
        List<Uploads.UploadId> ripe =
                abandoned.stream().filter(abandonedBefore::contains).toList();
        abandonedBefore = Set.copyOf(abandoned);
        return sweep(ripe.stream().map(uploadId -> Garbage.allUnder(uploadId.keyPrefix())))
                .thenRun(() -> late.watch(ripe));
    }

    private CompletableFuture<Void> sweepEnded(UploadEpoch epoch, long endedAtMillis) {
        if (epoch.swept() || Math.abs(context.env().loop().wallMillis() - endedAtMillis) < grace.toMillis()) {
            return Futures.done();
        }
        return context.resume(AddedBucket.learnAll(context.env().store()))
                .thenCompose(_ -> sweep(prefixesOf(epoch).stream().map(uploads -> orphansOf(epoch, uploads))))
                .thenCompose(_ -> context.log()
                        .commit(new LogRecord.Swept(epoch.uploads(), List.of(), false), ShardLog.Pace.GATHER));
    }

    /** A table that has been dropped since is noted with this epoch or a later one. */
    private List<String> prefixesOf(UploadEpoch epoch) {
        Stream<TableFolders> tables = Stream.concat(
                context.state().ledger().epochs().stream()
                        .dropWhile(earlier -> !earlier.uploads().equals(epoch.uploads()))
                        .flatMap(noted -> noted.creating().stream())
                        .map(creating -> new TableFolders(creating.folders())),
                context.state().tablets().stream()
                        .filter(_ -> epoch.hadTablets())
                        .map(tablet -> TableFolders.of(tablet.definition())));
        return Stream.concat(
                        Keys.uploadsAnywhere(
                                epoch.uploads(), context.env().store().buckets())
                                .stream(),
                        tables.distinct()
                                .flatMap(
                                        table -> table.all(context.env().store().buckets()).stream())
                                .map(folder -> TableFolders.uploadsIn(folder, epoch.uploads())))
                .toList();
    }

    private static Garbage orphansOf(UploadEpoch epoch, String uploads) {
        long first = epoch.gaps().isEmpty() ? epoch.next() : epoch.gaps().getFirst();
        return new Garbage(uploads, Keys.upload(uploads, first), key -> isOrphan(epoch, key));
    }

    private static boolean isOrphan(UploadEpoch epoch, String key) {
        return UploadKey.of(key)
                .filter(origin -> epoch.isUncommitted(origin.number()))
                .isPresent();
    }

    private CompletableFuture<Void> sweep(Stream<Garbage> orphans) {
        return Prefixes.delete(context, Counters.Count.DELETED_ORPHANS, orphans, stepped);
    }
}
