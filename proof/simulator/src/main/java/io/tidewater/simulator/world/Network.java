package io.tidewater.simulator.world;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.routing.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Carries requests between hosts, where a node's address is its host's name. It may lose, delay and repeat them. */
public final class Network {
    private final World world;
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Set<Link> cuts = new HashSet<>();
    private final List<Rule<Request, UnaryOperator<List<Reply>>>> forgeries = new ArrayList<>();
    private final List<Rule<Request, Boolean>> holds = new ArrayList<>();
    private final List<Observer> observers = new ArrayList<>();
    private Weather weather = Weather.CALM;

    public record Request(Host sender, String address, List<Call<?>> calls) {
        public boolean has(Class<?> kind) {
            return calls.stream().anyMatch(kind::isInstance);
        }
    }

    /** Sees what nodes are asked and what they say, whether or not the answer gets through. */
    public interface Observer {
        default void arrived(Request request) {}

        default void answered(Host node, long arrivedAtStep, Call<?> call, Reply reply) {}
    }

    /**
     * How the network behaves.
     *
     * @param faultRate the share of messages that are lost, and likewise of those long delayed and those repeated
     * @param encoded whether messages go through the wire format, which is truer and slower
     */
    public record Weather(double slowestMillis, double faultRate, boolean encoded) {
        public static final Weather CALM = new Weather(2, 0, false);
    }

    private record Link(String from, String to) {}

    private record Listener(Host host, Function<Call<?>, CompletableFuture<Reply>> handler, Set<Exchange> open) {}

    public Network(World world) {
        this.world = world;
    }

    public void listen(Host host, Function<Call<?>, CompletableFuture<Reply>> handler) {
        listeners.put(host.name(), new Listener(host, handler, new LinkedHashSet<>()));
    }

    /** The process has ended, so its machine resets its connections and refuses new ones. */
    public void close(Host host) {
        Listener listener = listeners.remove(host.name());
        if (listener != null) {
            listener.open.forEach(exchange -> exchange.fail(reset(host.name())));
        }
    }

    public Transport seenFrom(Host host) {
        return (address, calls) -> send(new Request(host, address, calls));
    }

    public void observe(Observer observer) {
        observers.add(observer);
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    /** Loses everything that travels in this one direction. */
    public void cut(String from, String to) {
        cuts.add(new Link(from, to));
    }

    public void mend(String from, String to) {
        cuts.remove(new Link(from, to));
    }

    public Rule<Request, Boolean> hold(Predicate<Request> matches) {
        var rule = new Rule<>(matches, true);
        holds.add(rule);
        return rule;
    }

    /** Alters the replies on their way back, as a faulty proxy might. */
    public Rule<Request, UnaryOperator<List<Reply>>> forge(
            Predicate<Request> matches, UnaryOperator<List<Reply>> forgery) {
        var rule = new Rule<>(matches, forgery);
        forgeries.add(rule);
        return rule;
    }

    public void heal() {
        weather = Weather.CALM;
        cuts.clear();
        forgeries.clear();
        holds.forEach(Rule::lift);
        holds.clear();
    }

    private CompletableFuture<List<Reply>> send(Request request) {
        var exchange = new Exchange(request);
        exchange.answer.whenComplete((_, _) -> {
            if (exchange.answer.isCancelled()) {
                exchange.abort();
            }
        });
        for (Rule<Request, Boolean> rule : holds) {
            if (rule.takes(request)) {
                rule.hold(exchange::depart);
                return exchange.answer;
            }
        }
        exchange.depart();
        if (world.dice().chance(weather.faultRate)) {
            world.coverage().count("request repeated");
            world.after(world.dice().millis(1, 20_000), new Exchange(request)::depart);
        }
        return exchange.answer;
    }

    private void carry(String from, String to, Runnable arrival) {
        if ((!cuts.isEmpty() && cuts.contains(new Link(from, to)))
                || world.dice().chance(weather.faultRate)) {
            return;
        }
        Duration delay = world.dice().chance(weather.faultRate)
                ? world.dice().millis(100, 20_000)
                : world.dice().millis(weather.slowestMillis / 20, weather.slowestMillis);
        world.after(delay, arrival);
    }

    private static TidewaterException reset(String address) {
        return new TidewaterException(ErrorCode.UNAVAILABLE, address + " reset the connection");
    }

    private static <T> T throughTheWire(T message, Class<T> type) {
        try {
            return Wire.CBOR.readValue(Wire.CBOR.writeValueAsBytes(message), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Exchange {
        private final Request request;
        private final CompletableFuture<List<Reply>> answer = new CompletableFuture<>();
        private List<CompletableFuture<Reply>> replies = List.of();

        Exchange(Request request) {
            this.request = request;
        }

        void depart() {
            carry(request.sender.name(), request.address, () -> {
                Listener listener = listeners.get(request.address);
                if (listener == null) {
                    fail(new Transport.ConnectionRefused(request.address));
                } else {
                    listener.open.add(this);
                    listener.host.execute(() -> serve(listener));
                }
            });
        }

        private void serve(Listener listener) {
            long arrivedAt = world.steps();
            observers.forEach(observer -> observer.arrived(request));
            List<Call<?>> calls = weather.encoded
                    ? throughTheWire(new Wire.Request(request.calls), Wire.Request.class)
                            .calls()
                    : request.calls;
            replies = calls.stream().map(listener.handler).toList();
            var observed = new CompletableFuture<?>[calls.size()];
            Arrays.setAll(
                    observed,
                    i -> replies.get(i)
                            .thenAccept(reply -> observers.forEach(
                                    observer -> observer.answered(listener.host, arrivedAt, calls.get(i), reply))));
            CompletableFuture.allOf(observed)
                    .thenRun(() -> respond(
                            replies.stream().map(CompletableFuture::join).toList()))
                    .whenComplete((_, thrown) -> {
                        listener.open.remove(this);
                        if (thrown != null && !answer.isCancelled()) {
                            world.fail(thrown);
                        }
                    });
        }

        /** The sender has closed its connection, and the node stops working for it once it notices. */
        void abort() {
            carry(request.sender.name(), request.address, () -> {
                Listener listener = listeners.get(request.address);
                if (listener != null && listener.open.contains(this)) {
                    world.coverage().count("request aborted");
                    listener.host.execute(() -> replies.forEach(reply -> reply.cancel(false)));
                }
            });
        }

        private void respond(List<Reply> given) {
            List<Reply> sent = weather.encoded
                    ? throughTheWire(new Wire.Response(given), Wire.Response.class)
                            .replies()
                    : given;
            for (var rule : forgeries) {
                if (rule.takes(request)) {
                    sent = rule.treatment().apply(sent);
                }
            }
            List<Reply> delivered = sent;
            goBack(() -> answer.complete(delivered));
        }

        void fail(TidewaterException cause) {
            goBack(() -> answer.completeExceptionally(cause));
        }

        private void goBack(Runnable outcome) {
            carry(request.address, request.sender.name(), () -> request.sender.execute(outcome));
        }
    }
}
