package io.tidewater.core.node;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.cluster.Membership;
import io.tidewater.core.cluster.Timing;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Decides when the cluster is surveyed, and gives each part that acts on a survey its turn. Runs on the loop. */
final class Steward {
    /** A survey looks at every shard, so a larger cluster is surveyed only at a tick, and without news only now and then. */
    private static final int NODES_SURVEYED_AT_ONCE = 32;

    private final Scheduler loop;
    private final Timing timing;
    private final Membership membership;
    private final Vitals vitals;
    private final Surveyor surveyor;
    private final Succession succession;
    private final Balancer balancer;
    private final CompletableFuture<Void> drained;
    private long reviewDueNanos;
    private boolean reviewQueued;
    private boolean announceDue;

    Steward(
            Scheduler loop,
            Timing timing,
            Membership membership,
            Vitals vitals,
            Surveyor surveyor,
            Succession succession,
            Balancer balancer,
            CompletableFuture<Void> drained) {
        this.loop = loop;
        this.timing = timing;
        this.membership = membership;
        this.vitals = vitals;
        this.surveyor = surveyor;
        this.succession = succession;
        this.balancer = balancer;
        this.drained = drained;
        this.reviewDueNanos = loop.nanoTime();
    }

    /** Ticks from now on, and ends each tick with the standby's turn. */
    void tick(Consumer<Survey> standby) {
        loop.schedule(timing.tick(), () -> tick(standby));
        membership.tick();
        vitals.tick(surveyor.last());
        balancer.tick(surveyor.last());
        if (isSmall() || loop.nanoTime() - reviewDueNanos >= 0) {
            review();
        }
        standby.accept(surveyor.last());
    }

    void peersChanged() {
        reviewDueNanos = loop.nanoTime();
        if (isSmall()) {
            reviewSoon();
        }
    }

    /** This node's own status has changed, and its peers should hear of it. */
    void announceSoon() {
        announceDue = true;
        reviewSoon();
    }

    private boolean isSmall() {
        return surveyor.last().live().size() <= NODES_SURVEYED_AT_ONCE;
    }

    private void reviewSoon() {
        surveyor.outdate();
        if (!reviewQueued) {
            reviewQueued = true;
            loop.execute(this::review);
        }
    }

    private void review() {
        reviewQueued = false;
        Survey survey = surveyor.fresh();
        succession.closeSuperseded();
        boolean unfinished = true;
        if (vitals.isDraining()) {
            if (balancer.evacuate(survey)) {
                drained.complete(null);
            }
        } else if (membership.isIsolated() && !survey.placement().able().isEmpty()) {
            succession.abandonAll("this node has long been cut from most of the cluster");
        } else if (membership.isComplete()) {
            succession.takeOrphans(survey);
            unfinished = balancer.rebalance(survey, vitals.standing().isFull());
        }
        reviewDueNanos =
                loop.nanoTime() + (unfinished ? 0 : timing.failureTimeout().toNanos());
        if (announceDue) {
            announceDue = false;
            membership.announce();
        }
    }
}
