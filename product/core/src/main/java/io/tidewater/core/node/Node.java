package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.frame.FrameReader;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Caller;
import io.tidewater.client.routing.Router;
import io.tidewater.client.routing.RouterOptions;
import io.tidewater.client.routing.Transport;
import io.tidewater.core.Counters;
import io.tidewater.core.Environment;
import io.tidewater.core.Settings;
import io.tidewater.core.Stalls;
import io.tidewater.core.cluster.Membership;
import io.tidewater.core.cluster.PeerTransport;
import io.tidewater.core.cluster.Timing;
import io.tidewater.core.connection.Relaying;
import io.tidewater.core.connection.RouteFeed;
import io.tidewater.core.layout.ClusterFile;
import io.tidewater.core.layout.ShardMap;
import io.tidewater.core.merge.WorkerPool;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.pack.ReadAhead;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.shard.Backlog;
import io.tidewater.core.shard.Binding;
import io.tidewater.core.shard.Delivery;
import io.tidewater.core.shard.NodeResources;
import io.tidewater.core.shard.Request;
import io.tidewater.core.shard.RowChecker;
import io.tidewater.core.shard.Sender;
import io.tidewater.core.shard.SlowLane;
import io.tidewater.core.shard.StateBudget;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One node of a cluster, free of threads, sockets and disks. Its methods may be called from any thread. */
public final class Node {
    private final String address;
    private final Settings settings;
    private final Environment env;
    private final Counters counters = new Counters();
    private final Inbox inbox;
    private final RowChecker checker;
    private final Membership membership;
    private final PeerTransport peers;
    private final Router router;
    private final RouteFeed routes = new RouteFeed();
    private final Relaying relaying;
    private final NodeResources resources;
    private @Nullable Member member;
    private boolean started;

    /** @param address the base URL at which clients and other nodes reach this one */
    public Node(String address, Settings settings, Environment env) {
        this.address = address;
        this.settings = settings;
        this.env = env;
        this.inbox = new Inbox(env.loop());
        this.checker = new RowChecker(env.decoder());
        this.membership =
                new Membership(address, env, new Timing(settings.failureTimeout()), this::status, this::peersChanged);
        this.peers = new PeerTransport(address, env, membership, this::handle);
        this.router = new Router(
                List.of(address), peers, env.loop(), RouterOptions.defaults().straightToOwners());
        this.relaying = new Relaying(address, routes, env.transport());
        routes.subscribe(() -> router.learn(routes.current()));
        env.transport().watch((_, health) -> {
            if (health == Transport.Health.BROKEN) {
                env.loop().execute(this::connectionBroke);
            }
        });
        var reader = new GenerationReader(env.store(), env.cache(), env.lake().blocks(), env.background());
        var pool = new WorkerPool(settings, env.loop(), env.workers());
        this.resources = new NodeResources(
                env,
                settings,
                counters,
                router,
                pool,
                reader,
                new ReadAhead(reader, env.cache(), env.loop(), settings.memoryBytes() / 16),
                inbox::drain,
                checker,
                new SlowLane(env.loop(), settings.memoryBytes() / 4),
                new Backlog(settings, env.loop()),
                new StateBudget(settings),
                new Stalls(env.loop()));
    }

    /** Joins the cluster in the store, or creates it. The node then takes its share of the shards by itself. */
    public CompletableFuture<Void> start() {
        return ClusterFile.openOrCreate(env.store(), settings.shards())
                .thenComposeAsync(
                        cluster -> {
                            RandomGenerator random = env.loop().random();
                            var claim = new LogRecord.Claim(
                                    address, new UUID(random.nextLong(), random.nextLong()).toString());

                            member = new Member(claim, resources, new ShardMap(cluster.roots()), membership, peers);
                            return membership.join();
                        },
                        env.loop())
                .thenAcceptAsync(
                        restarts -> {
                            started = true;
                            member().start(restarts);
                            routes.follow(this::handle, member().directory().routes());
                        },
                        env.loop());
    }

