package io.tidewater.core.shard;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.NamespaceUsage;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.arrival.Ask;
import io.tidewater.core.arrival.Delivery;
import io.tidewater.core.arrival.Request;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.lease.Leases;
import io.tidewater.core.log.Replay;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Takeover;
import io.tidewater.core.runtime.Completion;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.shard.calls.AppendCalls;
import io.tidewater.core.shard.calls.AppendStore;
import io.tidewater.core.shard.calls.CaseTwins;
import io.tidewater.core.shard.calls.CheckpointCalls;
import io.tidewater.core.shard.calls.CheckpointWaits;
import io.tidewater.core.shard.calls.ColumnGainer;
import io.tidewater.core.shard.calls.DeleteCalls;
import io.tidewater.core.shard.calls.JobCalls;
import io.tidewater.core.shard.calls.JobOutputCalls;
import io.tidewater.core.shard.calls.Lookup;
import io.tidewater.core.shard.calls.NamespaceCalls;
import io.tidewater.core.shard.calls.Posts;
import io.tidewater.core.shard.calls.Replacer;
import io.tidewater.core.shard.calls.Seals;
import io.tidewater.core.shard.calls.ShardUsage;
import io.tidewater.core.shard.calls.StatsCalls;
import io.tidewater.core.shard.calls.StreamCalls;
import io.tidewater.core.shard.calls.TableCalls;
import io.tidewater.core.shard.calls.TransactionCalls;
import io.tidewater.core.shard.calls.WriterAdoption;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.definition.DefinitionPropagator;
import io.tidewater.core.shard.definition.Reinstaller;
import io.tidewater.core.shard.definition.Tombstones;
import io.tidewater.core.shard.deletion.AncestorCleaner;
import io.tidewater.core.shard.deletion.OrphanSweeper;
import io.tidewater.core.shard.deletion.PartCollector;
import io.tidewater.core.shard.deletion.TrashCollector;
import io.tidewater.core.shard.ingest.Admission;
import io.tidewater.core.shard.ingest.Backpressure;
import io.tidewater.core.shard.ingest.OfferedLoad;
import io.tidewater.core.shard.ingest.SchemaFeed;
import io.tidewater.core.shard.ingest.Throttles;
import io.tidewater.core.shard.maintenance.Expirer;
import io.tidewater.core.shard.maintenance.Maintainer;
import io.tidewater.core.shard.maintenance.Scrubber;
import io.tidewater.core.shard.merge.MergeTrigger;
import io.tidewater.core.shard.merge.Merger;
import io.tidewater.core.shard.merge.Stager;
import io.tidewater.core.shard.pack.Packer;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.OwnCheckpoints;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.publish.SchemaRewrites;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.SlabPool;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.Views;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard that this node serves: the parts that work on it, wired together, and which of them takes each call. The node
 * sees it only through these methods, which take and give values. Runs on the loop.
 */
public final class Shard {
    /**
     * How a shard's time on this node ended.
     *
     * @param parent its last state, if it has split
     */
    public record End(long position, String why, @Nullable Snapshot parent) {}

    private final ShardContext context;
    private final OfferedLoad load;
    private final Admission admission;
    private final Merger merger;
    private final MergeTrigger mergeTrigger;
    private final Packer packer;
    private final Scrubber scrubber;
    private final Reinstaller reinstaller;
    private final TableCalls tables;
    private final CaseTwins twins;
    private final ColumnGainer gainer;
    private final StreamCalls streams;
    private final AppendCalls appends;
    private final Posts posts;
    private final WriterAdoption adoption;
    private final CheckpointCalls checkpoints;
    private final StatsCalls stats;
    private final ShardUsage usage;
    private final NamespaceCalls namespaces;
    private final Throttles throttles;
    private final Seals seals;
    private final SchemaRewrites schemaRewrites;
    private final TransactionCalls transactions;
    private final JobCalls jobs;
    private final JobOutputCalls jobOutputs;
    private final DeleteCalls deletes;
    private @Nullable CompletableFuture<Void> splitting;

