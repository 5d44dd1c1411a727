package io.tidewater.core.shard.state;

/**
 * What can be proven of a write that comes for a place which is taken. Only {@link #SAME} may be confirmed as stored, and only
 * {@link #OTHER} may be told that it is not (journal/decisions/shard/one-rule-for-repeats.md).
 */
enum DuplicateVerdict {
    SAME,
    OTHER,
    UNKNOWN
}
