package io.tidewater.simulator.scenario;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.RouteFeed;
import io.tidewater.core.connection.Service;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.node.Node;
import io.tidewater.core.runtime.Environment;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Disk;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.store.RetryingStore;
import java.util.concurrent.CompletableFuture;

/** A real node on a story's network that runs on another store, and that no auditor watches. */
final class Outsider implements AutoCloseable {
    private final Story story;
    private final Host host;
    private final Node node;

    Outsider(Story story, String address, SimulatedStore objects) {
        this(story, address, objects, false);
    }

    /** One that is {@code nameless} introduces itself to nobody and names no run in its hello. */
    Outsider(Story story, String address, SimulatedStore objects, boolean nameless) {
        this.story = story;
        this.host = new Host(story.world, address);
        Network network = story.cluster.network();
        var store = new RetryingStore(objects.seenFrom(host), host);
        Transport transport = network.seenFrom(host, true);
        var env = new Environment(
                host,
                host,
                host,
                host,
                4,
                store,
                transport,
                new ToyLake(store, host, _ -> false),
                new Disk(story.world),
                (_, _, _, _, _) -> {
                    throw new TidewaterException(ErrorCode.BAD_REQUEST, "no rows are decoded here");
                });
        this.node = new Node(address, story.cluster.settings(), NodeMemory.ample(story.cluster.settings()), env);
        if (nameless) {
            transport.admitBy((_, _, _) -> Futures.done());
        }
        story.await(node.start());
        RouteFeed routes = nameless ? new RouteFeed() : node.routes();
        var budget = new Budget(1 << 20, 100);
        var sessions = new Sessions(new Sessions.Port(address, routes, budget, budget, host, 1 << 10), host);
        network.listen(host, (pipe, _, direct) -> sessions.open(pipe, new Plain(), !direct));
    }

    Reply.Status status() {
        return (Reply.Status) story.await(node.handle(new Call.GetStatus()));
    }

    @Override
    public void close() {
        host.kill();
        story.cluster.network().close(host);
    }

    private final class Plain implements Service {
        @Override
        public void check(Call<?> call) {}

        @Override
        public CompletableFuture<? extends Reply> answer(Call<?> call) {
            return node.handle(call);
        }
    }
}
