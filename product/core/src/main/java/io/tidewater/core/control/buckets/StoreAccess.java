package io.tidewater.core.control.buckets;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.control.membership.Membership;
import io.tidewater.core.control.membership.Peers;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.Refusal;
import io.tidewater.store.Striping;
import io.tidewater.store.ThrottledException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this node can use the store. It cannot if nothing answers, or if a request that keeps failing here succeeds at a peer.
 * Trouble that all nodes share does not count, since each must go on serving what it can. This needs no placer, because the
 * bucket in question may be the map's. Runs on the loop.
 */
public final class StoreAccess {

    private static final Logger LOG = LoggerFactory.getLogger(StoreAccess.class);

    /** One request may fail by chance, so it takes this many trials to prove a refusal. A silent bucket takes one. */
    private static final int ROUNDS = 3;

    /** A request that stands for those that fail. */
    private static final class Doubt {
        final Call<Reply.Done> trial;
        long nextNanos;
        boolean trying;
        boolean proven;

        /** Rises with each trial that only a peer passes, and falls with any other. */
        int evidence;

        /** Moves on to another peer whenever one fails too. */
        int turn;

        Doubt(Call<Reply.Done> trial, long now) {
            this.trial = trial;
            this.nextNanos = now;
        }
    }

    private final Environment env;
    private final Scheduler loop;
    private final Timing timing;
    private final Membership membership;
    private final Stalls stalls;
    private final Trials trials;
    private final Map<Integer, Doubt> silentBuckets = new TreeMap<>();
    private final Map<Integer, Stalls.Work> outages = new TreeMap<>();
    private @Nullable Doubt refused;

    public StoreAccess(Environment env, Timing timing, Membership membership, Stalls stalls) {
        this.env = env;
        this.loop = env.loop();
        this.timing = timing;
        this.membership = membership;
        this.stalls = stalls;
        this.trials = new Trials(env.store(), loop);
    }

    public boolean works() {
        return env.store()
                                .unreachableFor()
                                .compareTo(timing.storeTimeout()
                                        .plus(membership.delay().allowance()))
                        < 0
                && doubts().noneMatch(doubt -> doubt.proven);
    }

    private Stream<Doubt> doubts() {
        return Stream.concat(silentBuckets.values().stream(), Stream.ofNullable(refused));
    }

    public void tick() {
        long now = loop.nanoTime();
        List<Duration> silences = env.store().silences();
        for (int bucket = 0; bucket < silences.size(); bucket++) {
            if (silences.get(bucket).compareTo(timing.storeTimeout()) < 0) {
                silentBuckets.remove(bucket);
                Optional.ofNullable(outages.remove(bucket)).ifPresent(Stalls.Work::end);
            } else if (silentBuckets.putIfAbsent(bucket, new Doubt(new Call.ProbeBucket(bucket), now)) == null
                    && silences.size() > 1) {
                outages.put(bucket, reportOutage(bucket));
            }
        }
        env.store()
                .takeRefusal()
                .filter(refusal -> refused == null && isSingledOut(refusal))
                .ifPresent(refusal -> refused =
                        new Doubt(new Call.TryRequest(refusal.key(), refusal.sizeBytes(), refusal.writes()), now));
        doubts().filter(doubt -> !doubt.trying && now - doubt.nextNanos >= 0)
                .toList()
                .forEach(this::compare);
    }

    /** A node that reaches any bucket counts as reaching the store, and an idle table has no work that would stall. */
    private Stalls.Work reportOutage(int bucket) {
        String probe = env.store().locationOf(Striping.PROBES + bucket);
        Stalls.Work outage =
                stalls.begin("using the bucket " + probe.substring(0, probe.lastIndexOf("/" + Striping.PROBES)));
        outage.blame("it refuses this node's reads or writes, or does not answer");
        return outage;
    }

    private boolean isSingledOut(Refusal refusal) {
        return refusal.lasted().compareTo(timing.storeTimeout()) >= 0
                && !env.store().isThrottling()
                && !membership.delay().isLagging()
                && env.store()
                        .buckets()
                        .numberOf(refusal.key())
                        .filter(bucket -> !silentBuckets.containsKey(bucket))
                        .isPresent();
    }

