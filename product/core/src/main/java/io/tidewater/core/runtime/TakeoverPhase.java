package io.tidewater.core.runtime;

import java.util.Locale;

/** The phases of taking a shard over, in their order. docs/takeover.md explains each. */
public enum TakeoverPhase {
    /** Rebuilding the shard's state from its snapshot and its log. */
    LOAD,
    /** Deciding whether to displace the node that has the last claim. */
    JUDGE,
    /** Storing this node's claim at the log's next position. */
    CLAIM,
    /** Making sure that the claim has not landed in a part of the log that was already trimmed. */
    CONFIRM,
    /** Starting the parts that serve the shard. */
    OPEN;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
