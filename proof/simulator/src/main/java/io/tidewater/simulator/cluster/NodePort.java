package io.tidewater.simulator.cluster;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.Relay;
import io.tidewater.core.connection.Service;
import io.tidewater.core.connection.Session;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.node.Node;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What the server puts in front of a node, without its checks of tokens: sessions, their budgets, and relaying. */
final class NodePort implements Network.Port {
    private final Cluster cluster;
    private final Network network;
    private final Host host;
    private final Scheduler sockets;
    private final Node node;
    private final Sessions.Port port;
    private final Relay relay;
    private @Nullable Sessions sessions;

    NodePort(Cluster cluster, Host host, Scheduler sockets, Node node, Executor bulk) {
        this.cluster = cluster;
        this.network = cluster.network();
        this.host = host;
        this.sockets = sockets;
        this.node = node;
        this.relay = node.relaying().on(sockets, network.lanesOf(host, sockets));
        this.port = new Sessions.Port(
                host.name(),
                node.routes(),
                new Budget(cluster.budgetBytes(), cluster.waitingCalls()),
                Budget.forPeers(),
                bulk,
                cluster.allowanceBytes());
    }

    Budget requestMemory() {
        return port.clients();
    }

    /** The node has started. */
    void serve() {
        sessions = new Sessions(port, sockets);
    }

    @Override
    public @Nullable Session accept(Pipe pipe, Host sender, boolean direct) {
        var service = new Service() {
            private Call.Append withToken(Call.Append sent) {
                return cluster.clientsHaveTokens() && sent.bearer() == null ? sent.sentBy(sender.name()) : sent;
            }

            @Override
            public void check(Call<?> call) {}

            @Override
            public CompletableFuture<?> credit(Call.Append sent, int bytes, Sender waiting, CompletableFuture<?> over) {
                Call.Append stream = withToken(sent);
                Route route = direct ? null : relay.routeOf(stream.position());
                return route != null
                        ? relay.ask(route, stream, bytes, waiting, over)
                        : node.credit(stream, bytes, over);
            }

            @Override
            public boolean passesOn(long position) {
                return !direct && relay.routeOf(position) != null;
            }

            @Override
            public CompletableFuture<? extends Reply> answer(Call<?> call) {
                network.arrived(sender, host, call);
                Route route = direct ? null : relay.routeOf(call);
                return route != null ? relay.pass(route, call) : network.answer(host, call, node::handle);
            }

            @Override
            public boolean passOn(Binding binding, Call.Append sent, ByteBuffer rows, Sender waiting) {
                Route route = direct ? null : relay.routeOf(binding.position());
                if (route != null) {
                    Call.Append head = withToken(sent);
                    byte[] kept = Frame.Append.keep(rows);
                    network.passedOn(sender, host, head.withBatch(head.offset(), head.sequence(), head.cursor(), kept));
                    relay.pass(route, binding, head, rows, waiting);
                }
                return route != null;
            }

            @Override
            public void append(Binding binding, Call.Append sent, Sender waiting, Executor bulk) {
                Call.Append append = withToken(sent);
                CompletableFuture<Reply> observed = Futures.pending();
                network.arrived(sender, host, append);
                network.answer(host, append, _ -> observed);
                var observer = new Sender() {
                    @Override
                    public void answer(Reply reply) {
                        observed.complete(reply);
                        waiting.answer(reply);
                    }

                    @Override
                    public boolean hasLeft() {
                        return waiting.hasLeft();
                    }
                };
                node.append(binding, append, observer, bulk);
            }
        };
        return sessions == null ? null : sessions.open(pipe, service, !direct);
    }
}