    /**
     * Starts serving what a takeover has won. Its state and the leases are the shard's alone from here on.
     *
     * @param gather how long records may wait for others to share their write
     */
    public Shard(Takeover.Won<ShardState> won, NodeServices node, Leases leases, Supplier<Duration> gather) {
        ShardState state = won.state();
        context = new ShardContext(
                state,
                node.env(),
                node.lossGuard(),
                node.settings(),
                node.counters(),
                node.caller(),
                node.stalls(),
                gather);
        load = new OfferedLoad(node.env().loop());
        context.log().onClose(leases::close);
        context.log().beforeEachWrite(node.fetchCalls());
        new StateQuota(context, leases.state()).start();

        var demands = new Demands(context);
        var publisher = new Publisher(context, demands, leases.catchingUp());
        schemaRewrites = publisher.schemaRewrites();
        merger = new Merger(context, leases.workers(), leases.packs(), demands, publisher.merges());
        var maintainer = new Maintainer(context, leases.workers(), publisher);
        var ownCheckpoints = new OwnCheckpoints(context, demands);
        new Expirer(context, maintainer, ownCheckpoints, publisher.merges()).start();
        mergeTrigger = new MergeTrigger(context, maintainer, merger, demands, publisher, leases.catchingUp());
        packer = new Packer(context, leases.workers(), won.snapshotPosition(), leases.rows());
        packer.start();
        new LogMover(context).start();
        leases.rows().liesIn(bucket());
        context.log().onMove(() -> leases.rows().liesIn(bucket()));
        var trash = new TrashCollector(context);
        trash.start();
        new OrphanSweeper(context, trash).start();
        context.chores().repeat(context.settings().sweepInterval(), context::lookForSuccessor);
        new AncestorCleaner(context).start();
        var backpressure = new Backpressure(context, leases.rows(), mergeTrigger);
        throttles = new Throttles(context, node.limitedNamespaces());
        admission = new Admission(context, leases.rows(), backpressure, load, throttles);
        new StallMonitor(context, merger, admission).start();
        scrubber = new Scrubber(context, leases.catchingUp());
        scrubber.start();

        var tombstones = new Tombstones(context);
        var propagator = new DefinitionPropagator(context, tombstones);
        var lookup = new Lookup(context, propagator);
        var views = new Views(
                state,
                node.env().store(),
                context.log()::readableUntilMillis,
                node.env().lake()::mayBeMisread);
        reinstaller = new Reinstaller(context);
        gainer = new ColumnGainer(context, lookup, views, publisher);
        twins = new CaseTwins(context);
        tables = new TableCalls(context, lookup, propagator, tombstones, views, publisher, demands, reinstaller, twins);
        var parts = new PartCollector(context);
        parts.start();
        transactions = new TransactionCalls(
                context,
                lookup,
                merger,
                publisher,
                demands,
                new Replacer(context, publisher, ownCheckpoints, maintainer));
        jobs = new JobCalls(context, lookup, transactions);
        jobs.start();
        jobOutputs = new JobOutputCalls(context, lookup, publisher, demands, ownCheckpoints);
        deletes = new DeleteCalls(context, lookup, merger, publisher, demands, maintainer);
        var schemas = new SchemaFeed(context.state(), leases.schemas());
        context.log().onApplied(schemas::forgetDropped);
        streams = new StreamCalls(context, lookup, schemas);
        posts = new Posts(context, lookup);
        adoption = new WriterAdoption(context, posts);
        var store = new AppendStore(context, leases, posts, new Stager(context, leases, parts::watch), mergeTrigger);
        appends = new AppendCalls(context, lookup, leases, schemas, admission, store, load);
        var waits = new CheckpointWaits(node.env().loop());
        seals = new Seals(context, lookup, views, merger, publisher, demands, waits);
        checkpoints =
                new CheckpointCalls(context, lookup, views, merger, publisher, demands, scrubber, maintainer, waits);
        stats = new StatsCalls(context, lookup, waits);
        usage = new ShardUsage(context);
        namespaces = new NamespaceCalls(context);
        namespaces.start();
        twins.markEarlierTables();
    }

    /** What rebuilds shards' states from their logs, for a takeover or a standby. */
    public static Replay<ShardState> replay(Environment env, Settings settings, int roots, Replay.Pacer pacer) {
        var slabs = new SlabPool(settings.memoryBytes());
        return new Replay<>(
                saved -> new ShardState(saved, slabs),
                env.store(),
                env.background(),
                roots,
                pacer,
                () -> env.loop().sleep(Replay.GRACE));
    }

    /** What these namespaces, or all, hold in this shard. */
    public CompletableFuture<List<NamespaceUsage>> held(@Nullable Set<String> namespaces) {
        return usage.held(namespaces);
    }

    public ShardId id() {
        return state().shard();
    }

    public long epoch() {
        return state().epoch();
    }

    /** Whether it still takes calls. It stops once it begins to split or to be handed over. */
    public boolean isOpen() {
        return log().isOpen();
    }

    public boolean hasEnded() {
        return log().isClosed();
    }

    public void onEnd(Consumer<End> action) {
        ShardState state = state();
        log().onClose(() ->
                action.accept(new End(state.position(), log().whyClosed(), state.isSplit() ? state.snapshot() : null)));
    }

    /** Writes what is waiting, then the successor's claim, and ends. */
    public void handOver(LogRecord.Claim successor) {
        log().end(successor);
    }

    /** Ends at once, with nothing more written. */
    public void close(String why) {
        log().close(why);
    }

