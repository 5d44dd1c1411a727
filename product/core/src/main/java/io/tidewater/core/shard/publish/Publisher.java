package io.tidewater.core.shard.publish;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedRules;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.context.Uploads;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the base tables whose home is this shard, one version at a time for each (rule R9). A version costs three times
 * the requests of a merge, so a setting lets background merges wait in the manifest until somebody asks, or several have gathered.
 */
public final class Publisher {
    /** Past this a writer goes on without the version. */
    private static final Duration WRITER_PATIENCE = Duration.ofSeconds(3);

    /** Nearly as long as a call is held: each new try also waits for newer merges, which a busy table always has. */
    private static final Duration READER_PATIENCE = Deadlines.CALL.minusSeconds(5);

    /** Every snapshot of the shard describes each waiting file. Beside more than these, a version adds little to the bill. */
    private static final int MOST_WAITING_FILES = 32;

    /** Other changes to a table wait behind a checkpoint that gathers its merges, for this long after its seals. */
    private static final Duration GATHERING_PATIENCE = Duration.ofSeconds(1);

    /** One table's commits in progress. */
    private static final class CommitQueue {
        final TreeMap<Merge, Merge> offered =
                new TreeMap<>(Comparator.comparingInt(Merge::tablet).thenComparingLong(Merge::from));
        CompletableFuture<?> last = Futures.done();
        int commits;
        boolean appendDue;
        int failures;

        @Nullable
        String cause;
    }

    /** @param otherUploads those that the change's own objects were stored under before its turn */
    private record Step(
            TableChange change,
            List<Long> otherUploads,
            @Nullable StagedCommit staged,
            Due due) {
        List<Merge> added() {
            return switch (change) {
                case TableChange.Append append -> append.merges();
                case TableChange.Commit _, TableChange.Alter _, TableChange.Replace _, TableChange.Remove _ ->
                    List.of();
            };
        }

        @Nullable
        Schema schema() {
            return switch (change) {
                case TableChange.Alter alter -> alter.newSchema();
                case TableChange.Append _, TableChange.Commit _, TableChange.Replace _, TableChange.Remove _ -> null;
            };
        }
    }

    private final ShardContext context;
    private final Lake lake;
    private final PublishWaiters waiters;
    private final Map<Tablet, CommitQueue> lines = new LinkedHashMap<>();

    /** When each table's last checkpoint began. */
    private final Map<Tablet, Due> checkpoints = new WeakHashMap<>();

    /** The generation of each tablet through which a checkpoint or a compaction is waiting for merges. */
    private final Map<Tablet, Long> wanted = new WeakHashMap<>();

    private final SchemaRewrites schemaRewrites;
    private Consumer<Tablet> onUpkeep = _ -> {};

    public Publisher(ShardContext context, PublishWaiters waiters) {
        this.context = context;
        this.lake = context.env().lake();
        this.waiters = waiters;
        this.schemaRewrites = new SchemaRewrites(context, waiters, home -> onUpkeep.accept(home));
        new BackgroundPublisher(context, this).start();
    }

    /** Names who is told of each base table that may now want maintenance, or want it sooner. */
    public void onUpkeep(Consumer<Tablet> listener) {
        onUpkeep = listener;
    }

    public SchemaRewrites schemaRewrites() {
        return schemaRewrites;
    }

    /** Whether a reader should wait for a later version, because of {@link SchemaRewrites}. Its waiters are woken when that ends. */
    public boolean holdsBack(Tablet home) {
        return schemaRewrites.holdsBack(home);
    }

    /** Sees to it that the tablet's generations through this one are published as soon as they are merged. */
    public void want(Tablet tablet, long generation) {
        if (generation > tablet.generations().retiredThrough()) {
            wanted.merge(tablet, generation, Math::max);
            if (tablet.isHome() && generation <= tablet.generations().mergedThrough()) {
                publishMerged(tablet);
            }
        }
    }

