package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.arrival.Ask;
import io.tidewater.core.arrival.Delivery;
import io.tidewater.core.arrival.Request;
import io.tidewater.core.connection.Relaying;
import io.tidewater.core.connection.RouteFeed;
import io.tidewater.core.control.buckets.NewBuckets;
import io.tidewater.core.control.buckets.SpareRecords;
import io.tidewater.core.control.buckets.Trials;
import io.tidewater.core.control.membership.LevelKeeper;
import io.tidewater.core.control.membership.Membership;
import io.tidewater.core.control.membership.PeerTransport;
import io.tidewater.core.control.placement.Starvation;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.loss.LossChecks;
import io.tidewater.core.loss.StartupLogCheck;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.pool.Pools;
import io.tidewater.core.rows.RowChecker;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.KnownTablet;
import io.tidewater.core.runtime.ProcessorTime;
import io.tidewater.core.runtime.Sender;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.NodeServices;
import io.tidewater.protocol.frame.FrameReader;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Router;
import io.tidewater.protocol.routing.RouterOptions;
import io.tidewater.protocol.routing.Transport;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One node of a cluster, free of threads, sockets and disks. Its methods may be called from any thread. */
public final class Node {
    /** Checking this much takes about half a millisecond. */
    private static final int MOST_POSTED_BYTES_ON_LOOP = 256 << 10;

    private final String address;
    private final Settings settings;
    private final Environment env;
    private final Counters counters = new Counters();
    private final Inbox inbox;
    private final RowChecker checker;
    private final Membership membership;
    private final Starvation starvation;
    private final LevelKeeper levels;
    private final PeerTransport peers;
    private final Router router;
    private final RouteFeed routes = new RouteFeed();
    private final Relaying relaying;
    private final Trials trials;
    private final UsageBook usage;
    private final NodeServices services;
    private final Pools pools;
    private final Function<TabletRef, @Nullable KnownTablet> knownTablets;
    private final CompletableFuture<String> objection = Futures.pending();
    private @Nullable NodeController controller;
    private boolean started;

    /** @param address the base URL at which clients and other nodes reach this one */
    public Node(String address, Settings settings, NodeMemory memory, Environment env) {
        this.address = address;
        this.settings = settings;
        this.env = env;
        this.inbox = new Inbox(env.loop());
        this.checker = new RowChecker(env.decoder(), env.level());
        this.membership = new Membership(
                address, settings.zone(), env, new Timing(settings.failureTimeout()), this::status, this::peersChanged);
        this.starvation =
                new Starvation(new Timing(settings.failureTimeout()), env.loop().nanoTime());
        this.levels = new LevelKeeper(env, new Timing(settings.failureTimeout()), membership.peers()::levels);
        env.transport().admitBy(membership.handshake());
        this.peers = new PeerTransport(address, env, membership.peers(), this::handleOwn);
        this.router = new Router(
                List.of(address), peers, env.loop(), RouterOptions.defaults().straightToOwners());
        this.relaying = new Relaying(address, routes, env.transport(), membership.handshake());
        this.usage = new UsageBook(env, counters.usage(), this::run);
        this.trials = new Trials(env.store(), env.loop());
        routes.subscribe(() -> router.learn(routes.current()));
        env.transport().watch((_, health) -> {
            if (health == Transport.Health.BROKEN) {
                env.loop().execute(this::connectionBroke);
            }
        });
        this.pools = new Pools(settings, memory, env);
        this.knownTablets = pools.schemas()::find;
        this.services = new NodeServices(
                env,
                new LossChecks(env, membership.highWater()),
                settings,
                counters,
                router,
                new Stalls(env.loop()),
                inbox::fetch,
                relaying.waits().limitedNamespaces());
    }

    /** Joins the cluster in the store, or creates it. The node then takes its share of the shards by itself. */
    public CompletableFuture<Void> start() {
        return start(false);
    }

