package io.tidewater.core.control;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.Striping;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this node cannot write to a bucket, or cannot read it, while a peer can do both. Silence alone is not enough:
 * if everybody has the same trouble, moving shards helps nobody, and every node must go on serving what it can. Runs on
 * the loop.
 */
public final class BucketWatch {
    private static final Logger LOG = LoggerFactory.getLogger(BucketWatch.class);

    /** A bucket that is failing this node. */
    private static final class Doubt {
        boolean witnessed;
        long witnessedNanos;
        /** Moves on to another peer whenever one does not reach the bucket either. */
        int turn;
    }

    private final Environment env;
    private final Scheduler loop;
    private final Timing timing;
    private final Membership membership;
    private final Stalls stalls;
    private final Map<Integer, Doubt> doubts = new TreeMap<>();
    private final Map<Integer, Stalls.Work> outages = new TreeMap<>();
    private long nextLookNanos;

    public BucketWatch(Environment env, Timing timing, Membership membership, Stalls stalls) {
        this.env = env;
        this.loop = env.loop();
        this.timing = timing;
        this.membership = membership;
        this.stalls = stalls;
        this.nextLookNanos = loop.nanoTime();
    }

    public boolean lacksWhatAPeerReaches() {
        return doubts.values().stream().anyMatch(doubt -> doubt.witnessed);
    }

    public void tick() {
        List<Duration> silences = env.store().silences();
        doubts.keySet().removeIf(bucket -> silences.get(bucket).compareTo(timing.storeTimeout()) < 0);
        reportOutages(silences);
        long now = loop.nanoTime();
        if (Collections.max(silences).compareTo(timing.failureTimeout()) < 0 || now - nextLookNanos < 0) {
            return;
        }
        nextLookNanos = now + timing.failureTimeout().toNanos();
        for (int bucket = 0; bucket < silences.size(); bucket++) {
            // A node sends nothing else to a bucket where it has no shard, and would not see it go or return.
            env.store().probe(bucket);
            if (silences.get(bucket).compareTo(timing.storeTimeout()) >= 0) {
                Doubt doubt = doubts.computeIfAbsent(bucket, _ -> new Doubt());
                doubt.witnessed &=
                        now - doubt.witnessedNanos < timing.isolation().toNanos();
                askAPeer(bucket, doubt);
            }
        }
    }

    /** A node that reaches any bucket counts as reaching the store, and an idle table has no work that would stall. */
    private void reportOutages(List<Duration> silences) {
        for (int bucket = 0; bucket < silences.size(); bucket++) {
            if (!doubts.containsKey(bucket)) {
                Optional.ofNullable(outages.remove(bucket)).ifPresent(Stalls.Work::end);
            } else if (silences.size() > 1 && !outages.containsKey(bucket)) {
                String probe = env.store().locationOf(Striping.PROBES + bucket);
                Stalls.Work outage = stalls.begin(
                        "using the bucket " + probe.substring(0, probe.lastIndexOf("/" + Striping.PROBES)));
                outage.blame("it refuses this node's reads or writes, or does not answer");
                outages.put(bucket, outage);
            }
        }
    }

    private void askAPeer(int bucket, Doubt doubt) {
        List<String> peers = membership.livePeers().stream()
                .filter(peer -> peer.storeReachable() && !peer.draining())
                .map(NodeStatus::address)
                .filter(membership::reaches)
                .toList();
        if (peers.isEmpty()) {
            // Peers that have restarted can no longer be asked. That they could start shows that the store works for
            // them.
            if (membership.handshake().cannotJudge()) {
                doubt.witnessed = true;
                doubt.witnessedNanos = loop.nanoTime();
            }
            return;
        }
        String peer = peers.get(doubt.turn % peers.size());
        CompletableFuture<List<Reply>> asked = loop.cancelAfter(
                timing.failureTimeout(), env.transport().send(peer, List.of(new Call.ProbeBucket(bucket))));
        loop.resume(asked).whenComplete((replies, failure) -> {
            if (failure != null || !(replies.getFirst() instanceof Reply.Done)) {
                doubt.turn++;
            } else if (doubt.witnessed) {
                doubt.witnessedNanos = loop.nanoTime();
            } else {
                confirm(bucket, doubt, peer);
            }
        });
    }

    /** The peer may only have been the first to see an outage end, so this node must fail once more after it. */
    private void confirm(int bucket, Doubt doubt, String peer) {
        loop.resume(loop.cancelAfter(timing.failureTimeout(), env.store().probe(bucket)))
                .whenComplete((_, failure) -> {
                    if (failure != null && !doubt.witnessed && doubt.equals(doubts.get(bucket))) {
                        LOG.warn(
                                "bucket number {} works for {} but not for this node, which gives way: {}",
                                bucket,
                                peer,
                                failure.getCause() instanceof CancellationException
                                        ? "no answer"
                                        : TidewaterException.from(failure).getMessage());
                        doubt.witnessed = true;
                        doubt.witnessedNanos = loop.nanoTime();
                    }
                });
    }
}
