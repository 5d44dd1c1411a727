package io.tidewater.core.shard.publish;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Saves a checkpoint of several tablets one trip to the store. Each tablet tells the home of its merge as soon as the files are made.
 * The home stores the version's metadata while the tablets store and log those files, and logs the version only once it has every
 * one of the merges as committed (rule R8). What it is told early is only a hint: if a merge does not come, or comes with other files,
 * the metadata is an orphan and the usual version follows. Runs on the loop.
 */
final class EarlyVersions {
    /** How long a stored version keeps the table's turn for merges that have not come. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final int MOST_TOLD_BYTES = 256 << 10;

    static final Comparator<Merge> IN_ORDER =
            Comparator.comparingInt(Merge::tablet).thenComparingLong(Merge::from);

    private final ShardContext context;
    private final Demands demands;
    private final CommitQueues turns;
    private final VersionWriter versions;
    private final Function<Tablet, List<Merge>> committed;
    private final Map<Tablet, List<Merge>> foretold = new HashMap<>();

    /** @param committed gives a home's unpublished merges that are known to be committed */
    EarlyVersions(
            ShardContext context,
            Demands demands,
            CommitQueues turns,
            VersionWriter versions,
            Function<Tablet, List<Merge>> committed) {
        this.context = context;
        this.demands = demands;
        this.turns = turns;
        this.versions = versions;
        this.committed = committed;
    }

    /** Tells the home of another tablet's unpublished merges, the last of which is still being stored. */
    void tellHome(Tablet tablet, List<Merge> merges) {
        long bytes = merges.stream()
                .flatMap(merge -> merge.files().stream())
                .mapToLong(file -> file.key().length() + file.details().length)
                .sum();
        if (bytes <= MOST_TOLD_BYTES) {
            var _ = context.call(new Call.Foretell(
                    tablet.ref().table(),
                    tablet.definition().id(),
                    merges,
                    context.state().incarnation()));
        }
    }

    void note(Tablet home, List<Merge> merges) {
        foretold.computeIfAbsent(home, _ -> new ArrayList<>()).addAll(merges);
    }

    void forget(Tablet home) {
        foretold.remove(home);
    }

    /** Begins a version if the home has heard of merges through all these generations, and says whether it did. */
    boolean beginIfForetold(Tablet home, List<Long> generations) {
        List<Merge> told = foretold.get(home);
        if (told == null) {
            return false;
        }
        List<Merge> plan = planOf(home, told);
        List<Long> reached = reachedBy(home, plan);
        if (IntStream.range(0, reached.size()).anyMatch(tablet -> reached.get(tablet) < generations.get(tablet))) {
            return false;
        }
        forget(home);
        // Nobody hears of a failure, since the usual version follows and reports its own.
        var _ = turns.inTurn(home, () -> publish(home, planOf(home, told)));
        return true;
    }

    /** The unpublished merges that follow on without a gap. A committed one counts over what was told, and a later telling over an earlier. */
    private List<Merge> planOf(Tablet home, List<Merge> told) {
        SortedSet<Merge> known = new TreeSet<>(IN_ORDER);
        known.addAll(committed.apply(home));
        known.addAll(told.reversed());
        var reached = new ArrayList<>(home.home().published());
        var plan = new ArrayList<Merge>();
        for (Merge merge : known) {
            if (merge.from() == reached.get(merge.tablet()) + 1) {
                reached.set(merge.tablet(), merge.to());
                plan.add(merge);
            }
        }
        return plan;
    }

    private static List<Long> reachedBy(Tablet home, List<Merge> plan) {
        var reached = new ArrayList<>(home.home().published());
        plan.forEach(merge -> reached.set(merge.tablet(), merge.to()));
        return reached;
    }

    private CompletableFuture<Void> publish(Tablet home, List<Merge> plan) {
        if (plan.isEmpty() || !fitsOneVersion(home, plan)) {
            return Futures.done();
        }
        var step = MergePublisher.appending(plan, demands.dueOfUploads(home));
        return context.uploads()
                .withUploadId(
                        home.definition(),
                        uploadId -> versions.store(home, step, uploadId)
                                .thenCompose(version -> context.env()
                                        .loop()
                                        .cancelAfter(PATIENCE, demands.until(home, () -> areCommitted(home, plan)))
                                        .thenCompose(_ -> areCommitted(home, plan) && fitsOneVersion(home, plan)
                                                ? versions.swap(home, version, plan)
                                                : Futures.done())));
    }

    /** A delete's cut may lie between them. */
    private static boolean fitsOneVersion(Tablet home, List<Merge> plan) {
        return home.cuts().firstTogether(plan).size() == plan.size();
    }

    /** A pass that is made again has other keys, so equal keys mean the very merge that was told of. */
    private boolean areCommitted(Tablet home, List<Merge> plan) {
        List<Merge> known = committed.apply(home);
        return plan.stream()
                .allMatch(planned -> known.stream()
                        .anyMatch(merge -> IN_ORDER.compare(merge, planned) == 0
                                && merge.to() == planned.to()
                                && keysOf(merge).equals(keysOf(planned))));
    }

    private static List<String> keysOf(Merge merge) {
        return merge.files().stream().map(DataFile::key).toList();
    }
}