    /** The same for a node that may expect to take back the shards that it had when it died. It then reads their logs at once. */
    public CompletableFuture<Void> start(boolean expectsItsShards) {
        return SpareRecords.backUp(
                        ClusterFile.openOrCreate(
                                env.store(),
                                ClusterFile.fresh(settings.firstShards())
                                        .at(env.level().newest())),
                        env.store(),
                        () -> env.loop().sleep(new Timing(settings.failureTimeout()).storeTimeout()))
                .thenCompose(new Upgrade(env, settings)::ifNeeded)
                .thenCompose(this::heedWrittenPositions)
                .thenComposeAsync(
                        cluster -> {
                            levels.start(cluster);
                            RandomGenerator random = env.loop().random();
                            var claim = new LogRecord.Claim(
                                    address, new UUID(random.nextLong(), random.nextLong()).toString());

                            controller = new NodeController(
                                    claim,
                                    services,
                                    pools,
                                    new ShardMap(cluster.roots()),
                                    membership,
                                    starvation,
                                    levels,
                                    peers,
                                    relaying.waits(),
                                    routes);
                            NewBuckets.watch(env, cluster);
                            if (expectsItsShards) {
                                controller.readFormerShards();
                            }
                            return membership.join();
                        },
                        env.loop())
                .thenAcceptAsync(
                        restarts -> {
                            started = true;
                            controller().start(restarts);
                            routes.follow(
                                    this::awaitRoutes,
                                    controller().routingTable().routes());
                        },
                        env.loop());
    }

    private CompletableFuture<ClusterFile> heedWrittenPositions(ClusterFile cluster) {
        if (env.writtenPositions().recalled().isEmpty()) {
            return Futures.completed(cluster);
        }
        var startupCheck = new StartupLogCheck(env, membership.highWater(), cluster.roots(), objection);
        return Futures.done()
                .thenComposeAsync(_ -> startupCheck.begin(), env.loop())
                .thenApply(_ -> cluster);
    }

    /**
     * Answers a call without forwarding it. The future never fails: a refusal is a {@link Reply.Failure}. Cancelling it
     * ends a long poll. An append's rows are usually checked on the calling thread. The caller has checked the
     * call's other fields against the stated limits.
     */
    public CompletableFuture<Reply> handle(Call<?> call) {
        CompletableFuture<Reply> reply = Futures.pending();
        Sender sender = Sender.of(reply);
        if (call instanceof Call.Append append) {
            append(new Binding(append), append, sender, Runnable::run);
        } else {
            inbox.runNow(taskFor(call, sender, () -> dispatch(call, reply)));
        }
        return reply;
    }

    /** A node's own calls come on the loop, which checking a large post would hold up. Unlike a stream's batch, it has no order to keep. */
    private CompletableFuture<Reply> handleOwn(Call<?> call) {
        if (!(call instanceof Call.Append post)
                || !(post.kind() instanceof AppendKind.Post)
                || post.rows().length <= MOST_POSTED_BYTES_ON_LOOP) {
            return handle(call);
        }
        CompletableFuture<Reply> reply = Futures.pending();
        env.background().execute(() -> append(new Binding(post), post, Sender.of(reply), Runnable::run));
        return reply;
    }

    /**
     * Like {@link #handle} for an append. Appends join their streams' queues in the order of these calls. A small one's rows are checked on the
     * calling thread first, and a large one's on {@code bulk} while it is in its queue.
     */
    public void append(Binding binding, Call.Append call, Sender sender, Executor bulk) {
        try {
            Delivery delivery = check(binding, call, sender, bulk);
            inbox.runSoon(new CallTask(call, sender) {
                @Override
                void step() {
                    controller().shardRouter().accept(delivery);
                }
            });
        } catch (RuntimeException e) {
            refuse(sender, e);
        }
    }

    private Delivery check(Binding binding, Call.Append call, Sender sender, Executor bulk) {
        KnownTablet tablet = binding.tablet(knownTablets);
        if (tablet != null && call.rows().length > FrameReader.SMALL_BYTES) {
            var checking = Futures.supplyAsync(() -> Optional.ofNullable(checker.checkIfKnown(call, tablet)), bulk);
            return new Delivery(call, binding.position(), tablet, null, checking, sender);
        }
        LogRecord.Append checked = tablet == null ? null : checker.checkIfKnown(call, tablet);
        return new Delivery(call, binding.position(), tablet, checked, null, sender);
    }

