package io.tidewater.core.control;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.Refusal;
import io.tidewater.store.Striping;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a store that does answer this node serves it worse than its peers. Real requests only raise the doubt. It is
 * settled, and later lifted, by {@link Trials} here and at a peer, so trouble that all nodes share moves nothing, and no
 * writer pays for finding out whether the node has mended. Runs on the loop.
 */
public final class Handicaps {
    private static final Logger LOG = LoggerFactory.getLogger(Handicaps.class);

    /** So many trials in a row must agree, to prove a handicap or to lift it. */
    private static final int ROUNDS = 3;

    private static final int TIMEOUTS_TO_PROVE = 5;
    private static final int TIMES_SLOWER = 4;

    /** A trial can carry megabytes, so those that only repeat what is known are this many failure timeouts apart. */
    private static final int TIMEOUTS_BETWEEN_REPEATS = 8;

    /** Enough to show a link of under 20 MB a second. */
    private static final int LINK_TRIAL_BYTES = 8 << 20;

    private enum Kind {
        REFUSED,
        SLOW,
        /** A busy link is slow too, so this is tried only on a node that has been relieved, and only keeps it so. */
        NARROW
    }

    private record Outcome(Duration took, @Nullable Throwable failure) {}

    private static final class Doubt {
        final Kind kind;
        final Call<Reply.Done> atPeer;
        final Supplier<CompletableFuture<?>> here;
        final long sinceNanos;
        long nextNanos;
        boolean trying;
        boolean proven;

        /** Trials in a row that went against what {@link #proven} says. */
        int against;

        Doubt(Kind kind, Call<Reply.Done> atPeer, Supplier<CompletableFuture<?>> here, long now) {
            this.kind = kind;
            this.atPeer = atPeer;
            this.here = here;
            this.sinceNanos = now;
            this.nextNanos = now;
        }
    }

    private final Environment env;
    private final Scheduler loop;
    private final Timing timing;
    private final Membership membership;
    private final Trials trials;
    private final Map<Kind, Doubt> doubts = new EnumMap<>(Kind.class);
    private final Map<Kind, Long> clearedNanos = new EnumMap<>(Kind.class);
    private int turn;

    public Handicaps(Environment env, Timing timing, Membership membership) {
        this.env = env;
        this.loop = env.loop();
        this.timing = timing;
        this.membership = membership;
        this.trials = new Trials(env.store(), loop);
    }

    /** Whether peers should take all of this node's shards. */
    public boolean givesWay() {
        return doubts.values().stream().anyMatch(doubt -> doubt.proven && doubt.kind != Kind.NARROW);
    }

    /** Whether its link is, or may yet prove to be, too narrow for more shards. */
    public boolean doubtsLink() {
        return doubts.containsKey(Kind.NARROW);
    }

    /** A write to this log is taking long. */
    public void logIsSlow(String log) {
        int bucket = env.store().buckets().numberOf(log).orElseThrow();
        doubt(Kind.SLOW, new Call.ProbeBucket(bucket), () -> env.store().probe(bucket));
    }

    /** The node could not keep up, and can now that it has less to do. */
    public void wasRelieved() {
        doubt(Kind.NARROW, new Call.TryRequest(Striping.PROBES + 0, LINK_TRIAL_BYTES, true));
    }

    /** Takes one look, once a tick. A node begins to give way only while the rest have room for its shards. */
    public void tick(NodeStatus self) {
        env.store()
                .takeRefusal()
                .filter(this::isSingledOut)
                .ifPresent(refusal ->
                        doubt(Kind.REFUSED, new Call.TryRequest(refusal.key(), refusal.sizeBytes(), refusal.writes())));
        if (doubts.isEmpty()) {
            return;
        }
        List<NodeStatus> able =
                membership.livePeers().stream().filter(Placement::isAble).toList();
        List<String> reached = able.stream()
                .map(NodeStatus::address)
                .filter(membership::reaches)
                .toList();
        boolean spare = 2 * able.size() > membership.livePeers().size() && Takers.fit(self.shards(), able);
        doubts.values().removeIf(doubt -> able.isEmpty() || !(doubt.proven || (spare && !self.lagging())));
        for (Doubt doubt : List.copyOf(doubts.values())) {
            if (!reached.isEmpty() && !doubt.trying && loop.nanoTime() - doubt.nextNanos >= 0) {
                compare(doubt, reached.get(turn % reached.size()));
            }
        }
    }

