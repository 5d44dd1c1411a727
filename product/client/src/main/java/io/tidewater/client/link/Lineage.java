package io.tidewater.client.link;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.routing.Admission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client with the cluster that it met first. Another cluster has another id. A copy of the store has the same
 * one, but its nodes and the original's never list each other's runs. Runs on the links' loop.
 */
@SuppressWarnings("UndefinedEquals") // Futures are keys by identity.
final class Lineage implements Admission {
    /** Each question may cost a handshake. */
    private static final int REFEREES = 3;

    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Links links;
    private final Map<String, String> runs = new HashMap<>();

    /** The questions under way. One to a node that is itself in doubt would never leave, so it is withdrawn. */
    private final Map<CompletableFuture<?>, String> questions = new LinkedHashMap<>();

    private final List<String> doubted = new ArrayList<>();

    /** The members at which nothing listened when they were last dialled. The runs that were known there have ended. */
    private final Set<String> ended = new HashSet<>();

    private List<String> members = List.of();
    private @Nullable String cluster;

    private enum Opinion {
        MEMBER,
        STRANGER,
        NONE
    }

    Lineage(Links links) {
        this.links = links;
    }

    /** The run of the process that is believed to be at the address. */
    @Nullable
    String runAt(String address) {
        return runs.get(address);
    }

    List<String> members() {
        return members;
    }

    /** A dial has found that nothing listens at the address. */
    void refusedAt(String address) {
        if (members.contains(address)) {
            ended.add(address);
        }
    }

    @Override
    public void learned(Reply.Routes routes) {
        cluster = cluster == null ? routes.cluster() : cluster;
        members = routes.nodes();
        ended.clear();
        members.forEach(member -> runs.put(member, routes.runOf(member)));
    }

    @Override
    public CompletableFuture<Void> admit(
            String address, Frame.Hello hello, Function<Call<?>, CompletableFuture<Reply>> ask) {
        Reply.Routes routes = hello.routes();
        if (routes.runs() == null) {
            return refuse(address + " runs a release that is too old for this client: upgrade the nodes first");
        }
        if (cluster != null && !cluster.equals(routes.cluster())) {
            links.tell(watcher -> watcher.metStranger(address));
            return refuse(address + " belongs to another cluster than the one that this client has been using");
        }
        if (runs.isEmpty() || !Collections.disjoint(routes.runs(), runs.values())) {
            return Futures.done();
        }
        Map<String, String> known = Map.copyOf(runs);
        return inquire(address, hello).thenCompose(opinion -> switch (opinion) {
            case MEMBER -> Futures.done();
            case STRANGER ->
                refuse("the cluster does not count " + address + " among its nodes: it may be running on a copy of"
                        + " the store");
            // Nobody is left to ask, as after a restart of every node. The first to come is believed about the rest.
            case NONE -> {
                if (known.equals(runs)) {
                    runs.clear();
                    learned(routes);
                }
                yield admit(address, hello, ask);
            }
        });
    }

    private CompletableFuture<Opinion> inquire(String address, Frame.Hello hello) {
        if (haveAllRestarted(hello)) {
            return Futures.completed(Opinion.NONE);
        }
        doubted.add(address);
        new LinkedHashMap<>(questions).forEach((question, referee) -> {
            if (referee.equals(address)) {
                question.cancel(false);
            }
        });
        String run = hello.routes().runOf(hello.node());
        var verdict = new CompletableFuture<Opinion>();
        List<CompletableFuture<Opinion>> opinions = members.stream()
                .filter(member -> !member.equals(hello.node()) && !doubted.contains(member))
                .sorted(Comparator.comparing(member -> !links.isAdmitted(member)))
                .limit(REFEREES)
                .map(referee -> opinionOf(referee, run))
                .toList();
        opinions.forEach(given -> given.thenAccept(opinion -> {
            if (opinion != Opinion.NONE) {
                verdict.complete(opinion);
            }
        }));
        Futures.all(opinions).thenRunAsync(() -> verdict.complete(Opinion.NONE), links.loop);
        return verdict.whenComplete((opinion, thrown) -> doubted.remove(address));
    }

    /**
     * Whether every other member has refused a connection, and the greeting names a new run at its address. Each referee would
     * then be in the same doubt as the greeter, so asking would only cost a restarting cluster thousands of handshakes.
     */
    private boolean haveAllRestarted(Frame.Hello hello) {
        return members.stream()
                .filter(member -> !member.equals(hello.node()))
                .allMatch(member -> ended.contains(member) && hello.routes().runOf(member) != null);
    }

    private CompletableFuture<Opinion> opinionOf(String referee, @Nullable String run) {
        CompletableFuture<List<Reply>> question =
                links.loop.cancelAfter(PATIENCE, links.send(referee, List.of(new Call.GetStatus())));
        questions.put(question, referee);
        return question.handleAsync(
                (replies, thrown) -> {
                    questions.remove(question);
                    return thrown == null && replies.get(0) instanceof Reply.Status status
                            ? opinionIn(status.nodes(), referee, run)
                            : Opinion.NONE;
                },
                links.loop);
    }

    /** A node that is cut from its store cannot learn of a new peer. */
    private static Opinion opinionIn(List<NodeStatus> nodes, String referee, @Nullable String run) {
        if (nodes.stream().anyMatch(node -> Objects.equals(node.run(), run))) {
            return Opinion.MEMBER;
        }
        return nodes.stream().anyMatch(node -> node.address().equals(referee) && node.storeReachable())
                ? Opinion.STRANGER
                : Opinion.NONE;
    }

    /** The call waits for one of its own cluster's nodes, as if this one were down. */
    private static CompletableFuture<Void> refuse(String why) {
        return CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, why));
    }
}
