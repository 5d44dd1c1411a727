package io.tidewater.server.http;

import io.netty.channel.EventLoop;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.PostDates;
import io.tidewater.core.memory.Budget;
import io.tidewater.server.access.Gate;
import io.tidewater.server.access.Grant;
import io.tidewater.server.access.RequestHead;
import io.tidewater.server.access.Role;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The way in for every request: find its endpoint, admit its sender, read its body, and hand it over. */
public final class Dispatch {
    private static final CharSequence PEER = HttpHeaders.createOptimized("tidewater-node");

    private record Template(Endpoint endpoint, List<String> segments) {
        /** The still encoded values of the segments in braces. */
        Optional<Map<String, String>> match(String[] actual) {
            var values = new HashMap<String, String>();
            for (int i = 0; i < Math.min(segments.size(), actual.length); i++) {
                String expected = segments.get(i);
                if (expected.equals("*")) {
                    return Optional.of(values);
                } else if (expected.startsWith("{") && !actual[i].isEmpty()) {
                    values.put(expected.substring(1, expected.length() - 1), actual[i]);
                } else if (!expected.equals(actual[i])) {
                    return Optional.empty();
                }
            }
            return segments.size() == actual.length ? Optional.of(values) : Optional.empty();
        }
    }

    private final List<Template> templates;
    private final Map<String, Upgrader> upgraders = new HashMap<>();
    private final Gate gate;
    private final Budget budget;
    private final Supplier<PostDates.@Nullable Moment> arrivals;

    /** For a port that takes no posts, and so need not date its requests. */
    public Dispatch(List<Endpoint> endpoints, Gate gate, Budget budget) {
        this(endpoints, gate, budget, () -> null);
    }

    /**
     * The first endpoint that matches is taken, so the busiest one goes first.
     *
     * @param arrivals see {@link PostDates#arrival}
     */
    public Dispatch(List<Endpoint> endpoints, Gate gate, Budget budget, Supplier<PostDates.@Nullable Moment> arrivals) {
        this.arrivals = arrivals;
        this.templates = endpoints.stream()
                .map(endpoint -> new Template(endpoint, endpoint.segments()))
                .toList();
        for (Endpoint endpoint : endpoints) {
            if (endpoint.handler() instanceof Upgrader upgrader) {
                upgraders.putIfAbsent(endpoint.path(), upgrader);
            }
        }
        this.gate = gate;
        this.budget = budget;
    }

    PostDates.@Nullable Moment arrival() {
        return arrivals.get();
    }

    long callsUnderWay() {
        return budget.calls();
    }

    /** Whether the sender says that it is a node, and may say so. */
    boolean isFromPeer(RequestHead request) {
        try {
            return request.header(PEER) != null && gate.admit(request).allows(Role.NODE, Grant.EVERYWHERE);
        } catch (TidewaterException refused) {
            return false;
        }
    }

    /** An upgrade that the node accepts. */
    record Upgrade(Function<EventLoop, Upgraded> socket, Grant grant, boolean byPeer) {}

    /** Gives null unless a GET of this URI is an upgrade that the node accepts. Only {@link #accept} tells the sender why not. */
    @Nullable
    Upgrade upgradeOf(String uri, RequestHead head) {
        int query = uri.indexOf('?');
        Upgrader upgrader = upgraders.get(query < 0 ? uri : uri.substring(0, query));
        if (upgrader == null) {
            return null;
        }
        try {
            Grant grant = gate.admit(head);
            return new Upgrade(upgrader.socketFor(head, new Parameters(Map.of(), uri), grant), grant, isFromPeer(head));
        } catch (TidewaterException refused) {
            return null;
        }
    }

    void accept(HttpServerRequest request, Connections.OfLoop connections) {
        String method = request.method().name();
        String[] path = String.valueOf(request.path()).split("/", -1);
        boolean pathExists = false;
        for (Template template : templates) {
            var values = template.match(path);
            String served = template.endpoint().method();
            if (values.isPresent() && (served.equals(method) || served.equals(Endpoint.ANY_METHOD))) {
                start(request, template.endpoint(), values.get(), connections);
                return;
            }
            pathExists |= values.isPresent();
        }
        var failure = Reply.Failure.of(
                ErrorCode.BAD_REQUEST,
                "there is no " + method + " " + request.path() + "; GET /v1/openapi.yaml lists the routes");
        new Exchange(request, Map.of(), Endpoint::plainRefusal, budget, connections)
                .answer(Answer.json(pathExists ? 405 : 404, failure));
    }

    private Grant admit(HttpServerRequest request, Connections.OfLoop connections) {
        Grant grant = gate.admit(RequestHead.of(request));
        connections.granted(Connections.channelOf(request.connection()), grant);
        return grant;
    }

    private void start(
            HttpServerRequest request,
            Endpoint endpoint,
            Map<String, String> pathValues,
            Connections.OfLoop connections) {
        var exchange = new Exchange(request, pathValues, endpoint.refusal(), budget, connections);
        try {
            switch (endpoint.entry()) {
                case COUNTED, GZIP_TOO -> exchange.readBodyFor(admit(request, connections), endpoint);
                case UNCOUNTED -> exchange.skipBodyFor(admit(request, connections), endpoint.handler());
                case OPEN -> exchange.skipBodyFor(Grant.NOTHING, endpoint.handler());
            }
        } catch (RuntimeException e) {
            exchange.fail(e);
        }
    }
}
