package io.tidewater.simulator.world;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.link.Dialer;
import io.tidewater.client.link.Links;
import io.tidewater.core.connection.Session;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.protocol.routing.Admission;
import io.tidewater.protocol.routing.Lanes;
import io.tidewater.protocol.routing.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Connections between hosts, with the real logic at both ends. A node's address is its host's name. A connection keeps
 * its order, but may stall, go dead or be reset, and a call may also come again much later by another.
 */
public final class Network {
    /** What {@link Coverage} counts when a node closes a connection for lack of room. */
    public static final String SHED = "connection shed";

    /** The address of a load balancer, which takes each connection to any node that listens. */
    public static final String BALANCER = "balancer";

    private static final String NOWHERE = "nowhere";

    final World world;
    final Set<Connection> connections = new LinkedHashSet<>();
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Set<Direction> cuts = new HashSet<>();
    private final List<Rule<Request, UnaryOperator<List<Reply>>>> forgeries = new ArrayList<>();
    private final List<Rule<Request, Boolean>> holds = new ArrayList<>();
    private final List<Observer> observers = new ArrayList<>();
    private final Map<Host, Integer> dialled = new HashMap<>();
    private final Set<String> walledOut = new HashSet<>();
    private final Set<String> unbalanced = new HashSet<>();
    private Weather weather = Weather.CALM;

    public record Request(Host sender, String address, List<Call<?>> calls) {
        public boolean has(Class<?> kind) {
            return calls.stream().anyMatch(kind::isInstance);
        }
    }

    /** Sees what nodes are asked and what they say, whether or not the answer gets through. */
    public interface Observer {
        default void arrived(Request request) {}

        /** In place of {@link #arrived}, for an append that the node passes on. */
        default void passedOn(Request request) {}

        /** Only for a call that the node answers itself, and does not pass on. */
        default void answered(Host node, long arrivedAtStep, Call<?> call, Reply reply) {}
    }

    /**
     * How the network behaves.
     *
     * @param faultRate the share of writes that are long delayed, of those that end their connection, and of the calls
     *     that are repeated
     * @param encoded whether frames go through the wire format, which is truer and slower
     */
    public record Weather(double slowestMillis, double faultRate, boolean encoded) {
        public static final Weather CALM = new Weather(2, 0, false);
    }

    /** A node's port. */
    public interface Port {
        /** Gives nothing while the node is starting. */
        @Nullable
        Session accept(Pipe pipe, Host sender, boolean direct);
    }

    record Listener(Host host, Executor sockets, @Nullable Door door, Port port) {}

    private record Direction(String from, String to) {}

    public Network(World world) {
        this.world = world;
    }

    public void listen(Host host, Port port) {
        listen(host, host, port);
    }

    /** The port and its sessions run on {@code sockets}, which is a thread of that host. */
    public void listen(Host host, Executor sockets, Port port) {
        Door door =
                host.hardware().map(hardware -> new Door(world, host, hardware)).orElse(null);
        listeners.put(host.name(), new Listener(host, sockets, door, port));
    }

    /** The queue in which a listening host's new connections wait, if it has {@link Hardware}. */
    public Optional<Executor> handshakesOf(Host host) {
        return Optional.ofNullable(listeners.get(host.name()))
                .map(Listener::door)
                .map(Door::behindHandshakes);
    }

    /** The process has ended, so its machine resets its connections and refuses new ones. */
    public void close(Host host) {
        listeners.values().removeIf(listener -> listener.host().equals(host));
        List.copyOf(connections).forEach(connection -> connection.ended(host));
    }

    /** A client's connections. */
    public Transport seenFrom(Host host) {
        return seenFrom(host, false);
    }