    /** A refusal may come as a failed future, or be thrown. */
    public CompletableFuture<Reply> serve(Request request) {
        if (request.call() instanceof Call.BetweenShards call && call.incarnation() != state().incarnation()) {
            return refuseOtherIncarnation();
        }
        return reinstaller.before(request.call(), () -> dispatch(request));
    }

    /** The same for an append. A tablet that is here and has the append's schema cannot be behind its home. */
    public void append(Delivery append, Completion<Reply> reply) {
        Tablet atHand = appends.tabletAtHand(append);
        if (atHand != null) {
            appends.append(append, atHand, reply);
        } else {
            reply.follow(
                    reinstaller.before(append.call(), () -> Completion.of(rest -> appends.append(append, null, rest))));
        }
    }

    /** Completes once memory has been set aside for an append. */
    public CompletableFuture<Reply> credit(Ask ask) {
        return admission.ask(ask.stream(), ask.bytes(), ask.over());
    }

    /** Either side may be the one that slept through {@code accept-loss}. If this one did, its write fails and tells it so. */
    private CompletableFuture<Reply> refuseOtherIncarnation() {
        return log().barrier(ShardLog.Pace.GATHER)
                .thenApply(_ -> Reply.Failure.of(
                        ErrorCode.BAD_REQUEST,
                        "shard " + state().shard() + " and its caller are on different sides of an accepted loss."
                                + " If this lasts, stop every node and run `tidewater accept-loss` again"));
    }

    private CompletableFuture<Reply> dispatch(Request request) {
        return switch (request.call()) {
            case Call.Append _ -> throw new IllegalArgumentException("an append comes as a delivery");
            case Call.ScanTable _ -> throw new IllegalArgumentException("a scan is run by the node that receives it");
            case Call.OpenStream call -> streams.open(call, request.reply());
            case Call.FindKey call -> posts.findKey(call);
            case Call.ListStreams call -> streams.list(call);
            case Call.DeleteStream call -> streams.delete(call);
            case Call.AdoptWriters call -> adoption.adopt(call);
            case Call.OpenTransaction call -> transactions.open(call);
            case Call.CommitParts call -> transactions.commit(call);
            case Call.CommitIfUnchanged call -> transactions.commit(call);
            case Call.ListTransactions call -> transactions.list(call);
            case Call.DeleteTransaction call -> transactions.delete(call);
            case Call.OpenJob call -> jobs.open(call);
            case Call.CommitJob call -> jobs.commit(call);
            case Call.ListJobs call -> jobs.list(call);
            case Call.ForgetJob call -> jobs.forget(call);
            case Call.EndJobHolder call -> jobs.endHolder(call);
            case Call.ReserveParts call -> jobOutputs.reserve(call);
            case Call.CommitReserved call -> jobOutputs.commit(call);
            case Call.BeginDelete call -> deletes.begin(call);
            case Call.CutTablet call -> deletes.cut(call);
            case Call.DeleteRows call -> deletes.delete(call, request.reply());
            case Call.Seal call -> seals.seal(call);
            case Call.Compact call -> checkpoints.compact(call);
            case Call.Watch call -> checkpoints.watch(call, request.reply());
            case Call.Offer call -> checkpoints.offer(call);
            case Call.Foretell call -> checkpoints.foretell(call);
            case Call.ReadTablet call -> checkpoints.read(call);
            case Call.TableStats call -> stats.ofTable(call);
            case Call.MeasureTablet call -> stats.ofTablet(call);
            case Call.MeasureShard call -> stats.ofShard(call);
            case Call.DescribeNamespace call -> namespaces.describe(call);
            case Call.SetDefaultRetention call ->
                namespaces.change(
                        call.namespace(),
                        NamespaceRules.Rule.RETENTION,
                        call.fromRevision(),
                        rules -> rules.withRetention(call.retention()));
            case Call.LimitNamespace call ->
                namespaces.change(
                        call.namespace(),
                        NamespaceRules.Rule.LIMIT,
                        call.fromRevision(),
                        rules -> rules.withLimit(call.limit()));
            case Call.PublishEveryMerge call -> namespaces.setPublishing(call);
            case Call.MarkMixedCase call -> namespaces.markMixedCase(call);
            case Call.FindSpellings call -> twins.answer(call);
            case Call.InstallNamespace call -> namespaces.install(call);
            case Call.Spend call -> Futures.completed(throttles.spend(call));
            case Call.CreateTable call -> tables.create(call);
            case Call.DescribeTable call -> tables.describe(call);
            case Call.AlterTable call -> tables.alter(call);
            case Call.ChangeTable call -> tables.change(call);
            case Call.BringColumns call -> gainer.bring(call);
            case Call.DropTable call -> tables.drop(call);
            case Call.ListTables call -> tables.list(call);
            case Call.InstallTablet call -> tables.install(call);
            case Call.RemoveTablet call -> tables.remove(call);
            case Call.UsesPacks call -> usesPacks(call);
            case Call.SplitShard call -> splitUnlessDone(call.shard());
        };
    }