    /** Throws unless the call may be taken from a connection that another node has opened, from that address. */
    public void checkPeer(String sender, Call<?> call) {
        membership.handshake().check(sender, call);
    }

    /** The level that the cluster is known to have reached. */
    public int level() {
        return env.level().current();
    }

    /** After {@link #start}: what names this run of the process. */
    public String run() {
        return Objects.requireNonNull(routes.current().runOf(address), "the node has not started");
    }

    /** See {@link io.tidewater.core.connection.Service#credit}. */
    public CompletableFuture<Reply> credit(Call.Append stream, int bytes, CompletableFuture<?> over) {
        CompletableFuture<Reply> reply = Futures.pending();
        CompletableFuture<Void> ended = Futures.pending();
        var ask = new Ask(stream, bytes, Sender.of(reply), ended);
        inbox.runNow(
                taskFor(stream, ask.sender(), () -> controller().shardRouter().accept(ask)));
        // Through the inbox, so that the append gets to the shard before its credit ends.
        over.thenRun(() -> inbox.runSoon(() -> {
            reply.cancel(false);
            ended.complete(null);
        }));
        return reply;
    }

    /** After {@link #start}: completes once the shards that the node's last run died with are served, or after 12 s. */
    public CompletableFuture<Void> recovered() {
        return controller().recovered();
    }

    /** Names a queue that peers' pings pass through, so that the node can tell being swamped from being cut off. */
    public void watchForLag(Executor queue) {
        membership.delay().watchForLag(queue);
    }

    /** Names what tells how much of its cores the machine really gets. */
    public void watchProcessors(Supplier<ProcessorTime> gauge) {
        starvation.watch(gauge);
    }

    /** Whether the node has lately taken a shard, and is still working off what its writers had waiting. */
    public boolean isCatchingUp() {
        return pools.catchUp().isOn();
    }

    /** Whether the node had its share of the shards when it last gave the cluster's status. Any thread may ask, once it has started. */
    public boolean hadItsShare() {
        return controller().hadItsShare();
    }

    public boolean hasMetPeers() {
        return membership.partition().hasMetPeers();
    }

    public RouteFeed routes() {
        return routes;
    }

    public Relaying relaying() {
        return relaying;
    }

    /** Takes calls to their owners, this node included, with retries. */
    public Caller caller() {
        return router;
    }

    /** Hands the node's shards to others and leaves the cluster, for a planned stop. */
    public CompletableFuture<Void> drain() {
        return Futures.done()
                .thenComposeAsync(_ -> started ? controller().drain() : Futures.done(), env.loop())
                .thenComposeAsync(_ -> usage.close(), env.loop())
                .thenCompose(_ -> membership.leave());
    }

    /** From now on the node stores what each namespace has used of it. */
    public void keepUsage() {
        env.loop().execute(usage::keep);
    }

    /**
     * Completes with the reason if another process is to keep this node's address, the cluster's level has passed its
     * release, or a {@link StartupLogCheck} objects. The process must then end without a {@link #drain}, which would speak for the
     * other and delete its heartbeat.
     */
    public CompletableFuture<String> ousted() {
        return membership
                .heartbeat()
                .ousted()
                .applyToEither(levels.outdated(), reason -> reason)
                .applyToEither(objection, reason -> reason);
    }

    /** The tables and namespaces that stand out in this node's own shards. It waits for no takeover. */
    public CompletableFuture<Reply.Top> ownTop(int limit) {
        return Futures.done()
                .thenComposeAsync(
                        _ -> {
                            Set<String> served = status().shards().stream()
                                    .filter(NodeStatus.ShardStatus::serving)
                                    .map(NodeStatus.ShardStatus::id)
                                    .collect(Collectors.toSet());
                            List<Route> own = routes.current().routes().stream()
                                    .filter(route -> served.contains(route.shard()))
                                    .toList();
                            return TopSurvey.of(own, new Call.Top(null, limit), router, env.loop());
                        },
                        env.loop());
    }