    /**
     * Completes once the base table has every merge that is committed now. If that fails or takes long, a caller that
     * {@code needs} them gets a retry signal, and any other goes on. The former is a reader, so it also waits while the
     * version is {@link #holdsBack held back}, unless it takes {@code anyFiles}. Fails if the log ends first, since the next owner can publish them.
     */
    public CompletableFuture<Void> catchUp(Tablet home, boolean needs, boolean anyFiles) {
        long merged = home.generations().mergedThrough();
        CommitQueue line = lines.get(home);
        List<Merge> offered = needs && line != null ? List.copyOf(line.offered.keySet()) : List.of();
        BooleanSupplier caughtUp = () -> home.generations().retiredThrough() >= merged
                && offered.stream().allMatch(merge -> isPublished(home, merge))
                && !(needs && !anyFiles && holdsBack(home));
        if (!home.isHome() || caughtUp.getAsBoolean()) {
            return Futures.done();
        }
        CompletableFuture<Void> published = waiters.until(home, () -> caughtUp.getAsBoolean() || causeOf(home) != null);
        Scheduler.Timer expiry = context.env()
                .loop()
                .schedule(needs ? READER_PATIENCE : WRITER_PATIENCE, () -> published.complete(null));
        publishMerged(home);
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
                                                causeOf(home),
                                                "the store is slow, or older files are being written again")));
            }
        });
    }

    /**
     * Holds the next version until each tablet that a ticket waits for has a merge for it. Otherwise the last merge would
     * wait for a version that the first had begun, and then for its own. A table that is busy is not held.
     */
    public void gather(Tablet home, CompletableFuture<List<Long>> ticket) {
        if (!lines.containsKey(home)) {
            CommitQueue line = lineOf(home);
            inTurn(
                    home,
                    () -> ticket.thenCompose(generations -> context.env()
                            .loop()
                            .cancelAfter(
                                    GATHERING_PATIENCE,
                                    waiters.until(home, () -> hasMergesFor(home, line, generations)))));
        }
    }

    /** Any merge will do, since a tablet offers its next only once the last is published. */
    private static boolean hasMergesFor(Tablet home, CommitQueue line, List<Long> ticket) {
        List<Long> generations = home.numbering().stored(ticket);
        List<Merge> merges = unpublished(home, line);
        return IntStream.range(0, generations.size())
                .allMatch(tablet -> home.home().published().get(tablet) >= generations.get(tablet)
                        || merges.stream().anyMatch(merge -> merge.tablet() == tablet));
    }

    /** Whether merges of this tablet are on their way to the base table, or should be. */
    public boolean owesVersion(Tablet tablet) {
        return lines.containsKey(tablet) || isDue(tablet, tablet.generations().merges());
    }

    private ShardLog.Pace paceOf(Tablet tablet) {
        return wanted.getOrDefault(tablet, 0L) > tablet.generations().mergedThrough()
                ? ShardLog.Pace.NOW
                : ShardLog.Pace.GATHER;
    }

    /** Called when the home has a new merge, or a new owner. */
    public void publishIfDue(Tablet home) {
        if (isDue(home, home.generations().merges())) {
            publishMerged(home);
        }
    }

    /** A look-up at the home cannot know of other tablets' merges, so only a table of one tablet waits. */
    private boolean isDue(Tablet home, List<Merge> merges) {
        return home.definition().tablets() > 1
                || wanted.getOrDefault(home, 0L) > home.generations().retiredThrough()
                || merges.size() >= context.settings().mergesPerVersion()
                || merges.stream().mapToInt(merge -> merge.files().size()).sum() > MOST_WAITING_FILES;
    }

    /** Takes another tablet's committed merges, and completes once they are published or the table is dropped. */
    public CompletableFuture<Void> offer(Tablet home, List<Merge> merges) {
        CommitQueue line = lineOf(home);
        merges.forEach(merge -> line.offered.put(merge, merge));
        CompletableFuture<Void> published =
                waiters.until(home, () -> merges.stream().allMatch(merge -> isPublished(home, merge)));
        publishMerged(home);
        return published;
    }

    /**
     * Completes once the change is published, or is dropped by {@link TableChange its rules}. Merges need no call of this:
     * they are gathered into appends here.
     *
     * @param uploads those that hold the objects which were stored for it beforehand
     */
    public CompletableFuture<Void> publish(Tablet home, TableChange change, List<Long> uploads) {
        return inTurn(
                home,
                () -> isOvertaken(home, change)
                        ? Futures.done()
                        : commit(
                                home,
                                new Step(
                                        change,
                                        uploads,
                                        null,
                                        context.dueNow(home.ref().table()))));
    }

    /** Gives the number of rows that the change has removed. That is none if it is given up, or not {@code wanted} in its turn. */
    public CompletableFuture<Long> publish(
            Tablet home, TableChange.Remove change, long upload, BooleanSupplier wanted) {
        var step = new Step(
                change, List.of(upload), null, context.dueNow(home.ref().table()));
        return inTurn(
                home,
                () -> wanted.getAsBoolean()
                        ? context.uploads()
                                .withUploadId(
                                        home.definition(),
                                        uploadId -> store(home, step, uploadId)
                                                .thenCompose(version -> swap(home, version, List.of())
                                                        .thenApply(_ -> Objects.requireNonNull(version.removed())
                                                                .rows())))
                        : Futures.completed(0L));
    }

    /**
     * Completes once a version holds the transaction's parts. Fails if the record is refused, as a repeat's is.
     *
     * @param check may throw to refuse the commit. It runs in the commit's turn, so no change of the table's rules can follow it
     */
    public CompletableFuture<Void> publish(
            Tablet home, StagedCommit staged, TableChange.@Nullable Replacement replaces, Runnable check) {
        Environment env = context.env();
        var change = new TableChange.Commit(
                staged.batches().stream()
                        .<Supplier<CompletableFuture<List<DataFile>>>>map(
                                batch -> () -> FileList.fetch(env.store(), batch.listKey(), env.background()))
                        .toList(),
                replaces);
        return inTurn(home, () -> {
            check.run();
            return commit(
                    home,
                    new Step(
                            change, List.of(), staged, context.dueNow(home.ref().table())));
        });
    }

    /** The rules that need a table's files are the lake's. */
    private static boolean isOvertaken(Tablet home, TableChange change) {
        return switch (change) {
            case TableChange.Alter alter -> !alter.followsOn(home.definition());
            case TableChange.Append _, TableChange.Commit _, TableChange.Replace _, TableChange.Remove _ -> false;
        };
    }

    /** Sees to it that every committed merge that the home knows of gets published. */
    void publishMerged(Tablet home) {
        CommitQueue line = lineOf(home);
        if (!line.appendDue) {
            queueAppend(home, line);
        }
        // A checkpoint may be gathering merges.
        waiters.changed(home);
    }

    private void queueAppend(Tablet home, CommitQueue line) {
        line.appendDue = true;
        inTurn(home, () -> {
            line.appendDue = false;
            List<Merge> all = unpublished(home, line);
            List<Merge> merges = home.cuts().firstTogether(all);
            CompletableFuture<Void> appended =
                    merges.isEmpty() ? Futures.done() : commit(home, appending(merges, dueOf(home)));
            return appended.whenComplete((_, failure) -> noteOutcome(home, line, failure))
                    .thenRun(() -> {
                        if (!merges.isEmpty() && merges.size() < all.size()) {
                            publishMerged(home);
                        }
                    });
        });
    }

    /**
     * Commits a merge once its files are {@code stored} (rule R8). If a version is due and the table is not busy, its
     * metadata goes up beside those files, and both records share a log object. The merge never depends on the version.
     */
    public CompletableFuture<Void> commitMerge(
            Tablet tablet, LogRecord.Merged record, CompletableFuture<Void> stored, Due due) {
        var merges = new ArrayList<>(tablet.generations().merges());
        merges.add(record.merge().restore());
        if (!tablet.isHome()
                || lines.containsKey(tablet)
                || !isDue(tablet, merges)
                || tablet.cuts().firstTogether(merges).size() < merges.size()) {
            return stored.thenCompose(_ -> context.log().commit(record, paceOf(tablet)));
        }
        return inTurn(
                tablet,
                () -> context.uploads()
                        .withUploadId(
                                tablet.definition(),
                                uploadId -> store(tablet, appending(merges, due), uploadId)
                                        .handle((version, _) -> Optional.ofNullable(version))
                                        .thenCombine(stored, (version, _) -> version)
                                        .thenCompose(version -> {
                                            CompletableFuture<Void> merged =
                                                    context.log().commit(record, paceOf(tablet));
                                            return version.map(ready -> swap(tablet, ready, merges))
                                                    .orElseGet(Futures::done)
                                                    .exceptionally(_ -> null)
                                                    .thenCompose(_ -> merged);
                                        })));
    }

    public void checkpointBegins(Tablet tablet) {
        checkpoints.put(tablet, context.dueNow(tablet.ref().table()));
    }

    /** What follows a checkpoint's merges keeps that checkpoint's place, and does not queue behind a burst again. */
    public Due dueOf(Tablet home) {
        Due now = context.dueNow(home.ref().table());
        Due begun = checkpoints.getOrDefault(home, now);
        return now.isBefore(begun.plus(Due.UNHURRIED)) ? begun : now;
    }

    /** Why the table's last append failed, until one succeeds. */
    @Nullable
    public String causeOf(Tablet home) {
        CommitQueue line = lines.get(home);
        return line == null ? null : line.cause;
    }

    public Stream<String> causes() {
        return lines.values().stream().map(line -> line.cause).filter(Objects::nonNull);
    }

    private void noteOutcome(Tablet home, CommitQueue line, @Nullable Throwable failure) {
        if (failure == null) {
            line.cause = null;
            line.failures = 0;
            line.offered.keySet().removeIf(merge -> isPublished(home, merge));
        } else {
            line.cause = context.failures().report("publishing " + home.ref().table(), failure);
            line.appendDue = true;
            waiters.changed(home);
            context.chores().retry(line.failures++, () -> {
                line.appendDue = false;
                publishMerged(home);
            });
        }
    }

    private static boolean isPublished(Tablet home, Merge merge) {
        return merge.to() <= home.home().published().get(merge.tablet());
    }

    /** An offer starts at or below what is published, so each tablet's merges here follow on without a gap. */
    private static List<Merge> unpublished(Tablet home, CommitQueue line) {
        return Stream.concat(home.generations().merges().stream(), line.offered.keySet().stream())
                .filter(merge -> !isPublished(home, merge))
                .toList();
    }

    private static Step appending(List<Merge> merges, Due due) {
        return new Step(new TableChange.Append(merges), List.of(), null, due);
    }

    private CompletableFuture<Void> commit(Tablet home, Step step) {
        return context.uploads()
                .withUploadId(
                        home.definition(),
                        uploadId ->
                                store(home, step, uploadId).thenCompose(version -> swap(home, version, step.added())));
    }

    /** Builds a version and stores it, and gives the record that would publish it. */
    private CompletableFuture<LogRecord.Published> store(Tablet home, Step step, Uploads.UploadId uploadId) {
        BaseTable parent = home.home().base();
        CompletableFuture<Lake.Version> built = lake.commit(
                home.definition(),
                parent,
                step.change(),
                uploadId.keyPrefix(),
                context.commitTimeMillis(),
                objects -> context.upload(objects, step.due()));
        return context.resume(built).thenCompose(version -> {
            var uploads = new ArrayList<>(step.otherUploads());
            uploads.add(uploadId.number());
            var record = new LogRecord.Published(
                    home.ref(),
                    parent.metadataKey(),
                    SavedBase.of(version.base()),
                    step.added().stream().map(LogRecord.Span::of).toList(),
                    step.schema(),
                    version.obsolete(),
                    uploads,
                    step.staged(),
                    step.change() instanceof TableChange.Alter alter && alter.changesRules()
                            ? SavedRules.of(alter.to().rules())
                            : null,
                    step.change() instanceof TableChange.Remove remove
                            ? new LogRecord.Removed(remove.cut(), version.removedRows())
                            : null);
            return context.upload(version.uploads(), step.due()).thenApply(_ -> record);
        });
    }

    private CompletableFuture<Void> swap(Tablet home, LogRecord.Published version, List<Merge> added) {
        StagedCommit staged = version.commit();
        long rows = staged != null
                ? staged.rows()
                : added.stream()
                        .flatMap(merge -> merge.files().stream())
                        .mapToLong(DataFile::rows)
                        .sum();
        return context.log().commit(version, waiters.paceFor(home)).thenRun(() -> {
            context.counters().increment(Counters.Count.PUBLISHES);
            context.counters().add(Counters.Count.MERGED_ROWS, rows);
            schemaRewrites.published(home, version.schema() != null);
            waiters.changed(home);
            if (!added.isEmpty() || staged != null) {
                // In a turn of its own, so that the checkpoints which waited for this version are answered first.
                context.chores().after(Duration.ZERO, () -> onUpkeep.accept(home));
            }
        });
    }

    private <T> CompletableFuture<T> inTurn(Tablet home, Supplier<CompletableFuture<T>> commit) {
        CommitQueue line = lineOf(home);
        CompletableFuture<?> previous = line.last;
        CompletableFuture<Void> ended = Futures.pending();
        line.last = ended;
        line.commits++;
        return previous.thenCompose(_ -> home.isDropped()
                        ? Futures.<T>failed(ShardState.noSuchTable(home.ref()).toException())
                        : commit.get())
                .whenComplete((_, _) -> {
                    if (--line.commits == 0 && (home.isDropped() || (!line.appendDue && line.offered.isEmpty()))) {
                        lines.remove(home, line);
                    }
                    if (line.commits > 0) {
                        // Not at once, or turns that have nothing to do would nest as deep as the queue is long.
                        context.env().loop().execute(() -> ended.complete(null));
                    } else {
                        ended.complete(null);
                    }
                });
    }

    private CommitQueue lineOf(Tablet home) {
        return lines.computeIfAbsent(home, _ -> new CommitQueue());
    }
}
