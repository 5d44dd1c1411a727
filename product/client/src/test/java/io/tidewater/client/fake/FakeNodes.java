package io.tidewater.client.fake;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Nodes, by default "a" and "b", of which "a" owns everything. They give out routes at once and leave the rest to the test. */
public final class FakeNodes implements Transport {
    public record Request(String address, List<Call<?>> calls, CompletableFuture<List<Reply>> response) {
        public void answer(Reply... replies) {
            response.complete(List.of(replies));
        }
    }

    public final List<Request> requests = new ArrayList<>();
    private final Reply.Routes routes;

    public FakeNodes() {
        this(allOn("a"));
    }

    public FakeNodes(Reply.Routes first) {
        this.routes = first;
    }

    public static Reply.Routes allOn(String owner) {
        return new Reply.Routes(
                List.of(new Route("all", 0, HashSpace.SIZE, owner)), List.of("a", "b"), List.of("a1", "b1"), "ours");
    }

    @Override
    public CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls) {
        var request = new Request(address, calls, new CompletableFuture<>());
        if (calls.get(0) instanceof Call.GetRoutes) {
            request.answer(routes);
        } else {
            requests.add(request);
        }
        return request.response();
    }

    public Request last() {
        return requests.get(requests.size() - 1);
    }
}