    /** With {@code direct}, nodes pass none of its calls on. */
    public Transport seenFrom(Host host, boolean direct) {
        Links links = linksOf(host, direct);
        return new Transport() {
            @Override
            public CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls) {
                var request = new Request(host, address, calls);
                repeatByChance(request, direct);
                return holds.isEmpty() && forgeries.isEmpty() ? links.send(address, calls) : byTheRules(links, request);
            }

            @Override
            public void watch(Watcher watcher) {
                links.watch(watcher);
            }

            @Override
            public void admitBy(Admission admission) {
                links.admitBy(admission);
            }
        };
    }

    /** The connections over which a node's socket thread passes appends on. */
    public Lanes lanesOf(Host node, Scheduler thread) {
        return linksOf(node, thread, true);
    }

    /** Sends one call that is not to be passed on, and waits however long the node is silent. */
    public CompletableFuture<Reply> ask(Host sender, String address, Call<?> call) {
        var reply = new CompletableFuture<Reply>();
        Pipe pipe = new Connection(this, sender, sender, address, true, new Dialer.Receiver() {
                    @Override
                    public void heard() {}

                    @Override
                    public void receive(Frame frame) {
                        if (frame instanceof Frame.Answer answer) {
                            reply.complete(answer.reply());
                        }
                    }

                    @Override
                    public void closed(TidewaterException why) {
                        reply.completeExceptionally(why);
                    }
                })
                .open();
        pipe.write(new Frame.Request(1, call));
        pipe.flush();
        reply.whenComplete((_, _) -> pipe.close());
        return reply;
    }

    public void observe(Observer observer) {
        observers.add(observer);
    }

    /** A port tells this of each call. */
    public void arrived(Host sender, Host node, Call<?> call) {
        var request = new Request(sender, node.name(), List.of(call));
        observers.forEach(observer -> observer.arrived(request));
    }

    /** A port tells this of each append that it passes on. */
    public void passedOn(Host sender, Host node, Call.Append append) {
        world.coverage().count("append relayed");
        var request = new Request(sender, node.name(), List.of(append));
        observers.forEach(observer -> observer.passedOn(request));
    }

    /** A port answers through this what it does not pass on. */
    public CompletableFuture<Reply> answer(
            Host node, Call<?> call, Function<Call<?>, CompletableFuture<Reply>> handler) {
        long arrivedAt = world.steps();
        CompletableFuture<Reply> reply = handler.apply(call);
        reply.thenAccept(given -> {
                    world.spend(call instanceof Call.BetweenNodes ? Cost.TASK : Cost.CALL, 1);
                    observers.forEach(observer -> observer.answered(node, arrivedAt, call, given));
                })
                .whenComplete((_, thrown) -> {
                    if (reply.isCancelled()) {
                        world.coverage().count("request aborted");
                    } else if (thrown != null) {
                        world.fail(thrown);
                    }
                });
        return reply;
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    /** Holds up everything that travels in this one direction. */
    public void cut(String from, String to) {
        cuts.add(new Direction(from, to));
    }

    /** For good, whatever the host sends to any address but the balancer's is swallowed. */
    public void wallOut(String host) {
        walledOut.add(host);
    }

    /** As a failed health check does, which leaves the node's open connections alone. */
    public void takeOutOfBalancer(String node) {
        unbalanced.add(node);
    }

    public void heal(String from, String to) {
        cuts.remove(new Direction(from, to));
        List.copyOf(connections).forEach(Connection::resume);
    }

    /** The process's open connections go dead, as when a firewall forgets them. New ones work. */
    public void forgetConnectionsOf(Host sender) {
        connections.forEach(connection -> connection.dieIfOpenedBy(sender));
    }

    /** Keeps calls from leaving their sender. */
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

    public long connectionsOpenedBy(Host sender) {
        return dialled.getOrDefault(sender, 0);
    }

    public void heal() {
        weather = Weather.CALM;
        cuts.clear();
        forgeries.clear();
        holds.forEach(Rule::lift);
        holds.clear();
        List.copyOf(connections).forEach(Connection::resume);
    }

    Weather weather() {
        return weather;
    }

    boolean isCut(String from, String to) {
        return to.equals(NOWHERE) || (!cuts.isEmpty() && cuts.contains(new Direction(from, to)));
    }

    @Nullable
    Listener listenerAt(String address) {
        return listeners.get(address);
    }

    private Links linksOf(Host host, boolean direct) {
        return linksOf(host, host.newThread(), direct);
    }

    private Links linksOf(Host host, Scheduler thread, boolean direct) {
        return new Links(
                (address, receiver) -> {
                    dialled.merge(host, 1, Integer::sum);
                    return new Connection(this, host, thread, resolve(host, address), direct, receiver).open();
                },
                thread);
    }

    private String resolve(Host sender, String address) {
        if (!address.equals(BALANCER)) {
            return walledOut.contains(sender.name()) ? NOWHERE : address;
        }
        world.coverage().count("connection through the balancer");
        List<String> nodes = listeners.keySet().stream()
                .filter(node -> !unbalanced.contains(node))
                .sorted()
                .toList();
        return nodes.isEmpty() ? address : world.dice().pick(nodes);
    }

    /** The copy outlives its sender, as one that a proxy holds does. */
    private void repeatByChance(Request request, boolean direct) {
        if (world.dice().chance(weather.faultRate)) {
            world.coverage().count("request repeated");
            world.after(world.dice().millis(1, 20_000), () -> {
                Links late = linksOf(new Host(world, request.sender.name()), direct);
                late.send(request.address, request.calls).whenComplete((_, _) -> late.close());
            });
        }
    }

    private CompletableFuture<List<Reply>> byTheRules(Links links, Request request) {
        var answer = new CompletableFuture<List<Reply>>();
        Runnable depart = () -> {
            CompletableFuture<List<Reply>> sent = links.send(request.address, request.calls);
            sent.whenComplete((replies, thrown) -> {
                if (thrown == null) {
                    answer.complete(forged(request, replies));
                } else {
                    answer.completeExceptionally(thrown);
                }
            });
            answer.whenComplete((_, _) -> sent.cancel(false));
        };
        holds.stream()
                .filter(rule -> rule.takes(request))
                .findFirst()
                .ifPresentOrElse(rule -> rule.hold(depart), depart);
        return answer;
    }

    private List<Reply> forged(Request request, List<Reply> given) {
        List<Reply> replies = given;
        for (var rule : forgeries) {
            if (rule.takes(request)) {
                replies = rule.treatment().apply(replies);
            }
        }
        return replies;
    }
}
