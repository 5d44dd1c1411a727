package io.tidewater.server.wire;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.core.connection.Relay;
import io.tidewater.core.connection.Relaying;
import io.tidewater.core.connection.RouteFeed;
import io.tidewater.core.connection.Service;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.runtime.AppendPacer;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.routing.Admission;
import io.tidewater.server.access.Gate;
import io.tidewater.server.access.Tokens;
import io.tidewater.server.calls.ConnectApi;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Dispatch;
import io.tidewater.server.http.HttpListener;
import io.vertx.core.net.PemKeyCertOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A node's port, sessions and relays. In place of shards it has timers, which answer about as late as logs and passes do. */
final class BareNode {
    static final String TOKEN = "node-0123456789abcdef";
    static final int SHARDS = 4;

    private static final Duration BEAT = Duration.ofMillis(125);
    private static final int EVENT_LOOPS = 2;
    private static final long CHECKPOINT_MILLIS = 800;

    private int number;
    private final HttpListener listener;
    private final HttpOptions trusting;
    private final RouteFeed routes = new RouteFeed();
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    private final List<Queue<Runnable>> logs = Stream.<Queue<Runnable>>generate(ConcurrentLinkedQueue::new)
            .limit(SHARDS)
            .toList();

    BareNode(Path certificate, Path key) {
        listener = new HttpListener(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new PemKeyCertOptions().setCertPath(certificate.toString()).setKeyPath(key.toString()),
                EVENT_LOOPS,
                new Connections(100_000));
        trusting = HttpOptions.defaults().withCaFile(certificate).withToken(TOKEN);
    }

    String address() {
        return "https://127.0.0.1:" + listener.port();
    }

    void serve(Reply.Routes cluster) {
        number = cluster.nodes().indexOf(address());
        routes.follow(_ -> Futures.pending(), cluster);
        HttpOptions towardsPeers =
                trusting.withHeader("Tidewater-Routing", "direct").withHeader("Tidewater-Node", address());
        Admission anyone = (_, _, _) -> Futures.done();
        var peers = new HttpTransport(towardsPeers);
        peers.admitBy(anyone);
        var relaying = new Relaying(address(), routes, peers, anyone);
        var budget = new Budget(1 << 30, 100_000);
        var connect = new ConnectApi(
                (_, relay, peer) -> new Shards(relay, peer != null),
                new Sessions.Port(address(), routes, budget, budget, Runnable::run, Sessions.ALLOWANCE_BYTES),
                thread -> relaying.on(
                        thread, HttpTransport.lanesOn(thread, listener.channels(), () -> towardsPeers), BEAT));
        listener.paceBy(connect::unansweredCalls, BEAT);
        Tokens tokens = Tokens.parse(Path.of("tokens"), "node * " + TOKEN);
        listener.serve(new Dispatch(List.of(connect.endpoint()), Gate.of(() -> tokens), budget));
        writeLogs();
    }

    private void writeLogs() {
        // Two builds that run at the same time draw the same delays.
        var random = new SplittableRandom(31 * (System.currentTimeMillis() / BEAT.toMillis()) + number);
        for (Queue<Runnable> log : logs) {
            var answers = new ArrayList<Runnable>();
            for (Runnable answer = log.poll(); answer != null; answer = log.poll()) {
                answers.add(answer);
            }
            double millis = 60 * Math.exp(0.4 * random.nextGaussian());
            loop.schedule(() -> answers.forEach(Runnable::run), (long) millis, TimeUnit.MILLISECONDS);
        }
        long nanos = AppendPacer.nanosToWrite(BEAT, System.currentTimeMillis());
        loop.schedule(this::writeLogs, nanos, TimeUnit.NANOSECONDS);
    }

    private final class Shards implements Service {
        private final Relay relay;
        private final boolean ofPeer;

        Shards(Relay relay, boolean ofPeer) {
            this.relay = relay;
            this.ofPeer = ofPeer;
        }

        @Override
        public void check(Call<?> call) {}

        @Override
        public int streamNumbers() {
            return ofPeer ? Frame.PEER_STREAM_NUMBERS : Frame.STREAM_NUMBERS;
        }

        @Override
        public boolean passesOn(long position) {
            return relay != null && relay.routeOf(position) != null;
        }

        @Override
        public boolean passOn(Binding binding, Call.Append head, ByteBuffer rows, Sender sender) {
            Route route = relay == null ? null : relay.routeOf(binding.position());
            if (route != null) {
                relay.pass(route, binding, head, rows, sender);
            }
            return route != null;
        }

        @Override
        public void append(Binding binding, Call.Append append, Sender sender, Executor bulk) {
            logs.get((int) (binding.position() % SHARDS))
                    .add(() -> sender.answer(new Reply.Appended(append.offset() + 1)));
        }

        @Override
        public CompletableFuture<? extends Reply> answer(Call<?> call) {
            Route route = relay == null ? null : relay.routeOf(call);
            if (route != null) {
                return relay.pass(route, call);
            }
            if (!(call instanceof Call.Seal seal)) {
                return Futures.completed(routes.current());
            }
            String id = "00000000-0000-0000-0000-000000000000";
            var receipt = new Receipt(seal.table(), id, "s3://lake/" + id + "/" + id + ".json", 1L, 1, List.of(1L), id);
            var reply = new CompletableFuture<Reply>();
            loop.schedule(
                    () -> reply.complete(new Reply.Sealed(id, 1, 1, receipt)),
                    CHECKPOINT_MILLIS,
                    TimeUnit.MILLISECONDS);
            return reply;
        }
    }
}
