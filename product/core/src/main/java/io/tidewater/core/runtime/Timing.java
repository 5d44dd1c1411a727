package io.tidewater.core.runtime;

import java.time.Duration;

/** The intervals of failure detection, all in proportion to the one setting. They choose when to act (rule R7). */
public record Timing(Duration failureTimeout) {
    /** How often a node looks round, and pings a neighbour that is late. */
    public Duration tick() {
        return failureTimeout.dividedBy(12);
    }

    /** An answer that comes within this shows no trouble at all. */
    public Duration prompt() {
        return tick().dividedBy(5);
    }

    /** How long the node of this rank leaves a duty to the one whose turn it is, and to those before it. */
    public Duration stepIn(int rank) {
        return failureTimeout.multipliedBy(2L + rank);
    }

    /** An answer to a ping that takes no longer than this is never held against its node. */
    public Duration harmlessAnswer() {
        return prompt().multipliedBy(3);
    }

    /** How long a busy node may be the only late one before it is drained. A node that has restarted catches up sooner. */
    public Duration overdue() {
        return failureTimeout.multipliedBy(25);
    }

    /** After every node has died, they come back within about this of each other. */
    public Duration reassembly() {
        return failureTimeout.multipliedBy(3);
    }

    /** Between pings of a peer that is not watched. A node sends four of those a tick, however many peers it has. */
    public Duration farPingInterval(int peers) {
        return tick().multipliedBy(1 + peers / 4);
    }

    /** With pings unanswered this long, both sides turn to heartbeats. */
    public Duration suspicion() {
        return failureTimeout.dividedBy(3);
    }

    /** A log write that takes no longer than this is never held against its node. */
    public Duration harmlessWrite() {
        return suspicion().dividedBy(2);
    }

    /** While a watcher may be relying on it. */
    public Duration quickHeartbeat() {
        return failureTimeout.dividedBy(6);
    }

    /** Every node may be reading the heartbeats of peers that it does not watch, and together they must stay under about 2,000 reads a second. */
    public Duration heartbeatReadSpacing(int peers, int suspects) {
        return failureTimeout.multipliedBy((long) peers * suspects).dividedBy(2400);
    }

    /** While nobody is suspect. Three nodes then cost under two cents an hour. */
    public Duration slowHeartbeat() {
        return failureTimeout.multipliedBy(5).dividedBy(2);
    }

    /** In each bucket after the second. No peer reads those, and their number grows with nodes times buckets. */
    public Duration furtherHeartbeat() {
        return slowHeartbeat().multipliedBy(40);
    }

    public Duration discovery() {
        return failureTimeout.multipliedBy(8);
    }

    /** A peer that does not watch this node does not notice a cut between them, and so may be beating slowly. */
    public Duration strangerTimeout() {
        return slowHeartbeat().plus(failureTimeout.multipliedBy(2));
    }

    /** How long the store may fail a node before others are asked to take its shards. */
    public Duration storeTimeout() {
        return failureTimeout.multipliedBy(5).dividedBy(2);
    }

    /** How long one log write may take before new appends are told to wait, rather than left to queue behind it. */
    public Duration logStall() {
        return storeTimeout().multipliedBy(2);
    }

    /** The longest that a restarted node keeps its port shut while it takes back its shards. */
    public Duration recovery() {
        return failureTimeout.multipliedBy(10);
    }

    /** How long a node may be cut from most peers before it leaves its shards to them. */
    public Duration isolation() {
        return failureTimeout.multipliedBy(4);
    }

    /** How long pings may be lost outright before only a jam, and no shorter lag, is taken for the cause. */
    public Duration longSilence() {
        return isolation().multipliedBy(5);
    }

    /** When a dead node's heartbeat is deleted, and a restart no longer counts as flapping. */
    public Duration deadNodeExpiry() {
        return failureTimeout.multipliedBy(250);
    }
}
