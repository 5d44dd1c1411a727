package io.tidewater.core.shard.publish;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when committed merges go into a version of their base table. A version costs three times the requests of a merge, so
 * background merges wait until somebody {@linkplain Demands asks} for them or several have gathered, and the merges of one
 * checkpoint share a version. Runs on the loop.
 */
public final class MergePublisher {
    /** Every snapshot of the shard describes each waiting file. Beside more than these, a version adds little to the bill. */
    private static final int MOST_WAITING_FILES = 32;

    /** So many bytes dwarf a version's price too, and should not wait long to be sorted or compressed. */
    private static final long MOST_WAITING_BYTES = 32 << 20;

    /** What a home keeps while it has merges to publish. */
    private static final class Pending {
        /** Other tablets' merges. The home's own are in its state. */
        final SortedSet<Merge> offered = new TreeSet<>(EarlyVersions.IN_ORDER);

        /** A version is queued, or will be tried again. */
        boolean queued;

        /** A version is due, but waits for the other merges of a checkpoint. */
        boolean gathering;

        int failures;

        @Nullable
        String cause;
    }

    private final ShardContext context;
    private final Demands demands;
    private final CommitQueues turns;
    private final VersionWriter versions;
    private final EarlyVersions early;
    private final Map<Tablet, Pending> pending = new LinkedHashMap<>();

    MergePublisher(ShardContext context, Demands demands, CommitQueues turns, VersionWriter versions) {
        this.context = context;
        this.demands = demands;
        this.turns = turns;
        this.versions = versions;
        this.early = new EarlyVersions(context, demands, turns, versions, this::unpublished);
    }

    /**
     * Sees to it that the tablet's generations through this one are published as soon as they are merged. Returns whether that is more
     * than was wanted before.
     */
    public boolean want(Tablet tablet, long generation) {
        boolean more = demands.raise(tablet, generation);
        Generations rows = tablet.generations();
        if (tablet.isHome() && generation > rows.retiredThrough() && generation <= rows.mergedThrough()) {
            publishAll(tablet);
        }
        return more;
    }

    /**
     * Lets a checkpoint's merges share one version, for as long as its seal is unanswered. Otherwise the last merge would wait for a
     * version that the first had begun, and then for its own. Other changes to the table go on meanwhile. Nothing is gathered for a busy
     * table if an earlier checkpoint could then wait for this one.
     *
     * @param ticket ends with each tablet's generation, or with none if they are not all known
     * @param isAwaited whether an earlier checkpoint is waiting here
     */
    @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
    public void gather(
            Tablet home, CompletableFuture<List<Long>> ticket, CompletableFuture<?> answered, boolean isAwaited) {
        if ((isBusy(home) && (isAwaited || !offersOverlap(home))) || demands.ticketOf(home) != null) {
            return;
        }
        demands.setTicket(home, ticket);
        ticket.thenRun(() -> {
            beginEarly(home);
            lookAgain(home);
        });
        answered.whenComplete((_, _) -> {
            if (ticket.equals(demands.ticketOf(home))) {
                stopGathering(home);
                lookAgain(home);
            }
        });
    }

    private void stopGathering(Tablet home) {
        demands.setTicket(home, null);
        early.forget(home);
    }

    /** From level 5 a tablet offers each merge at once. Before, it offers its next only once the last is published. */
    private boolean offersOverlap(Tablet tablet) {
        return tablet.definition().tablets() > 1 && context.env().level().current() >= 5;
    }

    /** Takes a tablet's unpublished merges, the last of which is not committed yet. */
    public void foresee(Tablet home, List<Merge> merges) {
        if (demands.ticketOf(home) != null) {
            early.note(home, merges);
            beginEarly(home);
        }
    }

    private void beginEarly(Tablet home) {
        CompletableFuture<List<Long>> ticket = demands.ticketOf(home);
        List<Long> generations = ticket == null ? List.of() : ticket.getNow(List.of());
        if (!generations.isEmpty()
                && early.beginIfForetold(home, home.numbering().stored(generations))) {
            stopGathering(home);
            lookAgain(home);
        }
    }

    private void lookAgain(Tablet home) {
        Pending table = pending.get(home);
        if (table != null && table.gathering && context.log().isOpen()) {
            publishAll(home);
        }
    }