    public Stalls stalls() {
        return services.stalls();
    }

    public Counters counters() {
        return counters;
    }

    private Runnable taskFor(Call<?> call, Sender sender, Runnable step) {
        return new CallTask(call, sender) {
            @Override
            void step() {
                step.run();
            }
        };
    }

    /** A call's first step on the loop. */
    private abstract class CallTask implements Runnable {
        private final Call<?> called;
        private final Sender caller;

        CallTask(Call<?> called, Sender caller) {
            this.called = called;
            this.caller = caller;
        }

        abstract void step();

        @Override
        public void run() {
            try {
                if (!started) {
                    throw new TidewaterException(ErrorCode.UNAVAILABLE, "node " + address + " is starting");
                }
                membership.heartbeat().called(called);
                step();
            } catch (RuntimeException e) {
                refuse(caller, e);
            }
        }
    }

    private void dispatch(Call<?> call, CompletableFuture<Reply> reply) {
        switch (call) {
            case Call.Routed<?> routed -> controller().shardRouter().accept(new Request(routed, reply));
            case Call.GetRoutes routes -> controller().answer(routes, reply);
            case Call.GetStatus _ -> reply.complete(controller().clusterStatus());
            case Call.Top top ->
                TopSurvey.of(routes.current().routes(), top, router, env.loop()).thenAccept(reply::complete);
            case Call.Usage asked -> answer(UsageSurvey.of(asked, routes.current(), peers, env), reply);
            case Call.MeasureUsage asked ->
                answer(UsageSurvey.measure(asked, usage, controller().served(), env), reply);
            case Call.ConvertRows _ ->
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST, "rows are converted by the node that receives them");
            case Call.Relay relay -> peers.relay(relay, reply);
            case Call.ProbeBucket probe -> report(trials.run(probe), reply);
            case Call.TryRequest like -> report(trials.run(like), reply);
            case Call.Introduce peer ->
                membership
                        .handshake()
                        .answer(peer)
                        .whenComplete((known, failure) ->
                                reply.complete(failure == null ? known : Reply.Failure.of(failure)));
            case Call.Ping ping -> {
                membership.handshake().check(ping.sender());
                membership.detector().pingedBy(ping.sender());
                reply.complete(new Reply.Pong(status()));
            }
            case Call.PrepareShard coming -> report(controller().prepare(coming.shard()), reply);
            case Call.AdoptShard adopt -> {
                controller().adopt(adopt.shard());
                reply.complete(new Reply.Pong(status()));
            }
        }
    }

    private static void answer(CompletableFuture<Reply> outcome, CompletableFuture<Reply> reply) {
        outcome.whenComplete((answer, failure) -> reply.complete(failure == null ? answer : Reply.Failure.of(failure)));
    }

    /** A client may be refused the routes, but this node's own feed would end for good. */
    private CompletableFuture<Reply> awaitRoutes(Call.GetRoutes call) {
        CompletableFuture<Reply> reply = Futures.pending();
        inbox.runNow(() -> controller().routingTable().answer(call, reply));
        return reply;
    }

    private static void report(CompletableFuture<?> request, CompletableFuture<Reply> reply) {
        request.whenComplete(
                (_, failure) -> reply.complete(failure == null ? new Reply.Done() : Reply.Failure.of(failure)));
    }

    private static void refuse(Sender sender, RuntimeException why) {
        if (!(why instanceof TidewaterException)) {
            LoggerFactory.getLogger(Node.class).error("a call failed", why);
        }
        sender.answer(Reply.Failure.of(why));
    }

    /** A process that dies resets its connections, and a ping now finds that nothing listens there. */
    private void connectionBroke() {
        if (started) {
            membership.pinger().announce();
        }
    }

    private NodeStatus status() {
        return controller().status();
    }

    private void peersChanged() {
        if (started) {
            controller().peersChanged();
        }
    }

    private NodeController controller() {
        return Objects.requireNonNull(controller, "the node has not started");
    }
}
