package io.tidewater.core.shard.calls;

import io.tidewater.api.table.Activity;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.Ranking;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Reply.TabletMeasure.Pending;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ActiveTablets;
import io.tidewater.core.shard.state.Tablet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measuring a table, and finding those that stand out. */
public final class StatsCalls {
    /** What is spread over many shards may stand out in none of them, so each reports this many of that kind. */
    private static final int MOST_PARTS = 1000;

    private final ShardContext context;
    private final Lookup lookup;
    private final CheckpointWaits waits;

    private record Part(String namespace, boolean isWholeTable, Activity activity) {}

    public StatsCalls(ShardContext context, Lookup lookup, CheckpointWaits waits) {
        this.context = context;
        this.lookup = lookup;
        this.waits = waits;
    }

    /** The other tablets are read before the base table, as for a scan (rule R11), so each row counts once. */
    public CompletableFuture<Reply> ofTable(Call.TableStats call) {
        return lookup.lookedUp(new TabletRef(call.table(), null, 0))
                .thenCompose(home -> Futures.all(
                                IntStream.range(1, home.definition().tablets())
                                        .mapToObj(index -> context.call(new Call.MeasureTablet(
                                                call.table(),
                                                home.definition().id(),
                                                index,
                                                context.state().incarnation())))
                                        .toList())
                        .thenCompose(others -> lookup.expected(home.ref(), _ -> others.isEmpty())
                                .thenCompose(_ -> addUp(call, home, others))));
    }

    public CompletableFuture<Reply> ofTablet(Call.MeasureTablet call) {
        return lookup.lookedUp(new TabletRef(call.table(), call.tableId(), call.tablet()))
                .thenApply(this::measure);
    }

    /** It asks nothing of the store, so that it answers when the store is the trouble. */
    public CompletableFuture<Reply> ofShard(Call.MeasureShard call) {
        Set<String> wanted = call.namespaces() == null ? null : Set.copyOf(call.namespaces());
        List<Part> parts = Stream.concat(context.state().active().at(now()).stream(), waits.tablets().stream())
                .distinct()
                .filter(tablet ->
                        wanted == null || wanted.contains(tablet.ref().table().namespace()))
                .map(tablet -> new Part(
                        tablet.ref().table().namespace(),
                        tablet.definition().tablets() == 1,
                        pendingAfter(0, measure(tablet))))
                .toList();
        return context.env().offload(() -> select(parts, call.limit()));
    }

    private static Reply select(List<Part> parts, int limit) {
        Ranking whole = Ranking.of(parts.stream().filter(Part::isWholeTable).map(Part::activity), limit);
        Ranking spread =
                Ranking.of(parts.stream().filter(part -> !part.isWholeTable).map(Part::activity), MOST_PARTS);
        Ranking namespaces = Ranking.of(parts.stream().map(part -> part.activity.named(part.namespace)), MOST_PARTS);
        return new Reply.ShardMeasure(
                Stream.concat(whole.members(), spread.members()).toList(),
                namespaces.members().toList());
    }

    private CompletableFuture<Reply> addUp(Call.TableStats call, Tablet home, List<Reply.TabletMeasure> others) {
        List<Long> published = home.home().published();
        Activity all = IntStream.range(0, published.size())
                .mapToObj(
                        index -> pendingAfter(published.get(index), index == 0 ? measure(home) : others.get(index - 1)))
                .reduce(Activity::plus)
                .orElseThrow();
        BaseTable read = home.home().base();
        return context.resume(context.env().lake().totalsOf(read))
                .<Reply>thenApply(
                        base -> new Reply.Stats(base.rows() + all.pendingRows(), base.bytes(), base.files(), all))
                // The version may have expired meanwhile, which is no damage.
                .exceptionallyCompose(failure -> lookup.confirmed(home.ref())
                        .thenCompose(now -> now.home().base().equals(read) ? Futures.failed(failure) : ofTable(call)));
    }

    private Reply.TabletMeasure measure(Tablet tablet) {
        long now = now();
        Long lastWrite = tablet.lastWriteMillis();
        var pending = new ArrayList<Pending>();
        for (Merge merge : tablet.generations().merges()) {
            // A merge does not keep the age of its rows. None is younger than the last write.
            pending.add(new Pending(
                    merge.to(),
                    merge.files().stream().mapToLong(DataFile::rows).sum(),
                    merge.files().stream().mapToLong(DataFile::sizeBytes).sum(),
                    lastWrite == null ? 0 : now - lastWrite));
        }
        for (Generation rows : tablet.generations().unmergedWithoutRows()) {
            pending.add(new Pending(rows.number(), rows.rows(), rows.bytes(), now - rows.openedAtMillis()));
        }
        ActiveTablets.Meter meter = tablet.meter();
        var activity = new Activity(
                tablet.ref().table().toString(),
                meter == null ? 0 : meter.rowsPerSecond(now),
                meter == null ? 0 : meter.bytesPerSecond(now),
                lastWrite,
                0,
                0,
                0,
                waits.millisOf(tablet));
        return new Reply.TabletMeasure(activity, pending);
    }

    private static Activity pendingAfter(long published, Reply.TabletMeasure tablet) {
        return tablet.pending().stream()
                .filter(rows -> rows.generation() > published)
                .map(rows -> new Activity("", 0, 0, null, rows.rows(), rows.bytes(), rows.ageMillis(), 0))
                .reduce(tablet.activity(), Activity::plus);
    }

    private long now() {
        return context.env().loop().wallMillis();
    }
}