    /** Unless offers overlap, any merge of a tablet will do. So a table of one tablet never waits. */
    private boolean awaitsMoreThan(Tablet home, List<Merge> merges) {
        CompletableFuture<List<Long>> ticket = demands.ticketOf(home);
        if (ticket == null || merges.isEmpty()) {
            return false;
        }
        List<Long> needed = home.numbering()
                .stored(ticket.getNow(Collections.nCopies(home.definition().tablets(), Long.MAX_VALUE)));
        return IntStream.range(0, needed.size())
                .anyMatch(tablet -> home.home().published().get(tablet) < needed.get(tablet)
                        && merges.stream()
                                .noneMatch(merge -> merge.tablet() == tablet
                                        && (!offersOverlap(home) || merge.to() >= needed.get(tablet))));
    }

    /** Whether merges of this tablet are on their way to the base table, or should be. */
    public boolean owesVersion(Tablet tablet) {
        return isBusy(tablet) || isDue(tablet, tablet.generations().merges());
    }

    /** Whether a change to the base table is under way, or is waiting to be. */
    public boolean isBusy(Tablet home) {
        return turns.isBusy(home) || pending.containsKey(home);
    }

    /** Called when the home has a new merge, or a new owner. */
    public void publishIfDue(Tablet home) {
        if (isDue(home, home.generations().merges())) {
            publishAll(home);
        }
    }

    private boolean isDue(Tablet home, List<Merge> merges) {
        if (demands.needsVersion(home)
                || publishesEveryMerge(home.definition())
                || merges.size() >= context.settings().mergesPerVersion()) {
            return true;
        }
        long files = 0;
        long bytes = 0;
        for (Merge merge : merges) {
            for (DataFile file : merge.files()) {
                files++;
                bytes += file.sizeBytes();
            }
        }
        return files > MOST_WAITING_FILES || bytes > MOST_WAITING_BYTES;
    }

    /**
     * A look-up at the home cannot know of other tablets' merges, and keys are resolved only by a version. Below level 5, nobody could
     * set the rule, and {@code table locations} might be of a release that cannot build the missing version.
     */
    private boolean publishesEveryMerge(TableDefinition table) {
        Boolean own = table.rules().publishesEveryMerge();
        return table.tablets() > 1
                || table.primaryKey() != null
                || context.env().level().current() < 5
                || Boolean.TRUE.equals(
                        own != null
                                ? own
                                : context.state()
                                        .rulesOf(table.name().namespace())
                                        .publishesEveryMerge());
    }

    /** Publishes the home's committed merges, and completes once the base table has them or the table is dropped. */
    public CompletableFuture<Void> publishWaiting(Tablet home) {
        long merged = home.generations().mergedThrough();
        publishAll(home);
        return demands.until(home, () -> home.generations().retiredThrough() >= merged);
    }

    /** Takes another tablet's committed merges, and completes once they are published or the table is dropped. */
    public CompletableFuture<Void> offer(Tablet home, List<Merge> merges) {
        pendingOf(home).offered.addAll(merges);
        CompletableFuture<Void> published =
                demands.until(home, () -> merges.stream().allMatch(merge -> isPublished(home, merge)));
        publishAll(home);
        return published;
    }

    List<Merge> offeredTo(Tablet home) {
        Pending table = pending.get(home);
        return table == null ? List.of() : List.copyOf(table.offered);
    }

    /** Sees to it that every committed merge that the home knows of gets published. */
    void publishAll(Tablet home) {
        Pending table = pendingOf(home);
        // An early version may be waiting for the newest of them.
        demands.changed(home);
        if (table.queued) {
            return;
        }
        List<Merge> merges = unpublished(home);
        table.gathering = awaitsMoreThan(home, merges);
        if (!table.gathering) {
            if (!merges.isEmpty()) {
                stopGathering(home);
            }
            table.queued = true;
            turns.inTurn(home, () -> publishInTurn(home, table)).whenComplete((_, _) -> {
                if (home.isDropped() || (!table.queued && !table.gathering && table.offered.isEmpty())) {
                    pending.remove(home, table);
                }
            });
        }
    }