    /**
     * Answers a call without forwarding it. The future never fails: a refusal is a {@link Reply.Failure}. Cancelling it
     * ends a long poll. An append's rows are usually checked on the calling thread. The caller has checked the
     * call's other fields against the stated limits.
     */
    public CompletableFuture<Reply> handle(Call<?> call) {
        var reply = new CompletableFuture<Reply>();
        Sender sender = Sender.of(reply);
        if (call instanceof Call.Append append) {
            var batch = new Frame.Append(0, 0, append.offset(), append.sequence(), append.cursor(), append.rows());
            prepare(new Binding(append), batch, sender).run();
        } else {
            inbox.runNow(() -> guard(sender, () -> dispatch(call, reply)));
        }
        return reply;
    }

    /** The same for an append, in two steps. The first checks its rows, and may run beside that of the batch before. */
    public Runnable prepare(Binding stream, Frame.Append batch, Sender sender) {
        Delivery append;
        try {
            append = new Delivery(stream, batch, checker.checkIfKnown(stream, batch), sender);
        } catch (RuntimeException e) {
            return () -> refuse(sender, e);
        }
        Runnable task = () -> guard(sender, () -> member().reception().accept(append));
        return batch.rows().length > FrameReader.SMALL_BYTES ? () -> inbox.runNow(task) : () -> inbox.runSoon(task);
    }

    /** Counts an append that the port has no room for. See {@link io.tidewater.core.connection.Service#waits}. */
    public void waits(Binding stream, int bytes, CompletableFuture<Boolean> letIn) {
        inbox.runSoon(() -> {
            if (started) {
                member().reception().waits(stream, bytes, letIn);
            }
        });
    }

    /** After {@link #start}: completes once the shards that the node's last run died with are served, or after 12 s. */
    public CompletableFuture<Void> recovered() {
        return member().recovered();
    }

    /** Names a queue that peers' pings pass through, so that the node can tell being swamped from being cut off. */
    public void watchForLag(Executor queue) {
        membership.watchForLag(queue);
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
                .thenComposeAsync(_ -> started ? member().drain() : Futures.done(), env.loop())
                .thenCompose(_ -> membership.leave());
    }

    public Counters counters() {
        return counters;
    }

    private void guard(Sender sender, Runnable step) {
        try {
            if (!started) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "node " + address + " is starting");
            }
            step.run();
        } catch (RuntimeException e) {
            refuse(sender, e);
        }
    }

    private void dispatch(Call<?> call, CompletableFuture<Reply> reply) {
        switch (call) {
            case Call.Routed<?> routed -> member().reception().accept(new Request(routed, reply));
            case Call.GetRoutes routes -> member().directory().answer(routes, reply);
            case Call.GetStatus _ -> reply.complete(member().clusterStatus());
            // The server converts rows itself. The case is named so that the switch needs no default.
            case Call.ConvertRows _ ->
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST, "rows are converted by the node that receives them");
            case Call.Relay relay -> peers.relay(relay, reply);
            case Call.ProbeBucket probe ->
                env.store()
                        .probe(probe.bucket())
                        .whenComplete((_, failure) ->
                                reply.complete(failure == null ? new Reply.Done() : Reply.Failure.of(failure)));
            case Call.Ping ping -> {
                membership.heard(ping.sender());
                reply.complete(new Reply.Pong(status()));
            }
            case Call.AdoptShard adopt -> {
                member().adopt(adopt.shard());
                reply.complete(new Reply.Pong(status()));
            }
        }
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
            membership.announce();
        }
    }

    private NodeStatus status() {
        return member().status();
    }

    private void peersChanged() {
        if (started) {
            member().peersChanged();
        }
    }

    private Member member() {
        return Objects.requireNonNull(member, "the node has not started");
    }
}