    /** Ends the log with a split. The node then takes up the children like any shard without an owner. */
    public CompletableFuture<Void> split() {
        if (splitting == null || splitting.isCompletedExceptionally()) {
            splitting = Futures.allOf(
                            id().children().stream().map(this::probeBucketOf).toArray(CompletableFuture[]::new))
                    .thenRun(packer::requireFewRows)
                    .thenCompose(_ -> log().end(new LogRecord.Split()))
                    .thenRun(() -> context.counters().increment(Counters.Count.SPLITS));
        }
        return splitting;
    }

    /** A split cannot be undone, so it must not move tables that work into a bucket that is down. */
    private CompletableFuture<Void> probeBucketOf(ShardId child) {
        Environment env = context.env();
        ShardId shard = state().shard();
        Optional<Integer> bucket = env.store().buckets().numberOf(Keys.logOf(child));
        if (bucket.equals(Optional.of(bucket()))) {
            return Futures.done();
        }
        return env.loop()
                .cancelAfter(context.timing().storeTimeout(), env.store().probe(bucket.orElseThrow()))
                .handleAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                throw new TidewaterException(
                                        ErrorCode.BUSY,
                                        "shard " + shard + " cannot split while bucket number " + bucket.orElseThrow()
                                                + " is down");
                            }
                            return null;
                        },
                        env.loop());
    }

    /**
     * Whether this is a good moment to move or split, which holds up appends for as long as the log takes to read. If it
     * is not, the rows are packed now, so that one comes soon.
     */
    public boolean shortenLog() {
        return packer.shortenLog();
    }

    /** Starts from the load that the last owner reported. */
    public void inheritLoad(long bytesPerSecond) {
        load.inherit(bytesPerSecond);
    }

    /** What writers have asked of it in the last few seconds, in bytes a second. */
    public long loadNow() {
        return load.loadNow();
    }

    /** Whether a split could spread its load. */
    public boolean isDivisible() {
        return load.isDivisible();
    }

    /** The number of the bucket that its log is in now. */
    public int bucket() {
        return log().bucket();
    }

    /** How long the log object that is being stored has taken so far. */
    public Duration waitingForStore() {
        return log().waitingForStore();
    }

    /** The size of its log's latest write. */
    public long writeBytes() {
        return log().writeBytes();
    }

    /** The packs that hold its unmerged rows. */
    public List<Snapshot.Pack> packs() {
        return state().packs();
    }

    public int failingTablets() {
        return merger.causes().size();
    }

    public NodeStatus.ShardStatus status() {
        ShardState state = state();

        return new NodeStatus.ShardStatus(
                state.shard().name(),
                state.epoch(),
                true,
                state.position(),
                packer.snapshotPosition(),
                state.tablets().size(),
                load.load(),
                load.rowsPerSecond(),
                state.packReferences().unmergedBytes(),
                mergeTrigger.oldestUnmergedMillis(),
                problem(),
                schemaRewrites.awaited());
    }

    /** A failing pass is often why appends are refused, so both are told. */
    private @Nullable String problem() {
        return Stream.concat(
                        admission.problem().stream(),
                        Stream.concat(merger.causes().stream(), scrubber.problem().stream())
                                .limit(1))
                .reduce((refusal, cause) -> refusal + "; " + cause)
                .orElse(null);
    }

    private CompletableFuture<Reply> splitUnlessDone(String name) {
        ShardId shard = state().shard();
        if (shard.name().equals(name) && shard.canSplit()) {
            return split().thenApply(_ -> new Reply.Done());
        }
        boolean done = shard.name().length() > name.length()
                && shard.name().startsWith(name)
                && name.startsWith(shard.rootName());
        return log().barrier(ShardLog.Pace.NOW)
                .thenApply(_ -> done
                        ? new Reply.Done()
                        : Reply.Failure.of(
                                ErrorCode.BAD_REQUEST,
                                "shard \"" + name + "\" cannot be split there: that position is in shard " + shard));
    }

    private CompletableFuture<Reply> usesPacks(Call.UsesPacks call) {
        Set<String> asked = Set.copyOf(call.packs());
        return log().barrier(ShardLog.Pace.GATHER)
                .thenApply(_ -> new Reply.PackUse(
                        packs().stream().map(Snapshot.Pack::key).anyMatch(asked::contains), id().end()));
    }

    private ShardLog log() {
        return context.log();
    }

    private ShardState state() {
        return context.state();
    }
}