    /** The peer goes first. It may only be the first to see an outage end, so this node must fail after it. */
    private void compare(Doubt doubt) {
        List<String> able = membership.peers().live().stream()
                .filter(Peers::isAble)
                .map(NodeStatus::address)
                .toList();
        List<String> peers = able.stream().filter(membership.peers()::reaches).toList();
        if (doubt.equals(refused) && doubt.evidence == 0 && doubt.turn > 0) {
            refused = null;
        } else if (peers.isEmpty() && doubt.proven && !able.isEmpty()) {
            // A cut from the peers that passed the trial heals nothing here.
            doubt.trying = true;
            tryHere(doubt);
        } else if (peers.isEmpty()) {
            // Peers that have restarted can no longer be asked. That they could start shows that the store works for
            // them.
            weigh(doubt, membership.handshake().cannotJudge() ? "it cannot read their heartbeats" : null);
        } else {
            doubt.trying = true;
            String peer = peers.get(doubt.turn % peers.size());
            inTime(doubt, env.transport().send(peer, List.of(doubt.trial))).whenComplete((replies, unanswered) -> {
                if (unanswered == null && replies.getFirst() instanceof Reply.Done && !isSlowForMost(doubt)) {
                    tryHere(doubt);
                } else {
                    trials.cleanUpAfter(doubt.trial);
                    weigh(doubt, null);
                }
            });
        }
    }

    /** A bucket that is short of bandwidth passes one node's trial and fails another's by chance. */
    private boolean isSlowForMost(Doubt doubt) {
        return doubt.trial instanceof Call.ProbeBucket probe
                && membership.peers().live().stream()
                                .flatMap(node -> Stream.ofNullable(node.report()))
                                .flatMap(report -> report.buckets().stream())
                                .filter(wait -> wait.bucket() == probe.bucket())
                                .mapToInt(wait ->
                                        wait.highMillis() > timing.suspicion().toMillis() ? 1 : -1)
                                .sum()
                        > 0;
    }

    /** A throttle is about a key or a bucket, and may have been earned by the peer's own trial. */
    private void tryHere(Doubt doubt) {
        inTime(doubt, trials.run(doubt.trial))
                .whenComplete((_, failure) ->
                        weigh(doubt, failure == null || ThrottledException.caused(failure) ? null : describe(failure)));
    }

    private <T> CompletableFuture<T> inTime(Doubt doubt, CompletableFuture<T> trial) {
        return loop.resume(loop.cancelAfter(
                carriesBytes(doubt)
                        ? timing.logStall()
                        : timing.failureTimeout().plus(membership.delay().allowance()),
                trial));
    }

    private static boolean carriesBytes(Doubt doubt) {
        return doubt.trial instanceof Call.TryRequest request && request.writes();
    }

    /** @param onlyHere how the trial failed, if a peer passed it and this node did not */
    private void weigh(Doubt doubt, @Nullable String onlyHere) {
        boolean wholeBucket = doubt.trial instanceof Call.ProbeBucket;
        doubt.trying = false;
        doubt.turn += onlyHere == null ? 1 : 0;
        doubt.evidence = Math.clamp(doubt.evidence + (onlyHere == null ? -1L : wholeBucket ? ROUNDS : 1), 0, ROUNDS);
        if (doubt.evidence == ROUNDS && doubts().noneMatch(any -> any.proven)) {
            LOG.warn("the store serves other nodes but not this one, which gives way: {}", onlyHere);
        }
        doubt.proven = doubt.evidence == ROUNDS || (doubt.proven && doubt.evidence > 0);
        // A trial can carry megabytes, so one that would only repeat a verdict comes seldom.
        boolean settled = !wholeBucket && doubt.evidence % ROUNDS == 0;
        doubt.nextNanos = loop.nanoTime() + (settled ? timing.discovery() : timing.failureTimeout()).toNanos();
    }

    private static String describe(Throwable failure) {
        return failure instanceof CancellationException || failure.getCause() instanceof CancellationException
                ? "no answer"
                : String.valueOf(TidewaterException.from(failure).getMessage());
    }
}