    /** A bucket that takes nothing is for the {@link BucketWatch}. */
    private boolean isSingledOut(Refusal refusal) {
        return refusal.lasted().compareTo(timing.storeTimeout()) >= 0
                && env.store()
                        .buckets()
                        .numberOf(refusal.key())
                        .filter(bucket -> env.store().silences().get(bucket).compareTo(timing.storeTimeout()) < 0)
                        .isPresent();
    }

    private void doubt(Kind kind, Call.TryRequest trial) {
        // A write is tried once, but a read is repeated for half a minute before it counts as failed.
        doubt(
                kind,
                trial,
                () -> trial.writes()
                        ? trials.run(trial)
                        : loop.cancelAfter(timing.failureTimeout(), trials.run(trial)));
    }

    private void doubt(Kind kind, Call<Reply.Done> atPeer, Supplier<CompletableFuture<?>> here) {
        long now = loop.nanoTime();
        Long cleared = clearedNanos.get(kind);
        if ((cleared == null || now - cleared > repeatNanos(kind))
                && !env.store().isThrottling()) {
            doubts.computeIfAbsent(kind, _ -> new Doubt(kind, atPeer, here, now));
        }
    }

    private long repeatNanos(Kind kind) {
        return timing.failureTimeout().toNanos() * (kind == Kind.SLOW ? 1 : TIMEOUTS_BETWEEN_REPEATS);
    }

    private void compare(Doubt doubt, String peer) {
        doubt.trying = true;
        timed(doubt.here.get()).thenAccept(mine -> {
            if (isBad(doubt.kind, mine)) {
                timed(ask(peer, doubt.atPeer))
                        .thenAccept(theirs -> judge(doubt, isWorse(doubt.kind, mine, theirs), mine, peer));
            } else {
                judge(doubt, false, mine, peer);
            }
        });
    }

    private CompletableFuture<?> ask(String peer, Call<Reply.Done> trial) {
        return loop.cancelAfter(timing.logStall(), env.transport().send(peer, List.of(trial)))
                .thenAccept(replies -> {
                    if (replies.getFirst() instanceof Reply.Failure failure) {
                        throw failure.toException();
                    }
                });
    }

    private CompletableFuture<Outcome> timed(CompletableFuture<?> trial) {
        long began = loop.nanoTime();
        return loop.resume(trial)
                .handle((_, failure) -> new Outcome(Duration.ofNanos(loop.nanoTime() - began), failure));
    }

    private boolean isBad(Kind kind, Outcome mine) {
        return kind == Kind.REFUSED ? mine.failure() != null : mine.took().compareTo(timing.suspicion()) > 0;
    }

    private static boolean isWorse(Kind kind, Outcome mine, Outcome theirs) {
        return theirs.failure() == null
                && (kind == Kind.REFUSED || mine.took().compareTo(theirs.took().multipliedBy(TIMES_SLOWER)) > 0);
    }

    private void judge(Doubt doubt, boolean worse, Outcome mine, String peer) {
        long now = loop.nanoTime();
        doubt.trying = false;
        doubt.against = worse == doubt.proven ? 0 : doubt.against + 1;
        doubt.nextNanos = now
                + (worse && doubt.proven
                        ? repeatNanos(doubt.kind)
                        : timing.failureTimeout().toNanos());
        turn += worse ? 0 : 1;
        if (!doubt.equals(doubts.get(doubt.kind))) {
            return;
        }
        if (!worse && (!doubt.proven || doubt.against >= ROUNDS)) {
            doubts.remove(doubt.kind);
            clearedNanos.put(doubt.kind, now);
        } else if (!doubt.proven
                && doubt.against >= ROUNDS
                && now - doubt.sinceNanos > timing.failureTimeout().toNanos() * TIMEOUTS_TO_PROVE) {
            doubt.proven = true;
            doubt.against = 0;
            LOG.warn(
                    "the store serves {} but not this node, which {}: {}",
                    peer,
                    doubt.kind == Kind.NARROW ? "takes no more shards" : "gives way",
                    mine.failure() == null || mine.failure().getCause() instanceof CancellationException
                            ? "a trial took at least " + mine.took().toMillis() + " ms"
                            : TidewaterException.from(mine.failure()).getMessage());
        }
    }
}
