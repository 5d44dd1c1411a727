package io.tidewater.repair.copy;

import io.tidewater.api.job.JobName;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.text.Words;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.snapshot.SavedTablet.CommittedBatch;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.StreamEntry;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.JobRecords;
import io.tidewater.core.shard.state.Streams;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.TornRestore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tablet at one instant: its streams, and the rows that its table's base does not hold.
 *
 * @param staged the parts that any holder may commit, and those reserved for a job's commit. No other holder outlives a restore
 * @param committed the batches that it remembers, so that none is staged again
 * @param published the last generation that it leaves to the base table. The merges follow on, and then the others
 * @param sealedThrough a later generation may have gained rows since, which these offsets do not count
 * @param flaws what it has lost, each as a clause
 */
public record TabletImage(
        int index,
        List<StreamEntry> streams,
        long lastToken,
        List<SavedKey> keys,
        List<SavedTransaction> transactions,
        List<StagedBatch> staged,
        List<CommittedBatch> committed,
        long published,
        List<Merge> merges,
        List<Generation> generations,
        long sealedThrough,
        List<String> flaws) {

    static TabletImage empty(int index) {
        return new TabletImage(
                index, List.of(), 0, List.of(), List.of(), List.of(), List.of(), 0, List.of(), List.of(), 0, List.of());
    }

    static TabletImage of(Tablet tablet) {
        Generations rows = tablet.generations();
        List<Generation> unmerged = rows.unmerged();
        Map<Long, JobName> jobs = JobRecords.holdersAmong(tablet.transactions().ofJobs());
        var image = new TabletImage(
                tablet.index(),
                tablet.streams().entries(),
                tablet.streams().lastToken(),
                tablet.keys().entries(),
                tablet.transactions().entries(),
                tablet.staged().batches().stream()
                        .filter(batch -> batch.token() == 0 || jobs.containsKey(batch.token()))
                        .toList(),
                Objects.requireNonNullElse(tablet.staged().committed(), List.of()),
                rows.retiredThrough(),
                List.copyOf(rows.merges()),
                unmerged,
                rows.sealedThrough(),
                List.of());
        long lost = unmerged.stream().mapToLong(TabletImage::rowsLeftOutOf).sum();
        return lost == 0
                ? image
                : image.withGenerations(unmerged.stream()
                                .map(TabletImage::withoutLeftOut)
                                .toList())
                        .lacking(Words.counted(lost, "row") + " went with lost log objects");
    }

    TornRestore.Remnant asRemnant(@Nullable TableDefinition own, boolean logIsShort) {
        return new TornRestore.Remnant(
                own, logIsShort || !flaws.isEmpty(), streams, keys, sealedThrough > 0 || !generations.isEmpty());
    }

    private static long rowsLeftOutOf(Generation generation) {
        return generation.logged().stream()
                .filter(Generation.LoggedRows::leftOut)
                .mapToLong(Generation.LoggedRows::rowCount)
                .sum();
    }

    private static Generation withoutLeftOut(Generation generation) {
        return new Generation(
                generation.number(),
                generation.rows() - rowsLeftOutOf(generation),
                generation.bytes(),
                generation.openedAtMillis(),
                generation.packed(),
                generation.logged().stream().filter(batch -> !batch.leftOut()).toList());
    }

    /** With the merges that it has retired after generation {@code after}, as far as they are known by their last. */
    TabletImage recalling(Map<Long, Merge> known, long after) {
        var all = new ArrayList<>(merges);
        long start = published;
        for (Merge earlier = known.get(start); start > after && earlier != null; earlier = known.get(start)) {
            all.addFirst(earlier);
            start = earlier.from() - 1;
        }
        return withRows(start, all, generations);
    }

    /**
     * Beside a base table that holds this tablet through that generation. If the two are not of one history, it gains a
     * flaw, and the streams that would skip or double rows are stopped.
     */
    public TabletImage fittedTo(long inBase, int tablets) {
        var later = new ArrayList<>(
                merges.stream().filter(merge -> merge.from() > inBase).toList());
        long mergedThrough = merges.isEmpty() ? published : merges.getLast().to();
        long gapEnd = later.isEmpty() ? mergedThrough : later.getFirst().from() - 1;
        if (gapEnd > inBase) {
            later.addFirst(new Merge(index, inBase + 1, gapEnd, List.of()));
        }
        TabletImage fitted = withRows(
                inBase,
                later,
                generations.stream()
                        .filter(generation -> generation.number() > inBase)
                        .toList());
        if (gapEnd > inBase) {
            return fitted.lacking("the base table lacks the rows of generations " + (inBase + 1) + " to " + gapEnd
                    + " of tablet " + index);
        }
        if (inBase > sealedThrough) {
            return fitted.withStreams(all -> all.stopAll(index, tablets))
                    .withFlaw(
                            "the base table holds rows of tablet " + index + " that its streams' offsets do not count");
        }
        return fitted;
    }

    /** Nothing says whose rows are gone, so no offset can be put right. */
    public TabletImage lacking(String flaw) {
        return withStreams(Streams::stopThoseWithRows)
                .withTransactions(SavedTransaction::stoppedIfItHasRows)
                .withKeysInDoubt()
                .withParts(staged, List.of())
                .withFlaw(flaw);
    }

    private TabletImage withKeysInDoubt() {
        List<SavedKey> doubted = keys.stream().map(SavedKey::doubted).toList();
        return new TabletImage(
                index,
                streams,
                lastToken,
                doubted,
                transactions,
                staged,
                committed,
                published,
                merges,
                generations,
                sealedThrough,
                flaws);
    }

    public TabletImage withFlaw(String flaw) {
        List<String> all = Stream.concat(flaws.stream(), Stream.of(flaw)).toList();
        return new TabletImage(
                index,
                streams,
                lastToken,
                keys,
                transactions,
                staged,
                committed,
                published,
                merges,
                generations,
                sealedThrough,
                all);
    }

    public TabletImage withStreams(Consumer<Streams> change) {
        var changed = new Streams(streams, List.of(), lastToken);
        change.accept(changed);
        return new TabletImage(
                index,
                changed.entries(),
                changed.lastToken(),
                keys,
                transactions,
                staged,
                committed,
                published,
                merges,
                generations,
                sealedThrough,
                flaws);
    }

    public TabletImage withTransactions(UnaryOperator<SavedTransaction> change) {
        return new TabletImage(
                index,
                streams,
                lastToken,
                keys,
                transactions.stream().map(change).toList(),
                staged,
                committed,
                published,
                merges,
                generations,
                sealedThrough,
                flaws);
    }

    public TabletImage withStaged(List<StagedBatch> others) {
        return withParts(others, committed);
    }

    public TabletImage withParts(List<StagedBatch> others, List<CommittedBatch> remembered) {
        return new TabletImage(
                index,
                streams,
                lastToken,
                keys,
                transactions,
                others,
                remembered,
                published,
                merges,
                generations,
                sealedThrough,
                flaws);
    }

    public TabletImage withGenerations(List<Generation> others) {
        return withRows(published, merges, others);
    }

    public TabletImage withMerges(List<Merge> others) {
        return withRows(published, others, generations);
    }

    private TabletImage withRows(long inBase, List<Merge> merged, List<Generation> unmerged) {
        return new TabletImage(
                index,
                streams,
                lastToken,
                keys,
                transactions,
                staged,
                committed,
                inBase,
                merged,
                unmerged,
                sealedThrough,
                flaws);
    }
}