    private CompletableFuture<Void> publishInTurn(Tablet home, Pending table) {
        table.queued = false;
        List<Merge> all = unpublished(home);
        List<Merge> merges = home.cuts().firstTogether(all);
        CompletableFuture<Void> appended = merges.isEmpty()
                ? Futures.done()
                : versions.commit(home, appending(merges, demands.dueOfUploads(home)));
        return appended.whenComplete((_, failure) -> noteOutcome(home, table, failure))
                .thenRun(() -> {
                    if (!merges.isEmpty() && merges.size() < all.size()) {
                        publishAll(home);
                    }
                });
    }

    /**
     * Has {@code log} commit a merge once it is {@code ready}, which is no sooner than its files are stored (rule R8). If a version is due
     * and the table is not busy, its metadata goes up beside those files, and both records share a log object. The merge never depends
     * on the version.
     *
     * @param made ends with that merge, after any that will be logged before it
     */
    public CompletableFuture<Void> commitMerge(
            Tablet tablet,
            List<Merge> made,
            CompletableFuture<Void> ready,
            Function<ShardLog.Pace, CompletableFuture<Void>> log,
            Due due) {
        var merges = new ArrayList<>(tablet.generations().merges());
        for (Merge merge : made) {
            if (merge.to() > tablet.generations().mergedThrough()) {
                merges.add(merge);
            }
        }
        if (!tablet.isHome()
                || isBusy(tablet)
                || awaitsMoreThan(tablet, merges)
                || !isDue(tablet, merges)
                || tablet.cuts().firstTogether(merges).size() < merges.size()) {
            if (offersOverlap(tablet) && demands.needsMerge(tablet)) {
                foretell(tablet, merges);
            }
            return ready.thenCompose(_ -> log.apply(paceOf(tablet)));
        }
        return turns.inTurn(
                tablet,
                () -> context.uploads()
                        .withUploadId(
                                tablet.definition(),
                                uploadId -> versions.store(tablet, appending(merges, due), uploadId)
                                        .handle((version, _) -> Optional.ofNullable(version))
                                        .thenCombine(ready, (version, _) -> version)
                                        .thenCompose(version -> {
                                            CompletableFuture<Void> merged = log.apply(paceOf(tablet));
                                            return version.map(stored -> versions.swap(tablet, stored, merges))
                                                    .orElseGet(Futures::done)
                                                    .exceptionally(_ -> null)
                                                    .thenCompose(_ -> merged);
                                        })));
    }

    private void foretell(Tablet tablet, List<Merge> merges) {
        if (tablet.isHome()) {
            foresee(tablet, merges);
        } else {
            early.tellHome(tablet, merges);
        }
    }

    private ShardLog.Pace paceOf(Tablet tablet) {
        return demands.needsMerge(tablet) ? ShardLog.Pace.NOW : ShardLog.Pace.GATHER;
    }

    /** Why the table's last append failed, until one succeeds. */
    @Nullable
    public String causeOf(Tablet home) {
        Pending table = pending.get(home);
        return table == null ? null : table.cause;
    }

    public Stream<String> causes() {
        return pending.values().stream().map(table -> table.cause).filter(Objects::nonNull);
    }

    private void noteOutcome(Tablet home, Pending table, @Nullable Throwable failure) {
        if (failure == null) {
            table.cause = null;
            table.failures = 0;
            table.offered.removeIf(merge -> isPublished(home, merge));
        } else {
            table.cause = context.failures().report("publishing " + home.ref().table(), failure);
            table.queued = true;
            demands.changed(home);
            context.chores().retry(table.failures++, () -> {
                table.queued = false;
                publishAll(home);
            });
        }
    }

    static boolean isPublished(Tablet home, Merge merge) {
        return merge.to() <= home.home().published().get(merge.tablet());
    }

    /** An offer starts at or below what is published, so each tablet's merges here follow on without a gap. */
    private List<Merge> unpublished(Tablet home) {
        return Stream.concat(home.generations().merges().stream(), offeredTo(home).stream())
                .filter(merge -> !isPublished(home, merge))
                .toList();
    }

    static VersionWriter.Step appending(List<Merge> merges, Due due) {
        return new VersionWriter.Step(new TableChange.Append(merges), List.of(), null, due);
    }

    private Pending pendingOf(Tablet home) {
        return pending.computeIfAbsent(home, _ -> new Pending());
    }
}
