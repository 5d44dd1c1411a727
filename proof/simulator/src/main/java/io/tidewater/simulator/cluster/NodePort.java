package io.tidewater.simulator.cluster;

import io.tidewater.api.frame.Frame;
import io.tidewater.api.frame.Pipe;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.Budget;
import io.tidewater.core.connection.Service;
import io.tidewater.core.connection.Session;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.node.Node;
import io.tidewater.core.shard.Binding;
import io.tidewater.core.shard.Sender;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What the server puts in front of a node, without its tokens: sessions, their budgets, and relaying. */
final class NodePort implements Network.Port {
    private final Cluster cluster;
    private final Network network;
    private final Host host;
    private final Node node;
    private final Sessions.Port port;
    private @Nullable Sessions sessions;

    NodePort(Cluster cluster, Host host, Node node, Executor bulk) {
        this.cluster = cluster;
        this.network = cluster.network();
        this.host = host;
        this.node = node;
        this.port = new Sessions.Port(
                host.name(),
                node.routes(),
                new Budget(cluster.budgetBytes(), Machine.WAITING_CALLS),
                Budget.forPeers(),
                bulk,
                cluster.allowanceBytes());
    }

    Budget budget() {
        return port.clients();
    }

    /** The node has started. */
    void serve() {
        sessions = new Sessions(port, host);
    }

    @Override
    public @Nullable Session accept(Pipe pipe, Host sender, boolean direct) {
        var service = new Service() {
            @Override
            public boolean isCrowded() {
                return !direct && cluster.isCrowded();
            }

            @Override
            public CompletableFuture<Reply> answer(Call<?> call) {
                network.arrived(sender, host, call);
                return !direct && node.relaying().isForAnother(call, isCrowded())
                        ? node.relaying().passOn(call)
                        : network.answer(host, call, node::handle);
            }

            @Override
            public Runnable prepare(Binding stream, Frame.Append batch, Sender waiting) {
                if (isCrowded() && node.relaying().isAnothers(stream.position())) {
                    return Service.super.prepare(stream, batch, waiting);
                }
                var reply = new CompletableFuture<Reply>();
                Runnable start = node.prepare(stream, batch, new Sender() {
                    @Override
                    public void answer(Reply given) {
                        reply.complete(given);
                        waiting.answer(given);
                    }

                    @Override
                    public boolean hasLeft() {
                        return waiting.hasLeft();
                    }
                });
                return () -> {
                    Call.Append call = stream.complete(batch);
                    network.arrived(sender, host, call);
                    network.answer(host, call, _ -> reply);
                    start.run();
                };
            }

            @Override
            public void waits(Binding stream, int bytes, CompletableFuture<Boolean> letIn) {
                node.waits(stream, bytes, letIn);
            }
        };
        return sessions == null ? null : sessions.open(pipe, service, !direct);
    }
}
